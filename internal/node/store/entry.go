package store

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	encodedPairSize   = 1 + 4 + 8 + 8 + 8 + 8
	encodedOthersSize = 4 + DigestSize + len(blob.RecordKey{}) + 4
	// leanSizeBit is set in the encoded BlobSize of a lean pair. It is above blob.MaxSize, and fits a locationRow.
	leanSizeBit = 1 << 39
)

// The bits of the first byte of an entry.
const (
	hasRecord = 1 << iota
	hasOthers
	isUnacknowledged
)

// Pair describes one complete sliver pair.
type Pair struct {
	Shard      int
	Generation uint32
	UpdatedAt  time.Time // wall clock time of the last Commit
	BlobSize   int64
	// IsLean is blob.Layout.IsLean.
	IsLean   bool
	location location
}

func (p Pair) getLayout(params blob.Params) blob.Layout {
	return blob.Layout{Params: params, Size: p.BlobSize}.WithLean(p.IsLean)
}

// encodeSize returns BlobSize and IsLean as one integer.
func (p Pair) encodeSize() uint64 {
	if p.IsLean {
		return uint64(p.BlobSize) | leanSizeBit
	}
	return uint64(p.BlobSize)
}

// decodeSize is the inverse of Pair.encodeSize.
func decodeSize(encoded uint64) (blobSize int64, isLean bool) {
	return int64(encoded &^ leanSizeBit), encoded&leanSizeBit != 0
}

// location is the position of a pair's first byte.
type location struct {
	segment uint64
	offset  int64
}

// Entry is everything that the store knows about one blob. Callers must not modify it.
type Entry struct {
	ID blob.ID
	// Record is the reference that expires last or, without one, some tombstone or reservation. It is nil if the
	// blob has no record at all.
	Record *blob.Record
	Pairs  []Pair // sorted by shard
	// IsUnacknowledged means that Store.GetUnacknowledgedShards is not empty.
	IsUnacknowledged bool
	others           otherRecords
}

// otherRecords summarises a blob's records other than Entry.Record. It is zero if there are none.
type otherRecords struct {
	count  uint32
	digest Digest
	// highestKey names a record with highestRank, the highest of all, Entry.Record included.
	highestKey  blob.RecordKey
	highestRank blob.Rank
}

// GetRecordCount returns the number of the blob's records, tombstones and reservations included.
func (e Entry) GetRecordCount() int {
	if e.Record == nil {
		return 0
	}
	return 1 + int(e.others.count)
}

// GetDigest returns the digest of all records of the blob.
func (e Entry) GetDigest() Digest {
	digest := e.others.digest
	if e.Record != nil {
		digest.toggleRecord(e.Record)
	}
	return digest
}

// GetShards returns the shards for which the entry has a pair.
func (e Entry) GetShards() committee.ShardSet {
	var shards committee.ShardSet
	for _, pair := range e.Pairs {
		shards = shards.With(pair.Shard)
	}
	return shards
}

// GetPair returns the entry's pair for shard.
func (e Entry) GetPair(shard int) (Pair, bool) {
	if index, isFound := e.findPair(shard); isFound {
		return e.Pairs[index], true
	}
	return Pair{}, false
}

// findPair returns the index in Pairs at which the pair of shard is, or belongs.
func (e Entry) findPair(shard int) (index int, isFound bool) {
	return sort.Find(len(e.Pairs), func(index int) int { return shard - e.Pairs[index].Shard })
}

func (e Entry) isEmpty() bool { return e.Record == nil && len(e.Pairs) == 0 }

func (e Entry) withoutPair(shard int) Entry {
	e.Pairs = slices.DeleteFunc(slices.Clone(e.Pairs), func(p Pair) bool { return p.Shard == shard })
	return e
}

func (e Entry) withPair(pair Pair) Entry {
	start, isFound := e.findPair(pair.Shard)
	end := start
	if isFound {
		end++
	}
	e.Pairs = slices.Concat(e.Pairs[:start], []Pair{pair}, e.Pairs[end:])
	return e
}

// appendEntry appends the index value of entry, as specified in docs/internals/disk-format.md.
func appendEntry(value []byte, entry Entry) []byte {
	flags := byte(hasRecord)
	if entry.IsUnacknowledged {
		flags |= isUnacknowledged
	}
	switch others := &entry.others; {
	case entry.Record == nil:
		value = append(value, 0)
	case others.count == 0:
		value, _ = entry.Record.AppendBinary(append(value, flags)) // cannot fail
	default:
		value, _ = entry.Record.AppendBinary(append(value, flags|hasOthers))
		value = append(binary.LittleEndian.AppendUint32(value, others.count), others.digest[:]...)
		value = binary.LittleEndian.AppendUint32(append(value, others.highestKey[:]...), uint32(others.highestRank))
	}
	for _, pair := range entry.Pairs {
		value = append(value, byte(pair.Shard))
		value = binary.LittleEndian.AppendUint32(value, pair.Generation)
		value = binary.LittleEndian.AppendUint64(value, uint64(pair.UpdatedAt.UnixNano()))
		value = binary.LittleEndian.AppendUint64(value, pair.encodeSize())
		value = binary.LittleEndian.AppendUint64(value, pair.location.segment)
		value = binary.LittleEndian.AppendUint64(value, uint64(pair.location.offset))
	}
	return value
}

// parseEntry decodes an index value. The result does not alias value.
func parseEntry(id blob.ID, value []byte) (Entry, error) {
	entry := Entry{ID: id}
	if len(value) == 0 || value[0] > hasRecord|hasOthers|isUnacknowledged || value[0] != 0 && value[0]&hasRecord == 0 {
		return Entry{}, fmt.Errorf("entry %s: invalid header in a value of %d bytes", id, len(value))
	}
	pairs := value[1:]
	entry.IsUnacknowledged = value[0]&isUnacknowledged != 0
	if value[0]&hasRecord != 0 {
		var err error
		entry.Record = new(blob.Record)
		if pairs, err = entry.Record.DecodePrefix(pairs); err != nil {
			return Entry{}, fmt.Errorf("entry %s: %w", id, err)
		}
	}
	if value[0]&hasOthers != 0 {
		if len(pairs) < encodedOthersSize || binary.LittleEndian.Uint32(pairs) == 0 {
			return Entry{}, fmt.Errorf("entry %s: invalid summary of other records in %d bytes", id, len(pairs))
		}
		entry.others = otherRecords{
			count: binary.LittleEndian.Uint32(pairs), digest: Digest(pairs[4:]),
			highestKey:  blob.RecordKey(pairs[4+DigestSize:]),
			highestRank: blob.Rank(binary.LittleEndian.Uint32(pairs[encodedOthersSize-4:])),
		}
		pairs = pairs[encodedOthersSize:]
	}
	if len(pairs)%encodedPairSize != 0 || len(pairs) > 256*encodedPairSize {
		return Entry{}, fmt.Errorf("entry %s: invalid pair list of %d bytes", id, len(pairs))
	}
	entry.Pairs = slices.Grow(entry.Pairs, len(pairs)/encodedPairSize)
	for field := range slices.Chunk(pairs, encodedPairSize) {
		pair := Pair{
			Shard:      int(field[0]),
			Generation: binary.LittleEndian.Uint32(field[1:]),
			UpdatedAt:  time.Unix(0, int64(binary.LittleEndian.Uint64(field[5:]))),
			location:   location{binary.LittleEndian.Uint64(field[21:]), int64(binary.LittleEndian.Uint64(field[29:]))},
		}
		pair.BlobSize, pair.IsLean = decodeSize(binary.LittleEndian.Uint64(field[13:]))
		if pair.BlobSize < 0 || pair.BlobSize > blob.MaxSize || pair.location.offset < 0 {
			return Entry{}, fmt.Errorf("entry %s: invalid size %d or offset %d", id, pair.BlobSize, pair.location.offset)
		}
		if count := len(entry.Pairs); count > 0 && pair.Shard <= entry.Pairs[count-1].Shard {
			return Entry{}, fmt.Errorf("entry %s: shard %d follows shard %d", id, pair.Shard, entry.Pairs[count-1].Shard)
		}
		entry.Pairs = append(entry.Pairs, pair)
	}
	return entry, nil
}
