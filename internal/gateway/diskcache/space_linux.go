package diskcache

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// getBlockUnit returns the unit of the block counts of status. Bsize is only the preferred size of a transfer.
func getBlockUnit(status *unix.Statfs_t) uint64 { return uint64(cmp.Or(status.Frsize, status.Bsize)) }
