// Package repair rebuilds pairs that no source supplies from the pairs of the other shards.
package repair

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
)

// MaxConcurrency is the most calls of RebuildGroups at a time for which its timeouts allow.
const MaxConcurrency = 4

// ErrLost means that the holders have too few slivers, even if each that did not answer has its own.
var ErrLost = errors.New("fewer than f + 1 slivers exist")

// Repairer is safe for concurrent use.
type Repairer struct {
	*assignment.Node
	codec         *erasure.Codec
	acceptedBytes atomic.Uint64
	claims        claimTable
}

// New returns a Repairer that decodes with codec.
func New(node *assignment.Node, codec *erasure.Codec) *Repairer {
	return &Repairer{Node: node, codec: codec}
}

// GetAcceptedBytes returns the total size of the replies that repairs have used.
func (r *Repairer) GetAcceptedBytes() uint64 { return r.acceptedBytes.Load() }

// Pair is one attempt to rebuild a pair. Its group 0 must be rebuilt before any other. It ends with CommitPairs or
// AbortPair.
type Pair struct {
	Slot   assignment.Slot
	Layout blob.Layout
	Record *blob.Record
	// IsShared makes the decode of a lean pair serve all shards that lack the blob, or end with ErrClaimed.
	IsShared bool

	sharing  *sharedDecode // nil unless IsShared
	metadata *blob.Metadata
	writer   *store.PairWriter
	// unacknowledgedShards answered with wire.PairReply.IsUnacknowledged.
	unacknowledgedShards committee.ShardSet
}

// Group is one group of a pair, and the outcome of its repair.
type Group struct {
	Pair  *Pair
	Index int
	Err   error
}

func (g *Group) getSliverIndex(shard int) int {
	return g.Pair.Layout.GetSliverIndex(g.Pair.Record.ID, shard)
}

// GetGroupSize returns the bytes of one group of a pair, which include the metadata if it is group 0.
func GetGroupSize(layout blob.Layout, group int) int {
	if group == 0 {
		return layout.GetMetadataSize() + layout.GetPairGroupSize(0)
	}
	return layout.GetPairGroupSize(group)
}

// ParseMetadata returns data as metadata, if record names it. The result aliases data.
func ParseMetadata(record *blob.Record, data []byte) (*blob.Metadata, error) {
	metadata, err := blob.ParseMetadata(data)
	if err != nil || metadata.GetHash() != record.MetadataHash {
		return nil, fmt.Errorf(
			"%w: the metadata of blob %s does not match its record",
			assignment.ErrInvalidData,
			record.ID,
		)
	}
	return metadata, nil
}

func (r *Repairer) createPair(metadata *blob.Metadata, shard int, record *blob.Record) (*store.PairWriter, error) {
	writer, err := r.Store.CreatePair(metadata, shard, record.Generation)
	if err == nil {
		// A pair that was written after the expiry would count as a new upload, and be collected late.
		writer.LimitUpdateTime(record.ExpiresAt)
	}
	return writer, err
}

// writeGroup verifies pairGroup and writes it. The pair's metadata is already set.
func (r *Repairer) writeGroup(group *Group, pairGroup []byte, method string) (err error) {
	pair := group.Pair
	if pair.writer == nil {
		if pair.writer, err = r.createPair(pair.metadata, pair.Slot.Shard, pair.Record); err != nil {
			return err
		}
	}
	err = pair.writer.WriteGroup(group.Index, pairGroup)
	if errors.Is(err, blob.ErrMismatch) {
		return fmt.Errorf("%w: %w", assignment.ErrInvalidData, err)
	}
	if err == nil {
		r.Metrics.AddRestoredBytes(method, GetGroupSize(pair.Layout, group.Index))
	}
	return err
}

// CommitPairs stores pairs of one partition, all of whose groups are rebuilt, and returns the result of each.
func (r *Repairer) CommitPairs(pairs []*Pair) []error {
	writers := make([]*store.PairWriter, len(pairs))
	for index, pair := range pairs {
		writers[index] = pair.writer
		defer r.releaseOwnClaim(pair)
	}
	return r.Store.CommitPairs(writers, r.GetPartitionReadLock(pairs[0].Slot.Partition))
}

// AbortPair discards the groups that were written. The claims on other nodes expire.
func (r *Repairer) AbortPair(pair *Pair) {
	if r.releaseOwnClaim(pair); pair.writer != nil {
		pair.writer.Abort()
	}
}
