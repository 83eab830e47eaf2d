package simulation

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// requireFirstReadFromCopy reads b once, and requires that no sliver is requested. Reads of another blob first make the
// gateway's tables current, and take its sample of the slivers.
func (s script) requireFirstReadFromCopy(owner string, b *blobHistory) {
	s.requireCopyRead("", s.storeBlob(0))
	var sliverRequestCount atomic.Int32
	s.refuseMessages(func(m message) bool {
		if m.method == wire.MethodRead {
			sliverRequestCount.Add(1)
		}
		return false
	})
	defer s.clearFilter()
	require.Equal(s.t, http.StatusOK, s.reader.readBlobAs(owner, b))
	require.Zero(s.t, sliverRequestCount.Load(), "requests for slivers")
}

func (s script) advanceEpochs(epochCount int) {
	for range epochCount {
		s.advanceEpoch()
		s.advanceTime(time.Second)
	}
}

func TestCopiesLastWithoutReads(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(s script){
		"the slot moves":       func(s script) { s.moveSlots("C", "E"); s.requireConverged(time.Minute) },
		"the disk is lost":     func(s script) { s.wipeNode('C'); s.requireConverged(time.Minute) },
		"the disk is old":      func(s script) { old := s.snapshotDisks("C"); s.passLeaseWindow(); s.swapDisks(old) },
		"the leases end twice": func(s script) { s.passLeaseWindow(); s.passLeaseWindow() },
		"the holder misses them": func(s script) {
			s.advanceEras(1)
			s.getNode('C').stop()
			s.advanceEpochs(lease.WindowEpochs + 1)
			s.getNode('C').start()
			s.advanceEras(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCopyScript(t, func(_ *testing.T, s script) {
				public, private := s.newBlobHeldBy('C'), s.newBlobHeldBy('C')
				s.requireSuccess(public, newOperation(history.Put, alice))
				s.requireSuccess(private, newPrivateOperation(history.Put, alice))
				s.advanceTime(10 * time.Second)
				change(s)
				s.advanceTime(45 * time.Second)
				s.requireFirstReadFromCopy("", public)
				s.requireFirstReadFromCopy(alice, private)
				require.Equal(s.t, http.StatusNotFound, s.reader.readBlobAs(bob, private))
			})
		})
	}
}

func TestBlobOfFormat1GetsACopyWithoutReads(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.startsInFormat1, config.usesCopies = true, true
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		b := s.storeBlob(0)
		s.activateLatestFormat()
		s.advanceTime(30 * time.Second)
		s.requireFirstReadFromCopy("", b)
	})
}

// The first case is that of a public S3 object.
func TestLeaseFollowsTheReferencesWithoutReads(t *testing.T) {
	t.Parallel()
	expiring := newOperation(history.Put, alice)
	expiring.TTL = 20 * time.Second
	for name, operations := range map[string][]history.Operation{
		"a public reference joins": {newPrivateOperation(history.Put, admin), newOperation(history.AddReference, admin)},
		"it is published":          {newPrivateOperation(history.Put, alice), newOperation(history.Publish, alice)},
		"it is extended":           {expiring, newOperation(history.Extend, alice)},
		"one of two is deleted":    {newOperation(history.Put, alice), newOperation(history.Put, bob), newOperation(history.Delete, alice)},
	} {
		t.Run(name, func(t *testing.T) {
			runCopyScript(t, func(_ *testing.T, s script) {
				b := s.newBlob(3000)
				for _, operation := range operations {
					if operation.Kind == history.AddReference {
						operation.Reference = "grant"
					}
					s.requireSuccess(b, operation)
				}
				s.advanceTime(10 * time.Second)
				s.advanceEpoch()
				s.advanceTime(20 * time.Second)
				s.requireFirstReadFromCopy("", b)
			})
		})
	}
}

func TestSourceServesItsCopyDuringTheHandover(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(_ *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.requireCopyRead("", b)
		s.getNode('E').pause()
		defer s.getNode('E').resume()
		s.moveSlots("C", "E")
		s.advanceTime(5 * time.Second)
		s.requireCopyRead("", b)
	})
}

// obtainLeases returns the records of those leases that the reader's gateway grants.
func (s script) obtainLeases(records ...blob.Record) (leased []blob.Record) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	for _, granted := range s.reader.process.Load().revocations.ObtainLeases(ctx, records) {
		leased = append(leased, granted.Record)
	}
	return leased
}

func TestRenewalLeasesOnlyTheRecordThatAQuorumHolds(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b, expiring := s.newBlob(3000), newPrivateOperation(history.Put, alice)
		expiring.TTL = time.Minute
		s.requireSuccess(b, expiring)
		s.advanceTime(5 * time.Second)
		s.getNode('D').lies.Store(lieReplay)
		record := b.certificates[0].Record
		longer, public, foreign, larger := record, record.WithRank(0), record, record
		longer.ExpiresAt, foreign.Reference.Owner, larger.Size = blob.NoExpiry, bob, record.Size+1
		require.Equal(t, []blob.Record{record}, s.obtainLeases(longer, public, record, foreign, larger))
		s.advanceTime(time.Minute)
		require.Empty(t, s.obtainLeases(record), "it has expired")
	})
}

// A misses the deletion and D lies, which makes f+1 shards for the old record.
func TestRenewalNeedsMoreThanALiarAndAnOutdatedNode(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.storePublicBlob()
		s.advanceTime(5 * time.Second)
		s.refuseMessages(func(m message) bool { return m.isTo("A") && m.method != wire.MethodConfirmRecords || m.isFrom("A") })
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.getNode('D').lies.Store(lieReplay)
		require.Empty(t, s.obtainLeases(b.certificates[0].Record))
	})
}

// A deletion keeps the epoch of its reservation, so it would not revoke a lease from a later one.
func TestRenewalEndsOnceADeletionHasBegun(t *testing.T) {
	t.Parallel()
	for _, deletion := range []history.Operation{newOperation(history.Delete, alice), newOperation(history.DeleteAll, admin)} {
		t.Run(string(deletion.Kind), func(t *testing.T) {
			runCopyScript(t, func(t *testing.T, s script) {
				b := s.storePublicBlob()
				s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
				require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, deletion))
				s.advanceEpoch()
				s.advanceTime(5 * time.Second)
				require.Empty(t, s.obtainLeases(b.certificates[0].Record))
			})
		})
	}
}

// The liar requests a new lease in every epoch, and confirms the record itself.
func TestLyingHolderCannotRenewTheLeaseOfAnEndedReference(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.requireCopyRead("", b)
		s.getNode('C').lies.Store(lieReplay)
		s.requireSuccess(b, newOperation(history.Delete, alice), newPrivateOperation(history.Put, alice))
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit))
		for range 2 {
			s.advanceEras(1)
			s.advanceEpochs(lease.WindowEpochs/2 + 1)
			require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 2*wire.MaxLeaseWait+5*time.Second))
		}
	})
}

func TestOldDiskCannotServeOrRenewAnEndedReference(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.requireCopyRead("", b)
		old := s.getNode('C').disk.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: s.random})
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.passLeaseWindow()
		s.advanceTime(staleReadLimit)
		s.refuseMessages(func(m message) bool { return m.isFrom("C") })
		s.restartWithDisk('C', old)
		require.Len(t, s.listCopyFiles("C"), 1)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, time.Minute))
	})
}

// It then stops following the index, and would not learn of a deletion.
func TestSourceRemovesItsCopyOnceTheSlotIsComplete(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.advanceTime(time.Second)
		require.Len(t, s.listCopyFiles("C"), 1)
		s.moveSlots("C", "E")
		s.waitUntil(time.Minute, func() error {
			if !s.reader.process.Load().agent.GetView().RoutingState.IsSlotComplete(0, wire.GetCopyShard(s.params, b.id)) || !s.holdsPair('E', b) {
				return errors.New("the slot is incomplete")
			}
			return nil
		})
		s.advanceTime(3 * time.Second)
		require.Empty(t, s.listCopyFiles("C"))
	})
}

// A source receives no commit, so only its index sync tells it of the deletion.
func TestSourceRemovesTheCopyOfABlobThatIsDeletedDuringTheHandover(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.getNode('E').pause()
		defer s.getNode('E').resume()
		s.moveSlots("C", "E")
		s.advanceTime(5 * time.Second)
		s.requireCopyRead("", b)
		s.requireSuccess(b, newOperation(history.Delete, alice))
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, wire.FreshnessWindow))
		require.Empty(t, s.listCopyFiles("C"))
	})
}
