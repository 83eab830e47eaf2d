package copykeeper

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullNodeKeepsCopiesOnlyIfTheyAreSmall(t *testing.T) {
	const gigabyte = 1 << 30
	for name, c := range map[string]struct {
		copyBytes, storedBytes, freeBytes int64
		isAdmitted, isKept                bool
	}{
		"half full of small blobs": {1000 * gigabyte, 5000 * gigabyte, 4000 * gigabyte, true, true},
		"85% full of large blobs":  {8 * gigabyte, 8500 * gigabyte, 1500 * gigabyte, true, true},
		"between the limits":       {200 * gigabyte, 8300 * gigabyte, 1500 * gigabyte, false, true},
		"85% full of small blobs":  {1400 * gigabyte, 7100 * gigabyte, 1500 * gigabyte, false, false},
		"full, and without a copy": {0, 10000 * gigabyte, 0, false, false},
	} {
		require.Equal(t, c.isAdmitted, admissionLimits.allowsCopies(c.copyBytes, c.storedBytes, c.freeBytes), name)
		require.Equal(t, c.isKept, evictionLimits.allowsCopies(c.copyBytes, c.storedBytes, c.freeBytes), name)
	}
}
