package wire

import "github.com/vanterra/gimbal/internal/committee"

// MethodCommitAtSource passes a CommitRequest from an owner that has not copied the blob to a source of its slot.
const MethodCommitAtSource uint8 = 44

// SourceCommitReply answers MethodCommitAtSource.
type SourceCommitReply struct {
	Stamp
	// Held is the shards for which the node is a source and durably holds the pair and the record.
	Held committee.ShardSet `cbor:"1,keyasint"`
}
