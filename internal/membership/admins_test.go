package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestMergingAdminListsInEitherOrderKeepsTheLaterEntry(t *testing.T) {
	ascending := []Admin{
		{KeyHash: blob.Hash{1}, EnrollmentEpoch: 1},
		{KeyHash: blob.Hash{2}, EnrollmentEpoch: 1},
		{KeyHash: blob.Hash{1}, EnrollmentEpoch: 1, IsRevoked: true},
		{KeyHash: blob.Hash{1}, EnrollmentEpoch: 2},
	}
	for index, earlier := range ascending {
		for _, later := range ascending[index:] {
			first, second := AdminList{"alice": earlier, "bob": earlier}, AdminList{"alice": later}
			expected := AdminList{"alice": later, "bob": earlier}
			require.Equal(t, expected, first.Merge(second))
			require.Equal(t, expected, second.Merge(first))
			require.Equal(t, earlier, first["alice"], "Merge must not modify its receiver")
		}
	}
}
