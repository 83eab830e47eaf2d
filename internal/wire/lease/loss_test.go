package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 8130.
func TestTableRefusesALeaseFromBeforeTheLossEpoch(t *testing.T) {
	current := newCommittee(10)
	current.LossEpoch = 8
	var table Table
	require.True(t, table.AddCopiedPage(current, time.Now(), Page{}))
	for epoch, expected := range map[uint64]bool{7: false, 8: true, 10: true} {
		_, isValid := table.CheckLease(blob.ID{}, epoch)
		require.Equal(t, expected, isValid, "epoch=%d", epoch)
	}
}

func TestTableRefusesALeaseFromBeforeLossesWereRecorded(t *testing.T) {
	current := newCommittee(10)
	current.FirstTrackedEpoch = 8
	var table Table
	require.True(t, table.AddCopiedPage(current, time.Now(), Page{}))
	for epoch, expected := range map[uint64]bool{7: false, 8: true} {
		_, isValid := table.CheckLease(blob.ID{}, epoch)
		require.Equal(t, expected, isValid, "epoch=%d", epoch)
	}
}
