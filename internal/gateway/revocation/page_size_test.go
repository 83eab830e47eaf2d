package revocation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/wire/lease"
)

func TestPageAboveTheSizeOfATableIsRefusedBeforeItIsDecoded(t *testing.T) {
	for count, expectedCount := range map[int]int{lease.MaxRevocationCount: lease.MaxRevocationCount, lease.MaxRevocationCount + 1: 0} {
		reader := varintReader{data: appendPage(nil, &lease.Page{Revocations: make([]lease.Revocation, count)})}
		page, isSent := reader.readPage()
		require.Equal(t, expectedCount, len(page.Revocations))
		require.Equal(t, expectedCount > 0, isSent)
	}
}
