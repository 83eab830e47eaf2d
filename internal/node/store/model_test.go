package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

type pairKey struct {
	id    blob.ID
	shard int
}

// modelState is the logical content of a store.
type modelState struct {
	records     map[blob.ID]blob.Record
	generations map[pairKey]uint32
	synced      [3]bool
}

func (m modelState) cloneState() modelState {
	return modelState{maps.Clone(m.records), maps.Clone(m.generations), m.synced}
}

// modelTest applies random operations to a store and to the reference model.
type modelTest struct {
	*fixture
	random *rand.Rand
	blobs  map[blob.ID]testBlob
	ids    []blob.ID
	state  modelState
	// history holds the states since the last successful sync; a crash must leave one of them.
	history []modelState
	// deletedPairs may be missing after a crash, since a failing disk removes segments early.
	deletedPairs map[pairKey]bool
}

func TestStoreMatchesTheModelUnderCrashesAndWriteErrors(t *testing.T) {
	m := modelTest{blobs: map[blob.ID]testBlob{}}
	for i := range 8 {
		b := newTestBlob(t, testParams, i, i*700)
		m.blobs[b.id], m.ids = b, append(m.ids, b.id)
	}
	for seed := range uint64(80) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				m.fixture, m.random, m.deletedPairs = f, rand.New(rand.NewPCG(seed, 0)), map[pairKey]bool{}
				f.slotCount = int(seed % 2)
				m.state = m.readState()
				m.history = []modelState{m.state.cloneState()}
				for range 150 {
					m.applyRandomOperation()
					require.Equal(m.t, m.state, m.readState())
					m.history = append(m.history, m.state.cloneState())
				}
			})
		})
	}
}

func (m *modelTest) applyRandomOperation() {
	key := pairKey{m.ids[m.random.IntN(len(m.ids))], m.random.IntN(2)}
	partition, generation := testParams.GetPartition(key.id), m.random.Uint32N(4)
	switch choice := m.random.IntN(100); {
	case choice < 25:
		storePair := m.blobs[key.id].storePair
		if choice < 8 {
			storePair = m.blobs[key.id].appendPair
		}
		err := storePair(m.Store, key.shard, generation)
		// A failed commit may be visible or not.
		if actual, found := m.readState().generations[key]; err == nil || found && actual == generation {
			m.state.generations[key] = max(generation, m.state.generations[key])
		}
		m.recordSync(err)
	case choice < 50:
		require.NoError(m.t, m.DeletePair(key.id, key.shard))
		delete(m.state.generations, key)
		m.deletedPairs[key] = m.deletedPairs[key] || m.injector.Load() != nil || m.isDiskFailing()
	case choice < 65:
		record := newTestRecord(key.id, generation, m.random.Int64N(3))
		changed, err := m.MergeRecords(record)
		require.NoError(m.t, err)
		old, found := m.state.records[key.id]
		require.Equal(m.t, !found || record.Supersedes(old), len(changed) == 1)
		if len(changed) == 1 {
			m.state.records[key.id] = record
		}
	case choice < 68:
		m.state.synced[partition] = true
		m.recordSync(m.MarkSynced(partition, Marker{}))
	case choice < 73:
		m.dropIndex(partition)
	case choice < 77:
		m.recordSync(m.Sync())
	case choice < 88:
		advanceTime(time.Duration(m.random.IntN(8000)) * time.Millisecond)
	case choice < 91:
		m.injectWriteErrors()
	case choice < 96:
		m.setInjector(nil)
	default:
		m.crashAndRestart()
	}
}

func (m *modelTest) recordSync(err error) {
	if err == nil {
		m.history = nil
		clear(m.deletedPairs)
	} else {
		require.ErrorIs(m.t, err, ErrFull)
	}
}

func (m *modelTest) dropIndex(partition int) {
	err := m.DropIndex(partition)
	for key := range m.state.generations {
		if testParams.GetPartition(key.id) == partition {
			require.ErrorContains(m.t, err, "still has pairs")
			return
		}
	}
	maps.DeleteFunc(m.state.records, func(id blob.ID, _ blob.Record) bool { return testParams.GetPartition(id) == partition })
	m.state.synced[partition] = false
	m.recordSync(err)
}

func (m *modelTest) injectWriteErrors() {
	// The deletions that are still buffered now meet a failing disk.
	for _, state := range m.history {
		for key := range state.generations {
			if _, found := m.state.generations[key]; !found {
				m.deletedPairs[key] = true
			}
		}
	}
	var mutex sync.Mutex
	random, percent := rand.New(rand.NewPCG(m.random.Uint64(), 0)), 1+m.random.IntN(100)
	m.setInjector(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(100) < percent {
			return syscall.EIO
		}
		return nil
	})
}

// crashAndRestart cuts the power at a random write of the background tasks, or after they are idle.
func (m *modelTest) crashAndRestart() {
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.random.IntN(3), RNG: rand.New(rand.NewPCG(m.random.Uint64(), 0))}
	disk, remainingWrites := m.disk, m.random.IntN(12)
	cloneDisk := sync.OnceValue(func() *vfs.MemFS { return disk.CrashClone(config) })
	var mutex sync.Mutex
	m.setInjector(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			if remainingWrites--; remainingWrites < 0 {
				cloneDisk()
			}
		}
		return nil
	})
	advanceTime(time.Duration(m.random.IntN(2)) * 20 * time.Second)
	m.disk = cloneDisk()
	m.stopStore()
	m.setInjector(nil)
	m.startStore()

	m.state = m.readState()
	isPossible := slices.ContainsFunc(m.history, func(candidate modelState) bool {
		maps.DeleteFunc(candidate.generations, func(key pairKey, _ uint32) bool {
			_, found := m.state.generations[key]
			return !found && m.deletedPairs[key]
		})
		return maps.Equal(candidate.records, m.state.records) && maps.Equal(candidate.generations, m.state.generations) && candidate.synced == m.state.synced
	})
	require.True(m.t, isPossible, "the state after the crash is not a prefix of the unsynced changes")
	m.recordSync(m.Sync())
	m.segments.mutex.Lock()
	defer m.segments.mutex.Unlock()
	for _, loaded := range m.segments.segments {
		require.False(m.t, loaded.isUnlisted, "segment %d", loaded.number)
	}
	require.Empty(m.t, m.readLostFoundFiles())
}

// readState returns the content of the store, and checks its pairs and statistics against it.
func (m *modelTest) readState() modelState {
	state := modelState{records: map[blob.ID]blob.Record{}, generations: map[pairKey]uint32{}}
	for partition := range testParams.PartitionCount {
		var digest Digest
		recordCount, pairCounts := 0, [2]int{}
		require.NoError(m.t, m.ScanEntries(partition, func(entry Entry) bool {
			if entry.Record != nil {
				state.records[entry.ID] = *entry.Record
				digest.toggleRecord(entry.Record)
				recordCount++
			}
			m.checkLocations(entry)
			for _, pair := range entry.Pairs {
				state.generations[pairKey{entry.ID, pair.Shard}] = pair.Generation
				pairCounts[pair.Shard]++
				require.NoError(m.t, m.blobs[entry.ID].readPair(m.t, m.Store, pair.Shard))
			}
			return true
		}))
		state.synced[partition] = m.IsSynced(partition)
		require.Equal(m.t, digest, m.GetDigest(partition))
		require.Equal(m.t, recordCount, m.GetRecordCount(partition))
		require.Equal(m.t, pairCounts, [2]int{m.GetPairCount(partition, 0), m.GetPairCount(partition, 1)})
	}
	rowCount := 0
	for _, id := range m.ids {
		pairs, _ := m.getLocations(id).findPairs(id)
		rowCount += len(pairs)
	}
	require.Len(m.t, state.generations, rowCount)
	require.EqualValues(m.t, len(state.generations), m.GetUsage().PairCount)
	return state
}

// checkLocations compares the location table with entry.
func (m *modelTest) checkLocations(entry Entry) {
	now := time.UnixMilli(1)
	found, liveUntil, isFound := m.FindPublicPairs(entry.ID, now)
	isPublic := entry.Record != nil && entry.Record.IsLive(now) && !entry.Record.IsPrivate()
	require.Equal(m.t, isPublic && len(entry.Pairs) > 0, isFound)
	require.True(m.t, !isFound || liveUntil == entry.Record.ExpiresAt)
	require.Len(m.t, found.Pairs, len(entry.Pairs))
	for index, pair := range entry.Pairs {
		require.Equal(m.t, Pair{Shard: pair.Shard, BlobSize: pair.BlobSize, location: pair.location}, found.Pairs[index])
	}
}
