package store

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestCachedRowsAgreeWithAModel(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		random, expected := rand.New(rand.NewPCG(1, 0)), map[rowAddress][]byte{}
		for step := range 20000 {
			// A row is either used often, or one of many that evict others.
			address := rowAddress{blob.ID{byte(64 * random.IntN(4))}, strconv.Itoa(random.IntN([]int{4, cachedRowCount}[random.IntN(2)]))}
			switch choice := random.IntN(1000); {
			case choice < 2:
				partition := testParams.GetPartition(address.id)
				f.index.dropPartition(partition)
				for dropped := range expected {
					if testParams.GetPartition(dropped.id) == partition {
						delete(expected, dropped)
					}
				}
			case choice < 30:
				require.NoError(t, f.index.syncChanges())
			case choice < 400:
				expected[address] = [][]byte{nil, []byte(strconv.Itoa(step))}[random.IntN(2)]
				f.index.putEntryAndRows(Entry{ID: address.id}, rowChanges{address.key: expected[address]})
			default:
				value, err := f.index.getRow(address.id, address.key)
				require.NoError(t, err)
				require.Equal(t, expected[address], value, "step %d", step)
			}
		}
	})
}

func TestReadThatPrecedesAChangeDoesNotFillTheCache(t *testing.T) {
	id := blob.ID{1}
	for name, change := range map[string]func(*index){
		"put":  func(x *index) { x.putEntry(Entry{ID: id}) },
		"drop": func(x *index) { x.dropPartition(testParams.GetPartition(id)) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				fillCount := 0
				f.index.fillCache(id, 0, func() { fillCount++ })
				require.Equal(t, 1, fillCount, "before the change")
				change(f.index)
				require.NoError(t, f.index.syncChanges())
				f.index.fillCache(id, 0, func() { fillCount++ })
				require.Equal(t, 1, fillCount, "after the change")
			})
		})
	}
}
