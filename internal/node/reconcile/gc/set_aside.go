package gc

import (
	"context"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
)

// SetAsideRecords calls remove for batches of records, which are live records of partition that the synced indexes lack
// and may have lost. Nothing then tells a saved blob from a deleted or forged one. So it first copies each batch to lost+found, with
// its pairs of shards (invariant I10). A batch has all records of its blobs. The caller holds no lock.
func (c *Collector) SetAsideRecords(
	ctx context.Context, partition int, records []blob.Record, shards committee.ShardSet, remove func([]blob.Record) error,
) error {
	slices.SortFunc(records, func(a, b blob.Record) int { return blob.CompareIDs(a.ID, b.ID) })
	for len(records) > 0 {
		header, batchSize := store.ArchiveHeader{Partition: partition}, 0
		// A catch-up can remove a record and then raise the marker, which would vouch for that record.
		firstMarker, err := c.Store.GetLastMarker(partition)
		if err != nil {
			return err
		}
		var entries []store.Entry
		for batchSize < len(records) && !c.Store.IsArchiveFull(entries) {
			start := batchSize
			for batchSize < len(records) && records[batchSize].ID == records[start].ID {
				batchSize++
			}
			entry, err := c.Store.GetEntry(records[start].ID)
			if err != nil {
				return err
			}
			entry.Pairs = slices.DeleteFunc(slices.Clone(c.Store.IncludeUnreadablePairs(entry).Pairs), func(pair store.Pair) bool { return !shards.Has(pair.Shard) })
			if len(entry.Pairs) == 0 {
				continue
			}
			entries = append(entries, entry)
			for _, record := range records[start:batchSize] {
				if stored, err := c.Store.GetRecord(record.GetPosition()); err != nil {
					return err
				} else if stored == nil || *stored != record {
					continue
				}
				if c.GetRoles().View.Committee.IsOld(&record) {
					header.Records = append(header.Records, record)
				} else {
					header.RefutedRecords = append(header.RefutedRecords, store.RefutedRecord{Record: record, Shards: entry.GetShards()})
				}
			}
		}
		if len(entries) > 0 {
			if header.Marker, err = c.Store.GetLastMarker(partition); err == nil {
				if firstMarker.Era < header.Marker.Era {
					header.Marker = firstMarker
				}
				err = c.Store.WriteArchive(ctx, header, entries)
			}
			if err != nil {
				c.LogStoreFailure("cannot set aside blobs that the other shards lack", "partition", partition, "error", err)
				return err
			}
		}
		if err := remove(records[:batchSize]); err != nil {
			return err
		}
		records = records[batchSize:]
	}
	return nil
}
