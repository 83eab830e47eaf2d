package membership

import "github.com/vanterra/gimbal/internal/committee"

// DiskState is the state of a node's store. The zero value means that it works, or is still being opened.
type DiskState string

// If several states apply, a node reports the first in this list.
const (
	// DiskFailed means that writes fail or do not complete, or that the store cannot be opened.
	DiskFailed DiskState = "failed"
	// DiskEmpty and DiskOld mean that the store is not the one that the node last ran with. The node
	// does not vote until it has synced all its partitions.
	DiskEmpty DiskState = "empty"
	DiskOld   DiskState = "old"
	// DiskFull means that the store has no space for new pairs.
	DiskFull DiskState = "full"
)

// MaxDiskErrorLength limits DiskReport.DiskError, in bytes.
const MaxDiskErrorLength = 1024

// IsRecovering reports whether s is DiskEmpty or DiskOld.
func (s DiskState) IsRecovering() bool { return s == DiskEmpty || s == DiskOld }

// DiskReport is the part of a NodeReport that holds in any epoch, and also while the store is closed.
type DiskReport struct {
	Disk      DiskState `cbor:"12,keyasint,omitempty"`
	DiskError string    `cbor:"13,keyasint,omitempty"`
	// TotalBytes is the size of the file system, and LiveBytes that of the pairs on it.
	TotalBytes int64 `cbor:"14,keyasint,omitempty"`
	LiveBytes  int64 `cbor:"15,keyasint,omitempty"`
	// StoreFormat is the format that the store is durably marked with, or 0 while it is closed.
	StoreFormat int `cbor:"16,keyasint,omitempty"`
	// StoreCounter is the value that the controllers keep to recognise an old store (invariant I9).
	StoreCounter committee.StoreCounter `cbor:"17,keyasint,omitzero"`
	// IsLossDeclared acknowledges StoreReply.IsLossDeclared.
	IsLossDeclared bool `cbor:"18,keyasint,omitempty"`
	// IsDiskUnreadable means that the store is open on a DiskFailed that does not serve reads either.
	IsDiskUnreadable bool `cbor:"90,keyasint,omitempty"`
	// UnknownFileCount counts the files that the store has set aside for 'gimbal import'.
	UnknownFileCount int `cbor:"45,keyasint,omitempty"`
}

// StoreReply answers a DiskReport.
type StoreReply struct {
	// Counter is the latest StoreCounter that the controllers have seen from this node.
	Counter committee.StoreCounter `cbor:"1,keyasint"`
	// IsLossDeclared means that the operator has given up the store that an empty or old one replaces.
	IsLossDeclared bool `cbor:"2,keyasint,omitempty"`
	// HasLostHistory is set, alone, by an agent that refuses a committee because of Committee.HasReusedEra.
	HasLostHistory bool `cbor:"-"`
}

// SetStoreReplyHandler makes the agent pass each StoreReply to handle, which must not block.
func (a *Agent) SetStoreReplyHandler(handle func(StoreReply)) { a.handleStoreReply.Store(&handle) }

func (a *Agent) deliverStoreReply(reply *StoreReply) {
	if handle := a.handleStoreReply.Load(); handle != nil && reply != nil {
		(*handle)(*reply)
	}
}
