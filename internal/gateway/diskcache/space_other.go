//go:build !linux

package diskcache

import "golang.org/x/sys/unix"

// getBlockUnit returns the unit of the block counts of status.
func getBlockUnit(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }
