package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/blob"
)

// stripeOverhead is what a cache charges for a stripe beyond its buffer.
const stripeOverhead = 1 << 10

// Prewarm makes every edge, and the gateway that owns each chunk of a blob, keep its content in memory.
type Prewarm struct {
	Size int64 `cbor:"1,keyasint" json:"size"`
	// Audience is empty for a public blob, and otherwise the owner of a reference. It allows nothing to a client.
	Audience     string `cbor:"2,keyasint,omitempty" json:"audience,omitempty"`
	EndUnixMilli int64  `cbor:"3,keyasint" json:"-"`
}

// PrewarmStatus is what a gateway or an edge reports of Policy.Prewarms.
type PrewarmStatus struct {
	// Capacity is the most that the process keeps, in the unit of PrewarmChunk.Cost.
	Capacity int64 `cbor:"1,keyasint,omitempty"`
	// PolicyVersion is that of the latest policy whose content the process has loaded.
	PolicyVersion uint64 `cbor:"2,keyasint,omitempty"`
	// Error is why the latest attempt to load it has failed, or empty.
	Error string `cbor:"3,keyasint,omitempty"`
}

// PrewarmChunk is a part of a prewarmed blob that has one owner.
type PrewarmChunk struct {
	ID             blob.ID
	Audience       string
	Offset, Length int64
	// Cost is the memory that it takes in a cache.
	Cost int64
}

// ListPrewarmChunks returns the chunks of the prewarms that have not ended at now, in ID order.
func ListPrewarmChunks(prewarms map[blob.ID]Prewarm, params blob.Params, now time.Time) (chunks []PrewarmChunk) {
	stripeSize := int64(params.StripeSize)
	for _, id := range slices.SortedFunc(maps.Keys(prewarms), blob.CompareIDs) {
		prewarm := prewarms[id]
		for offset := int64(0); offset < prewarm.Size && prewarm.EndUnixMilli > now.UnixMilli(); offset += route.ChunkSize {
			length := min(prewarm.Size-offset, route.ChunkSize)
			cost := length / stripeSize * (stripeSize + stripeOverhead)
			if remainder := int(length % stripeSize); remainder > 0 {
				cost += int64(bufferpool.GetCapacity(remainder)) + stripeOverhead
			}
			chunks = append(chunks, PrewarmChunk{id, prewarm.Audience, offset, length, cost})
		}
	}
	return chunks
}

// AssignPrewarmChunks returns chunks by the ID of their owner among gatewayIDs, which must not be empty.
func AssignPrewarmChunks(chunks []PrewarmChunk, gatewayIDs []string) map[string][]PrewarmChunk {
	seeds := make([]route.Seed, len(gatewayIDs))
	for index, id := range gatewayIDs {
		seeds[index] = route.NewSeed(id)
	}
	assigned := map[string][]PrewarmChunk{}
	for _, chunk := range chunks {
		owner := gatewayIDs[route.NewKey(chunk.ID, int(chunk.Offset/route.ChunkSize)).FindOwner(seeds)]
		assigned[owner] = append(assigned[owner], chunk)
	}
	return assigned
}

// GetPrewarms returns Policy.Prewarms, which the caller must not modify, and the version of that policy.
func (a *Agent) GetPrewarms() (prewarms map[blob.ID]Prewarm, version uint64) {
	policy := a.policy.Load()
	return policy.Prewarms, policy.Version
}

// SetPrewarmStatus makes later polls, or an edge's reports, carry status.
func (a *Agent) SetPrewarmStatus(status PrewarmStatus) { a.prewarmStatus.Store(&status) }

// GetPrewarmStatus returns the latest argument of SetPrewarmStatus, or nil.
func (a *Agent) GetPrewarmStatus() *PrewarmStatus { return a.prewarmStatus.Load() }
