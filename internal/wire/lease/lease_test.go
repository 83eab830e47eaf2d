package lease

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

func newLease(number int, epoch uint64) Lease {
	record := blob.Record{Reference: blob.Reference{Owner: "a"}}
	binary.BigEndian.PutUint64(record.ID[8:], uint64(number))
	return Lease{Record: record, Epoch: epoch}
}

func newTombstone(number int, epoch uint64) blob.Record {
	record := newLease(number, epoch).Record
	record.Generation, record.Epoch = 2, epoch
	return record
}

// newCommittee has f = 1.
func newCommittee(epoch uint64) *committee.Committee {
	return &committee.Committee{Epoch: epoch, Params: blob.Params{ShardCount: 4}}
}

func (t *Table) isValid(l Lease) bool {
	_, isValid := t.CheckLease(l.Record.ID, l.Epoch)
	return isValid
}

func FuzzOpenAcceptsOnlyTheSealedBytes(f *testing.F) {
	key, expected := &Key{1}, newLease(1, 2)
	sealed := key.Seal(expected)
	f.Add(sealed)
	f.Add((&Key{2}).Seal(expected))
	for offset := range sealed {
		changed := append([]byte(nil), sealed...)
		changed[offset] ^= 1
		f.Add(changed)
		f.Add(sealed[:offset])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		opened, err := key.Open(data)
		require.Equal(t, string(sealed) == string(data), err == nil && opened == expected)
	})
}

func TestOneHonestListAmongEnoughShardsRevokesALease(t *testing.T) {
	var honest List
	var table Table
	c, early, late := newCommittee(5), time.Unix(1, 0), time.Unix(2, 0)
	honest.AddRecord(newTombstone(1, 4), c)
	table.AddPage(c, committee.NewShardSet(0), early, Page{})
	table.AddPage(c, committee.NewShardSet(0), late, Page{})
	require.False(t, table.isValid(newLease(2, 4)), "one shard may lie")
	table.AddPage(c, committee.NewShardSet(1), early, honest.GetPage(0))
	require.Equal(t, early, table.GetCheckTime())
	for l, expected := range map[Lease]bool{newLease(1, 3): false, newLease(1, 4): false, newLease(1, 5): true, newLease(2, 3): true} {
		require.Equal(t, expected, table.isValid(l), "%+v", l)
	}
	require.False(t, table.AddPage(c, committee.NewShardSet(2), late, Page{Revocations: []Revocation{{Epoch: 6}}}))
}

// Whatever the limits drop, no revoked lease becomes valid.
func TestDroppedRevocationsEndTheLeasesThatTheyCovered(t *testing.T) {
	for _, countPerEpoch := range []int{1, MaxRevocationCount / 3, 2 * MaxRevocationCount} {
		var list List
		var incremental Table
		var cursor uint64
		const lastEpoch = WindowEpochs + 5
		for epoch := uint64(1); epoch <= lastEpoch; epoch++ {
			for index := range countPerEpoch {
				list.AddRecord(newTombstone(int(epoch)*countPerEpoch+index, epoch), newCommittee(epoch))
			}
			page := list.GetPage(cursor)
			cursor = page.Cursor
			require.True(t, incremental.AddPage(newCommittee(epoch), committee.NewShardSet(0, 1), time.Unix(int64(epoch), 0), page))
		}
		var whole Table
		whole.AddPage(newCommittee(lastEpoch), committee.NewShardSet(0, 1), time.Unix(1, 0), list.GetPage(0))
		for _, table := range []*Table{&incremental, &whole} {
			require.LessOrEqual(t, len(table.epochs), MaxRevocationCount)
			for epoch := uint64(1); epoch <= lastEpoch; epoch++ {
				require.False(t, table.isValid(newLease(int(epoch)*countPerEpoch, epoch)), "epoch %d", epoch)
			}
			require.Equal(t, countPerEpoch < MaxRevocationCount, table.isValid(newLease(0, lastEpoch)))
		}
	}
}
