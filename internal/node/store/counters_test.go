package store

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// machine is a fixture whose store has synced and voted, with a copy of its counters.
type machine struct {
	*fixture
	identityDisk      *vfs.MemFS
	isIdentityFailing atomic.Bool
}

func runWithMachine(t *testing.T, test func(*testing.T, *machine)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		m := &machine{fixture: f}
		m.setIdentityDisk(vfs.NewCrashableMem())
		m.restartWith(f.disk)
		require.Equal(t, Unused, m.GetRecency())
		m.finishSync()
		test(t, m)
	})
}

func (m *machine) setIdentityDisk(disk *vfs.MemFS) {
	m.identityDisk = disk
	m.counterFS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if m.isIdentityFailing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EIO
		}
		return nil
	}))
}

func cloneSynced(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// losePower stops the machine without a last step, and returns its data disk.
func (m *machine) losePower() *vfs.MemFS {
	identityDisk := cloneSynced(m.identityDisk)
	m.crashStore()
	m.setIdentityDisk(identityDisk)
	return m.disk
}

func (m *machine) restartWith(disk *vfs.MemFS) {
	m.stopStore()
	m.disk = disk
	m.startStore()
	advanceTime(time.Millisecond)
}

func (m *machine) finishSync() {
	require.NoError(m.t, errors.Join(m.MarkSynced(0, Marker{}), m.FinishRecovery()))
}

// acknowledgeRecord makes a new record durable.
func (m *machine) acknowledgeRecord() error {
	_, err := m.MergeRecords(newTestRecord(blob.ID{0, 0, byte(m.GetRecordCount(0))}, 0, 0))
	return errors.Join(err, m.Sync())
}

func (m *machine) requireRecency(expected Recency) {
	m.t.Helper()
	require.Equal(m.t, expected, m.GetRecency())
	require.Equal(m.t, expected == Current, m.IsSynced(0), "synced marker")
}

func TestSnapshotIsOldAfterARestartAChangeOrAStop(t *testing.T) {
	for name, advance := range map[string]func(*machine){
		"restart": func(m *machine) { m.restartWith(m.losePower()) },
		"change":  func(m *machine) { require.NoError(m.t, m.acknowledgeRecord()); advanceTime(counterStepInterval) },
		"stop":    func(m *machine) { require.NoError(m.t, m.acknowledgeRecord()); m.stopStore() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithMachine(t, func(t *testing.T, m *machine) {
				b := m.storeBlobs(1, 3000)[0]
				advanceTime(counterStepInterval)
				snapshot := cloneSynced(m.disk)
				advance(m)
				m.losePower()
				m.restartWith(snapshot)
				m.requireRecency(Old)
				m.restartWith(m.losePower())
				m.requireRecency(Old)
				require.NoError(t, b.readPair(t, m.Store, 0))
				m.finishSync()
				m.restartWith(m.losePower())
				m.requireRecency(Current)
			})
		})
	}
}

func TestStoreThatIsAheadOfItsCopyCompletesIt(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		snapshot := m.losePower()
		m.isIdentityFailing.Store(true)
		m.restartWith(cloneSynced(snapshot))
		require.ErrorIs(t, m.acknowledgeRecord(), ErrFull, "an acknowledgement before the first step is copied")
		require.Error(t, m.GetUsage().Failure)
		ahead := m.losePower()
		m.isIdentityFailing.Store(false)
		m.restartWith(ahead)
		m.requireRecency(Current)
		require.NoError(t, m.acknowledgeRecord())
		m.losePower()
		m.restartWith(snapshot)
		m.requireRecency(Old)
	})
}

func TestEmptyMountDoesNotMakeTheRealDiskOldUntilItHasSynced(t *testing.T) {
	for _, hasSynced := range []bool{false, true} {
		runWithMachine(t, func(t *testing.T, m *machine) {
			realDisk, expected := m.losePower(), Current
			m.restartWith(vfs.NewCrashableMem())
			m.requireRecency(Empty)
			require.NoError(t, m.acknowledgeRecord())
			advanceTime(time.Minute)
			m.restartWith(m.disk)
			m.requireRecency(Empty)
			if hasSynced {
				m.finishSync()
				expected = Old
			}
			m.restartWith(realDisk)
			m.requireRecency(expected)
		})
	}
}

func TestTwoDisksWithOneNumberAreToldApart(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		snapshot := m.losePower()
		m.isIdentityFailing.Store(true)
		m.restartWith(cloneSynced(snapshot))
		first, firstCounter := m.losePower(), m.current.Local
		m.isIdentityFailing.Store(false)
		m.restartWith(snapshot)
		m.requireRecency(Current)
		require.Equal(t, firstCounter.Number, m.current.Local.Number)
		m.losePower()
		m.restartWith(first)
		m.requireRecency(Old)
	})
}

func TestRolledBackMachineCannotCountPastTheControllers(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		dataDisk, identityDisk := cloneSynced(m.disk), cloneSynced(m.identityDisk)
		m.CompareControllerCounter(m.GetSharedCounter())
		require.NoError(t, m.acknowledgeRecord())
		advanceTime(counterStepInterval)
		remembered := m.GetSharedCounter()
		m.stopStore()

		m.setIdentityDisk(identityDisk)
		m.restartWith(dataDisk)
		for range 10 { // with the controllers unreachable
			require.NoError(t, m.acknowledgeRecord())
			advanceTime(counterStepInterval)
			m.restartWith(m.losePower())
		}
		m.requireRecency(Current)
		m.CompareControllerCounter(remembered)
		require.ErrorIs(t, <-m.runResult, ErrReopen)
		m.controllerCounter = remembered
		m.restartWith(m.disk)
		m.requireRecency(Old)
		m.controllerCounter = Counter{}
		m.restartWith(m.losePower())
		m.requireRecency(Old)
	})
}

func TestStoreOfFormat1IsCurrentUnlessTheNodeHasRunSince(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		require.NoError(t, m.index.db.Delete([]byte{countersKey}, nil))
		released := m.losePower()
		m.setIdentityDisk(vfs.NewCrashableMem())
		m.restartWith(cloneSynced(released))
		m.requireRecency(Current)
		m.restartWith(released)
		m.requireRecency(Old)
	})
}

func TestOldIndexDeletesNoNewerSegment(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		m.stopStore()
		snapshot := cloneSynced(m.disk)
		m.startStore()
		b := m.storeBlobs(1, 3000)[0]
		m.stopStore()
		require.NoError(t, m.disk.RemoveAll("/data/index"))
		_, err := vfs.Clone(snapshot, m.disk, "/data/index", "/data/index")
		require.NoError(t, err)
		m.startStore()
		m.requireRecency(Old)
		advanceTime(time.Hour)
		require.NoError(t, b.readPair(t, m.Store, 0))
	})
}

func TestOldIndexListsNoPairThatWasErasedSince(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		blobs := m.storeBlobs(2, 3000)
		m.stopStore()
		snapshot := cloneSynced(m.disk)
		m.startStore()
		require.NoError(t, m.DeletePairs([]blob.ID{blobs[0].id}, func(int, *blob.Record, Pair) bool { return true }))
		advanceTime(time.Minute)
		m.stopStore()
		require.NoError(t, m.disk.RemoveAll("/data/index"))
		_, err := vfs.Clone(snapshot, m.disk, "/data/index", "/data/index")
		require.NoError(t, err)
		m.startStore()
		entry, err := m.GetEntry(blobs[0].id)
		require.NoError(t, err)
		require.Empty(t, entry.Pairs)
		require.NoError(t, blobs[1].readPair(t, m.Store, 0))
	})
}

func TestUsageReportsAFullAndAFailedDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 0, 400_000)
		f.availableBytes.Store(1<<20 + 300_000)
		require.True(t, f.GetUsage().Writable)
		require.ErrorIs(t, b.storePair(f.Store, 0, 0), ErrFull)
		usage := f.GetUsage()
		require.True(t, usage.FreeBytes > 0 && !usage.Writable && usage.Failure == nil, "%+v", usage)

		f.availableBytes.Store(10 << 20)
		f.failWrites(syscall.EROFS)
		advanceTime(probeInterval)
		require.ErrorIs(t, f.GetUsage().Failure, syscall.EROFS)
		f.setInjector(nil)
		advanceTime(maintenanceInterval)
		require.True(t, f.GetUsage().Writable)

		resumed := make(chan struct{})
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				<-resumed
			}
			return nil
		})
		advanceTime(probeInterval + writeTimeout)
		require.ErrorIs(t, f.GetUsage().Failure, errWriteTimeout)
		close(resumed)
		advanceTime(0)
		require.True(t, f.GetUsage().Writable)
	})
}

func TestSpaceStaysReservedUntilItIsWritten(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 0, 400_000)
		f.availableBytes.Store(1<<20 + 500_000)
		writer, err := f.CreatePair(b.metadata, 0, 0)
		require.NoError(t, err)
		advanceTime(time.Minute)
		require.ErrorIs(t, b.storePair(f.Store, 1, 0), ErrFull)
		writer.Abort()
		advanceTime(freeSpaceTTL)
		require.NoError(t, b.storePair(f.Store, 1, 0))
	})
}
