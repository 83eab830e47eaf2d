package blob

import (
	"encoding/binary"
	"fmt"
)

// Defaults and limits of Params.
const (
	DefaultShardCount     = 64
	DefaultPartitionCount = 256
	DefaultStripeSize     = 256 << 10

	MinShardCount     = 4
	MaxShardCount     = 256 // the number of elements of GF(2^8)
	MaxPartitionCount = 4096
	MinStripeSize     = 1 << 10 // one BLAKE3 chunk
	MaxStripeSize     = 1 << 20
)

// Params are the coding parameters. They are fixed per cluster, so a blob has exactly one encoding.
type Params struct {
	ShardCount     int `json:"shard_count" cbor:"1,keyasint"`     // n = 3f + 1
	PartitionCount int `json:"partition_count" cbor:"2,keyasint"` // ranges of blob IDs that move independently
	StripeSize     int `json:"stripe_size" cbor:"3,keyasint"`     // a power of two, so a stripe is a BLAKE3 subtree
}

// GetDefaultParams returns the parameters of a cluster that is created without options.
func GetDefaultParams() Params {
	return Params{ShardCount: DefaultShardCount, PartitionCount: DefaultPartitionCount, StripeSize: DefaultStripeSize}
}

// Validate reports the first parameter that is out of range. All other methods require valid parameters.
func (p Params) Validate() error {
	switch {
	case p.ShardCount < MinShardCount || p.ShardCount > MaxShardCount || p.ShardCount%3 != 1:
		return fmt.Errorf("shard count is %d, expected 3f+1 from %d to %d (4, 7, 10, ...)",
			p.ShardCount, MinShardCount, MaxShardCount)
	case p.PartitionCount < 1 || p.PartitionCount > MaxPartitionCount:
		return fmt.Errorf("partition count is %d, expected 1 to %d", p.PartitionCount, MaxPartitionCount)
	case p.StripeSize < MinStripeSize || p.StripeSize > MaxStripeSize || p.StripeSize&(p.StripeSize-1) != 0:
		return fmt.Errorf("stripe size is %d, expected a power of two from %d to %d",
			p.StripeSize, MinStripeSize, MaxStripeSize)
	}
	return nil
}

// GetMaxFaulty returns f, the number of shards that may fail.
func (p Params) GetMaxFaulty() int { return (p.ShardCount - 1) / 3 }

// GetDecodeThreshold returns f + 1, the number of primary slivers that rebuild a stripe.
func (p Params) GetDecodeThreshold() int { return p.GetMaxFaulty() + 1 }

// GetQuorum returns 2f + 1. Any two quorums share a shard that has not failed.
func (p Params) GetQuorum() int { return 2*p.GetMaxFaulty() + 1 }

// GetPartition returns the partition of id. It is monotonic in id, so a partition is a contiguous range of IDs.
func (p Params) GetPartition(id ID) int {
	return int(binary.BigEndian.Uint16(id[:])) * p.PartitionCount >> 16
}

// GetFirstID returns the lowest ID of partition. For PartitionCount it wraps around to the zero ID.
func (p Params) GetFirstID(partition int) (id ID) {
	binary.BigEndian.PutUint16(id[:], uint16((partition<<16+p.PartitionCount-1)/p.PartitionCount))
	return id
}

// GetSliverIndex returns the index of the sliver pair that shard holds. Indexes below f + 1 are systematic.
func (p Params) GetSliverIndex(id ID, shard int) int {
	return (shard + p.getRotation(id)) % p.ShardCount
}

// GetShard is the inverse of GetSliverIndex.
func (p Params) GetShard(id ID, sliverIndex int) int {
	return (sliverIndex + p.ShardCount - p.getRotation(id)) % p.ShardCount
}

// getRotation uses the last bytes of id, so it is independent of the partition.
func (p Params) getRotation(id ID) int {
	return int(binary.BigEndian.Uint32(id[HashSize-4:]) % uint32(p.ShardCount))
}
