package store

import (
	"context"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// A segment in lost+found can have complete pairs that the index does not describe: those that awaited their erasure at a
// restart, and those that a stalled copy has added. One may be the last of its shard, so the store erases it only if an import
// would have no use for it.

// ListSetAsideBlobs returns the blobs of those pairs and of the truncated ones, in ID order. The caller must not change the result.
func (s *Store) ListSetAsideBlobs() []blob.ID {
	if ids := s.collector.setAsideIDs.Load(); ids != nil {
		return *ids
	}
	return nil
}

// SetEndedBlobs lets the store erase those pairs of each blob in digests, while its entry has that digest. The caller has
// confirmed that the cluster has no live reference to the blob, and has lost none.
func (s *Store) SetEndedBlobs(digests map[blob.ID]Digest) { s.collector.endedDigests.Store(&digests) }

// hasEnded reports whether SetEndedBlobs has named blob id with the digest of entry.
func (g *garbageCollector) hasEnded(id blob.ID, entry Entry) bool {
	digests := g.endedDigests.Load()
	if digests == nil {
		return false
	}
	digest, isListed := (*digests)[id]
	return isListed && digest == entry.GetDigest()
}

func (g *garbageCollector) publishSetAsideBlobs() {
	var ids []blob.ID
	for _, known := range g.setAsideFiles {
		for _, pair := range known.intactPairs {
			ids = append(ids, pair.id)
		}
		if known.truncatedPair != nil {
			ids = append(ids, known.truncatedPair.id)
		}
	}
	slices.SortFunc(ids, blob.CompareIDs)
	g.setAsideIDs.Store(new(slices.Compact(ids)))
}

// eraseUnneededPairs erases those of known.intactPairs that satisfy isUnneeded, in the file at path.
func (g *garbageCollector) eraseUnneededPairs(ctx context.Context, path string, known *setAsideFile) error {
	var (
		kept     []identifiedPair
		unneeded []obsoletePair
	)
	for _, pair := range known.intactPairs {
		if isUnneeded, err := g.isUnneeded(ctx, pair); err != nil {
			return err
		} else if isUnneeded {
			unneeded = append(unneeded, g.store.describeObsoletePair(pair))
		} else {
			kept = append(kept, pair)
		}
	}
	if len(unneeded) == 0 {
		return nil
	}
	if err := g.store.Sync(); err != nil {
		return err
	}
	known.intactPairs = kept
	return g.eraseVerifiedPairs(ctx, path, unneeded)
}

// isUnneeded reports whether the blob of pair has ended, or the store has an intact copy of pair under a record.
func (g *garbageCollector) isUnneeded(ctx context.Context, pair identifiedPair) (isUnneeded bool, _ error) {
	entry, err := g.store.GetEntry(pair.id)
	if err != nil || g.store.hasLostIndex() {
		return false, err
	}
	if g.hasEnded(pair.id, entry) {
		return true, nil
	}
	stored, isStored := entry.GetPair(pair.Shard)
	if !isStored || entry.Record == nil || !entry.Record.IsLive(g.store.config.Now()) || stored.IsLean && !pair.IsLean {
		return false, nil
	}
	err = g.store.runBackground(ctx, 0, func() error {
		isUnneeded = g.store.verifyPair(pair.id, stored) == nil
		return nil
	})
	return isUnneeded, err
}
