package liveness

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// Whoever stole a retired writer key can still sign. So a read uses a record of such a key only if f+1 shards, one of
// which is honest, send records with the same description.

// description is what a record states of the content.
type description struct {
	size         int64
	metadataHash blob.Hash
	mediaType    uint8
}

func getDescription(record *blob.Record) description {
	return description{record.Size, record.MetadataHash, record.MediaType}
}

// descriptionSupport holds the shards that have sent each description in a status.
type descriptionSupport map[description]committee.ShardSet

// addRecord counts shards for the description of record, and returns how many support it.
func (s *descriptionSupport) addRecord(record *blob.Record, shards committee.ShardSet) (shardCount int) {
	if *s == nil {
		*s = descriptionSupport{}
	}
	stated := getDescription(record)
	(*s)[stated] = (*s)[stated].Union(shards)
	return (*s)[stated].Count()
}

// findLargestSet returns the shards of the description with the most support.
func (s descriptionSupport) findLargestSet() (largest committee.ShardSet) {
	for _, shards := range s {
		if shards.Count() > largest.Count() {
			largest = shards
		}
	}
	return largest
}

// isDescriptionSupported applies the rule to the votes of a lookup.
func isDescriptionSupported(tally *wire.Tally, record *blob.Record, audience blob.Audience) bool {
	if !tally.Committee.IsWriterKeyRetired(record.WriterKey) {
		return true
	}
	shardCount := 0
	for _, ballot := range tally.Ballots {
		if other := ballot.GetVisibleRecord(audience); other != nil && getDescription(other) == getDescription(record) {
			shardCount += ballot.Shards.Count()
		}
	}
	return shardCount >= tally.Committee.Params.GetDecodeThreshold()
}
