//go:build !linux

package bufferpool

// CanShare is true only on Linux.
func CanShare([]byte) bool { return false }

// PutShared is Put.
func PutShared(buffer []byte) { Put(buffer) }
