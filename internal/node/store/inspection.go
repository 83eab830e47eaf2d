package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// ReadStoredSlots returns, by partition, the shards of which the closed store in directory has pairs. A partition
// without pairs is in the result only if it has the synced marker. It writes nothing.
func ReadStoredSlots(fileSystem vfs.FS, directory string, params blob.Params) (_ map[int]committee.ShardSet, err error) {
	db, err := openReadOnlyDatabase(fileSystem, fileSystem.PathJoin(directory, indexDirectoryName))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{entryPrefix}, UpperBound: []byte{entryPrefix + 1}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	slots := map[int]committee.ShardSet{}
	for partition := range params.PartitionCount {
		if _, closer, err := db.Get([]byte{markerPrefix, byte(partition)}); err == nil {
			slots[partition] = committee.ShardSet{}
			_ = closer.Close()
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return nil, err
		}
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var id blob.ID
		copy(id[:], iterator.Key()[1:])
		entry, err := parseEntry(id, iterator.Value())
		if err != nil {
			return nil, err
		}
		if partition := params.GetPartition(id); len(entry.Pairs) > 0 {
			slots[partition] = slots[partition].Union(entry.GetShards())
		}
	}
	return slots, nil
}
