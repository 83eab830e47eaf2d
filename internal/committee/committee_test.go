package committee_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

var smallParams = blob.Params{ShardCount: 7, PartitionCount: 5, StripeSize: blob.MinStripeSize}

func TestShardSetMatchesSortedSlice(t *testing.T) {
	indexes := rapid.SliceOfDistinct(rapid.IntRange(0, 255), rapid.ID)
	rapid.Check(t, func(t *rapid.T) {
		first, second := indexes.Draw(t, "first"), indexes.Draw(t, "second")
		a, b := committee.NewShardSet(first...), committee.NewShardSet(second...)
		require.Equal(t, slices.Sorted(slices.Values(first)), slices.Collect(a.All()))
		require.Equal(t, len(first), a.Count())
		for index := -1; index <= 256; index++ {
			isInFirst, isInSecond := slices.Contains(first, index), slices.Contains(second, index)
			require.Equal(t, [3]bool{isInFirst || isInSecond, isInFirst && isInSecond, isInFirst && !isInSecond},
				[3]bool{a.Union(b).Has(index), a.Intersect(b).Has(index), a.Subtract(b).Has(index)})
		}
		require.False(t, a.With(7).Without(7).Has(7))
		require.Equal(t, len(first), committee.NewFullSet(len(first)).Count())
		encoded, err := a.MarshalBinary()
		require.NoError(t, err)
		require.NoError(t, b.UnmarshalBinary(encoded))
		require.Equal(t, a, b)
	})
	require.Equal(t, 256, committee.NewFullSet(256).Count())
	require.Error(t, new(committee.ShardSet).UnmarshalBinary(make([]byte, 33)))
}

func TestSignedCommitteeKeepsEverySlot(t *testing.T) {
	cluster := committeetest.New(t, smallParams, 6)
	node := rapid.Map(rapid.IntRange(0, 5), committeetest.GetNodeID)
	rapid.Check(t, func(t *rapid.T) {
		draft := cluster.Committee.GetDraft()
		slotCounts := map[committee.NodeID]int{}
		for _, slots := range draft.Slots {
			for shard := range slots {
				slots[shard] = committee.Slot{
					Owner: node.Draw(t, "owner"), Voter: rapid.OneOf(rapid.Just(committee.NodeID("")), node).Draw(t, "voter"),
					Sources: rapid.SliceOfN(node, 0, 2).Draw(t, "sources"),
				}
				slotCounts[slots[shard].Owner]++
			}
		}
		parsed, err := committee.Parse(cluster.Sign(draft).Bytes(), cluster.ClusterPublicKey)
		require.NoError(t, err)
		require.Equal(t, draft.Members, parsed.Members)
		require.True(t, draft.Deadline.Equal(parsed.Deadline))
		for partition, slots := range draft.Slots {
			for shard, slot := range slots {
				require.True(t, slot.Equal(parsed.GetSlot(partition, shard)))
				require.Equal(t, slotCounts[slot.Owner], parsed.GetSlotCount(slot.Owner))
				for _, member := range parsed.Members {
					require.Equal(t, member.ID == slot.Owner, parsed.GetOwnedShards(member.ID, partition).Has(shard))
				}
			}
		}
	})
}

// requireEveryByteChecked requires that verify rejects data with any one byte altered.
func requireEveryByteChecked(t *testing.T, data []byte, verify func([]byte) error) {
	require.NoError(t, verify(data))
	for index := range data {
		altered := slices.Clone(data)
		altered[index] ^= 1
		require.Error(t, verify(altered), "byte %d of %d", index, len(data))
	}
}

func TestParseRejectsAlteredBytesAndOtherKeys(t *testing.T) {
	cluster := committeetest.New(t, smallParams, 4)
	requireEveryByteChecked(t, cluster.Committee.Bytes(), func(data []byte) error {
		_, err := committee.Parse(data, cluster.ClusterPublicKey)
		return err
	})
	for _, key := range []ed25519.PublicKey{nil, cluster.Committee.Members[0].SigningKey} {
		_, err := committee.Parse(cluster.Committee.Bytes(), key)
		require.ErrorContains(t, err, "cluster key")
	}
}

func TestSignRejectsInvalidDrafts(t *testing.T) {
	cluster := committeetest.New(t, smallParams, 4)
	for expected, edit := range map[string]func(*committee.Draft){
		`"" is not a member`:  func(d *committee.Draft) { d.Slots[1][2].Owner = "" },
		`"x" is not a member`: func(d *committee.Draft) { d.Slots[1][2].Voter = "x" },
		"listed twice":        func(d *committee.Draft) { d.Members[1].ID = "n0" },
		"signing key":         func(d *committee.Draft) { d.Members[1].SigningKey = nil },
		"weight -1":           func(d *committee.Draft) { d.Members[1].Weight = -1 },
		"writer key ID":       func(d *committee.Draft) { d.WriterKeys = append(d.WriterKeys, d.WriterKeys[0]) },
		"5 partitions":        func(d *committee.Draft) { d.Slots = d.Slots[1:] },
	} {
		draft := cluster.Committee.GetDraft()
		edit(&draft)
		_, err := committee.Sign(draft, cluster.ClusterKey)
		require.ErrorContains(t, err, expected)
	}
}

func TestRetiredWriterKeyStillVerifies(t *testing.T) {
	cluster := committeetest.New(t, smallParams, 4)
	record := cluster.SignRecord(blob.Record{Size: 1})
	require.True(t, cluster.Committee.IsWriterKeyActive(record.WriterKey))
	retired := cluster.AdvanceEpoch(func(draft *committee.Draft) { draft.WriterKeys[0].Retired = true })
	require.False(t, retired.IsWriterKeyActive(record.WriterKey))
	require.NoError(t, retired.VerifyRecord(record))
	require.ErrorIs(t, retired.VerifyRecord(record.Sign(cluster.ClusterKey)), committee.ErrUnknownWriterKey)
	record.Size++
	require.ErrorContains(t, retired.VerifyRecord(record), "invalid signature")
}

func FuzzParse(f *testing.F) {
	cluster := committeetest.New(f, smallParams, 4)
	f.Add(cluster.MoveOwner("n9", 1).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := committee.Parse(data, cluster.ClusterPublicKey); err == nil {
			require.Equal(t, smallParams, parsed.Params)
		}
	})
}

func FuzzUnmarshalShardSet(f *testing.F) {
	f.Add([]byte{1, 0, 255, 0})
	f.Add(make([]byte, 33))
	f.Fuzz(func(t *testing.T, data []byte) {
		var set committee.ShardSet
		require.Equal(t, len(data) <= 32, set.UnmarshalBinary(data) == nil)
		if encoded, _ := set.MarshalBinary(); len(data) <= 32 {
			require.Equal(t, string(bytes.TrimRight(data, "\x00")), string(encoded))
		}
	})
}
