package simulation

// Each test here follows a schedule that loses, revives or exposes a blob under a weaker rule for references.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// newOperation returns a request for the reference "OWNER" or "OWNER/NAME".
func newOperation(kind history.Kind, reference string) history.Operation {
	owner, name, _ := strings.Cut(reference, "/")
	return history.Operation{Kind: kind, Owner: owner, Reference: name}
}

func newPrivateOperation(kind history.Kind, reference string) history.Operation {
	o := newOperation(kind, reference)
	o.IsPrivate = true
	return o
}

// requireSuccess sends the operations through the writer, one after the other.
func (s script) requireSuccess(b *blobHistory, operations ...history.Operation) {
	for _, o := range operations {
		require.Equal(s.t, o.GetSuccessStatus(), s.writer.sendOperation(b, o), describeOperation(b, &o))
	}
}

// requireAudience requires that exactly the given owners can read b, through each gateway and with each
// kind of read. The owner "" has no token.
func (s script) requireAudience(b *blobHistory, audience ...string) {
	// The owners go first, so that the others meet filled caches.
	for index, owner := range append(audience, "", admin, alice, bob) {
		isAllowed := index < len(audience) || includesOwner(audience, owner)
		for _, g := range s.gateways {
			for _, o := range []history.Operation{
				{Kind: history.Get}, {Kind: history.Get, Range: "bytes=1-2"}, {Kind: history.Head}, {Kind: history.Revalidate},
			} {
				expected := http.StatusNotFound
				if o.Owner = owner; isAllowed {
					expected = o.GetSuccessStatus()
				}
				require.Equal(s.t, expected, g.sendOperation(b, o), "%s on %s", describeOperation(b, &o), g.peer.ID)
			}
		}
	}
}

func includesOwner(audience []string, owner string) bool {
	return slices.Contains(audience, owner) || slices.Contains(audience, "")
}

// requireFinalAudience ends all faults, and calls requireAudience once no read may be stale.
func (s script) requireFinalAudience(b *blobHistory, audience ...string) {
	s.finishScript()
	s.advanceTime(staleReadLimit + 2*pendingTimeout)
	s.requireAudience(b, audience...)
	s.finishScript()
}

// runCachingScript runs test without caches, and with caches that fill each other.
func runCachingScript(t *testing.T, test func(*testing.T, script)) {
	t.Parallel()
	for _, cacheBytes := range []int64{0, 1 << 20} {
		config := newScriptConfig(blob.MinStripeSize)
		config.cacheBytes, config.usesFills = cacheBytes, true
		runWorld(t, config, func(w *world) {
			w.advanceTime(10 * time.Second) // The gateways learn of each other.
			test(w.t, newScript(w))
		})
	}
}

// runFormat1Script is runScript for a cluster that stays in format 1 until activateLatestFormat.
func runFormat1Script(t *testing.T, test func(*testing.T, script)) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.startsInFormat1 = true
	runWorld(t, config, func(w *world) { test(w.t, newScript(w)) })
}

func (s script) activateLatestFormat() {
	s.isActivationHeld.Store(false)
	s.waitUntil(settlingDuration, func() error {
		if format := min(s.writer.getConfirmedFormat(), s.reader.getConfirmedFormat()); format != committee.ReferenceFormat {
			return fmt.Errorf("a gateway reports format %d, expected 2", format)
		}
		return nil
	})
}

func (s script) failOperationOnlyOnD(b *blobHistory, o history.Operation) {
	s.failOnlyOnD(func() int { return s.writer.sendOperation(b, o) })
}

func TestOneOwnerCannotChangeTheReferenceOfAnother(t *testing.T) {
	runCachingScript(t, func(t *testing.T, s script) {
		b, expiring := s.newBlob(3000), newOperation(history.Put, alice)
		expiring.TTL = time.Hour
		s.requireSuccess(b, expiring)
		for _, kind := range []history.Kind{history.Extend, history.Certify, history.Publish, history.Delete} {
			require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(kind, bob)), kind)
		}
		s.requireSuccess(b, newOperation(history.Put, bob), newOperation(history.Delete, bob))
		s.requireFinalAudience(b, "")
		s.requireSuccess(b, newOperation(history.Certify, alice))
		require.Equal(t, b.certificates[0].Record.ExpiresAt, b.certificates[len(b.certificates)-1].Record.ExpiresAt)
	})
}

func TestPrivateBlobIsVisibleOnlyToItsOwners(t *testing.T) {
	runCachingScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.requireAudience(b, alice)
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newPrivateOperation(history.AddReference, bob)))
		require.Equal(t, http.StatusConflict, s.writer.sendOperation(b, newOperation(history.Put, alice)))
		s.requireAudience(b, alice)
		s.requireSuccess(b, newOperation(history.Publish, alice))
		s.requireAudience(b, "")
		s.requireSuccess(b, newPrivateOperation(history.AddReference, bob), newOperation(history.Delete, alice))
		s.requireFinalAudience(b, bob)
	})
}

func TestReadCannotJoinTheFetchOfAnotherAudience(t *testing.T) {
	runCachingScript(t, func(t *testing.T, s script) {
		for _, readers := range [][]string{{alice, "", bob}, {"", bob, alice}} {
			b, statuses := s.newBlob(3000), make([]int, len(readers))
			s.requireSuccess(b, newPrivateOperation(history.Put, alice))
			for index, owner := range readers {
				s.tasks.Go(func() { statuses[index] = s.reader.readBlobAs(owner, b) })
				s.advanceTime(100 * time.Microsecond)
			}
			s.tasks.Wait()
			for index, owner := range readers {
				require.Equal(t, map[bool]int{true: http.StatusOK, false: http.StatusNotFound}[owner == alice], statuses[index], owner)
			}
		}
	})
}

// The cache holds the content for the owner while the public reference expires.
func TestPublicExpiryIsExactBesideAPrivateReference(t *testing.T) {
	runCachingScript(t, func(_ *testing.T, s script) {
		b, expiring := s.newBlob(3000), newOperation(history.Put, bob)
		expiring.TTL = 10 * time.Second
		s.requireSuccess(b, newPrivateOperation(history.Put, alice), expiring)
		s.requireAudience(b, alice, "")
		s.advanceTime(expiring.TTL + time.Second)
		s.requireAudience(b, alice)
	})
}

func TestFailedPublicWriteDoesNotExposeALaterPrivateOne(t *testing.T) {
	for name, fail := range map[string]func(script, *blobHistory){
		"upload": func(s script, b *blobHistory) { s.failOperationOnlyOnD(b, newOperation(history.Put, alice)) },
		"publication": func(s script, b *blobHistory) {
			s.requireSuccess(b, newPrivateOperation(history.Put, alice))
			s.failOperationOnlyOnD(b, newOperation(history.Publish, alice))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(_ *testing.T, s script) {
				b := s.newBlob(3000)
				fail(s, b)
				s.requireSuccess(b, newPrivateOperation(history.Put, alice))
				s.requireFinalAudience(b, alice)
			})
		})
	}
}

func TestDeletingAllReferencesCancelsAFailedWrite(t *testing.T) {
	for _, failed := range []history.Operation{
		newOperation(history.Publish, alice), newOperation(history.Put, bob), newPrivateOperation(history.Put, bob+"/x"),
	} {
		t.Run(string(failed.Kind), func(t *testing.T) {
			runScript(t, func(_ *testing.T, s script) {
				b := s.newBlob(3000)
				s.requireSuccess(b, newPrivateOperation(history.Put, alice))
				s.failOperationOnlyOnD(b, failed)
				s.requireSuccess(b, newOperation(history.DeleteAll, admin))
				s.requireFinalAudience(b)
			})
		})
	}
}

func TestFailedDeletionOfAllReferencesSparesALaterOne(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.failOperationOnlyOnD(b, newOperation(history.DeleteAll, admin))
		s.requireSuccess(b, newOperation(history.Put, bob))
		s.requireFinalAudience(b, "")
		s.requireSuccess(b, newOperation(history.Certify, bob))
		require.True(t, s.holdsPair('D', b))
	})
}

func TestDeletingAnUnknownReferenceCancelsItsFailedUpload(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.failOperationOnlyOnD(b, newOperation(history.Put, alice))
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
		s.requireFinalAudience(b)
	})
}

// The first request has looked the reference up before the second reserves a generation, and commits before the second
// does. If it were acknowledged, the second would replace its record without having seen it. The second starts after the
// commit lock of the first has expired.
func TestCommitBelowAReservationIsRefused(t *testing.T) {
	for name, race := range map[string]struct{ first, second history.Operation }{
		"upload and deletion":       {newOperation(history.Put, bob), newOperation(history.Delete, bob)},
		"extension and publication": {newOperation(history.Extend, alice), newOperation(history.Publish, alice)},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b, expiring := s.newBlob(3000), newPrivateOperation(history.Put, alice)
				expiring.TTL = 30 * time.Second
				s.requireSuccess(b, expiring)
				var firstStatus, secondStatus int
				commitTime := time.Now().Add(wire.CommitLockTimeout + 400*time.Millisecond)
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					// A deletion first commits a tombstone of the legacy reference, which must not postpone its reservation.
					request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
					if isCommit && m.from == s.reader.peer.ID {
						time.Sleep(time.Until(commitTime))
					} else if isCommit && request.Record.Reference.Owner == race.second.Owner {
						time.Sleep(time.Until(commitTime.Add(200 * time.Millisecond)))
					}
					return true
				})
				s.tasks.Go(func() { firstStatus = s.reader.sendOperation(b, race.first) })
				s.advanceTime(wire.CommitLockTimeout + 200*time.Millisecond)
				s.tasks.Go(func() { secondStatus = s.writer.sendOperation(b, race.second) })
				s.tasks.Wait()
				expected := race.first.GetSuccessStatus()
				if race.second.Kind.IsDeletion() {
					expected = http.StatusServiceUnavailable // The upload was visible, so a second record would undo the deletion.
				}
				require.Equal(t, expected, firstStatus)
				require.NotEqual(t, http.StatusServiceUnavailable, secondStatus)
				// The first request planned at most the rank of the private upload, and the second reserved a higher one.
				require.Equal(t, expected != http.StatusServiceUnavailable, len(b.certificates) > 1)
				for _, certificate := range b.certificates[1:] {
					require.Greater(t, certificate.Record.GetRank(), b.certificates[0].Record.GetRank())
				}
				// The model decides whether the blob must be readable.
				s.advanceTime(2 * staleReadLimit)
				require.NotEqual(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
				s.finishScript()
			})
		})
	}
}

// The private reference keeps the slivers readable, so only the tombstone hides the blob.
func TestReplayedRecordRevivesNoDeletedReference(t *testing.T) {
	for _, deletion := range []history.Operation{newOperation(history.Delete, admin), newOperation(history.DeleteAll, admin)} {
		t.Run(string(deletion.Kind), func(t *testing.T) {
			runCachingScript(t, func(_ *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireSuccess(b, deletion, newPrivateOperation(history.Put, alice))
				s.moveSlots("A", "E")
				s.requireFinalAudience(b, alice)
				s.getNode('B').lies.Store(lieReplay)
				s.moveSlots("C", "F")
				s.waitForState('F', control.NodeActive)
				s.advanceTime(staleReadLimit)
				s.requireAudience(b, alice)
				s.requireFinalAudience(b, alice)
			})
		})
	}
}

func TestRepeatedDeletionSparesTheFormat1Reference(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.activateLatestFormat()
		s.requireSuccess(b, newOperation(history.Put, alice), newOperation(history.Delete, alice))
		s.writer.sendOperation(b, newOperation(history.Delete, alice))
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Extend, alice)))
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, bob+"/x")))
		s.requireFinalAudience(b, "")
		s.requireSuccess(b, newOperation(history.Extend, bob), newOperation(history.Certify, bob), newOperation(history.Delete, bob))
		s.requireFinalAudience(b)
	})
}

// The generations of format 1 count in steps of two, and those of a deletion of all references in steps of three.
func TestDeletingAllReferencesOutranksEveryFormat1Generation(t *testing.T) {
	for deletionCount := range 5 {
		t.Run(fmt.Sprint(deletionCount), func(t *testing.T) {
			runFormat1Script(t, func(_ *testing.T, s script) {
				stored, failed := s.newBlob(3000), s.newBlob(3000)
				for _, b := range []*blobHistory{stored, failed} {
					for range deletionCount {
						s.requireSuccess(b, newOperation(history.Put, admin), newOperation(history.Delete, admin))
					}
				}
				s.requireSuccess(stored, newOperation(history.Put, admin))
				s.failOperationOnlyOnD(failed, newOperation(history.Put, admin))
				// D activates too, but its record must not spread yet.
				s.refuseMessages(func(m message) bool { return m.isTo("D") && m.method != wire.MethodExchangeCommittee })
				s.getNode('D').start()
				s.activateLatestFormat()
				for _, b := range []*blobHistory{stored, failed} {
					s.requireSuccess(b, newOperation(history.DeleteAll, admin), newPrivateOperation(history.Put, alice))
				}
				s.requireFinalAudience(stored, alice)
				s.requireAudience(failed, alice)
			})
		})
	}
}

func TestDeletionKeepsThePairsOfAnotherReference(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.activateLatestFormat()
		s.requireSuccess(b, newOperation(history.Put, alice), newOperation(history.Delete, admin))
		s.requireSuccess(b, newOperation(history.AddReference, bob), newOperation(history.Delete, alice))
		s.refuseMessages(message.isTransfer) // Repair must not hide a collection.
		s.advanceTime(3 * pendingTimeout)
		for _, name := range "ABCD" {
			require.True(t, s.holdsPair(name, b), "node %c", name)
		}
		s.requireFinalAudience(b, "")
	})
}

// The commit of the new reference is held until the only other reference has been deleted. That of an addition reaches
// D in time, since all nodes would refuse it otherwise, and does not spread meanwhile.
func TestNewReferenceOutlivesTheLastDeletion(t *testing.T) {
	for _, kind := range []history.Kind{history.Put, history.AddReference} {
		for _, moves := range [][]string{nil, {"AE"}, {"AE", "BF", "CG"}} {
			t.Run(fmt.Sprint(kind, moves), func(t *testing.T) {
				runScript(t, func(t *testing.T, s script) {
					b, status := s.storeBlob(0), 0
					s.requireConverged(time.Minute)
					s.setFilter(func(m message, replaced <-chan struct{}) bool {
						if kind == history.AddReference && m.isTo("D") {
							return m.method != wire.MethodListRecords
						}
						if m.from == s.reader.peer.ID && m.method == wire.MethodCommit {
							<-replaced
						}
						return true
					})
					s.tasks.Go(func() { status = s.reader.sendOperation(b, newOperation(kind, bob)) })
					s.advanceTime(300 * time.Millisecond)
					require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
					for _, move := range moves {
						s.moveSlots(move[:1], move[1:])
						s.advanceTime(time.Second)
					}
					s.advanceTime(time.Second)
					s.clearFilter()
					s.tasks.Wait()
					require.Equal(t, http.StatusCreated, status)
					s.requireFinalAudience(b, "")
				})
			})
		}
	}
}

// The checkers require a readable blob after each 201, whichever request wins.
func TestLastDeletionRacesNewReferencesAcrossHandovers(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		for _, move := range []string{"AE", "BF", "CG", "EA", "DB"} {
			var blobs []*blobHistory
			for range 12 {
				blobs = append(blobs, s.storeBlob(0))
			}
			s.delayRandomMessages(50, 100*time.Millisecond)
			for index, b := range blobs {
				creation := newOperation([]history.Kind{history.Put, history.AddReference}[index%2], bob)
				s.tasks.Go(func() { s.writer.deleteBlob(b) })
				s.advanceTime(time.Duration(s.random.Int64N(int64(200 * time.Millisecond))))
				s.tasks.Go(func() { s.reader.sendOperation(b, creation) })
				if index == 3 {
					s.moveSlots(move[:1], move[1:])
				}
			}
			s.tasks.Wait()
			s.finishScript()
			s.advanceTime(2 * pendingTimeout)
			for _, b := range blobs {
				require.NotEqual(t, http.StatusServiceUnavailable, s.reader.readBlob(b), b.name)
			}
		}
	})
}

// Each node knows of other deletions, so the first reference that one of them presents is dead on another.
func TestReadFindsTheSavedReferenceAmongDeletedOnes(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		for index := range 9 {
			s.requireSuccess(b, newOperation(history.Put, fmt.Sprintf("%s/%d", alice, index)))
		}
		s.requireConverged(time.Minute)
		s.refuseMessages(func(m message) bool {
			request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
			return isCommit && m.to[0] != "ABCD"[request.Record.Reference.Name[0]%4] || m.method == wire.MethodListRecords
		})
		for index := range 8 {
			s.tasks.Go(func() { s.writer.sendOperation(b, newOperation(history.Delete, fmt.Sprintf("%s/%d", alice, index))) })
			s.advanceTime(100 * time.Millisecond)
			require.Equal(t, http.StatusOK, s.reader.readBlob(b))
		}
		s.tasks.Wait()
		s.getNode('A').stop()
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
		s.requireFinalAudience(b, "")
	})
}

// B missed the first reference and answers early. A misses the second, and answers after the deletion
// of the first. With the lying D, three shards answer "none" for a blob that was saved throughout.
func TestAbsentAnswersOfDifferentTimesDoNotAddUp(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool { return m.isTo("B") && m.isWrite() || m.method == wire.MethodListRecords })
		b, status, isDeleted := s.storeBlob(0), 0, make(chan struct{})
		releaseReads := sync.OnceFunc(func() { close(isDeleted) })
		defer releaseReads() // A violation ends the test early.
		s.getNode('D').lies.Store(lieAbsent)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.from == s.reader.peer.ID {
				if m.isTo("A") {
					<-isDeleted
				}
				return !m.isTo("C")
			}
			request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
			return m.method != wire.MethodListRecords && (!isCommit || !m.isTo("A") || request.Record.Reference.Owner != bob)
		})
		s.tasks.Go(func() { status = s.reader.readBlob(b) })
		s.advanceTime(20 * time.Millisecond)
		// The lookup starts once the read has met a silent node.
		s.advanceTime(300 * time.Millisecond)
		statuses := []int{s.writer.sendOperation(b, newOperation(history.Put, bob)), s.writer.deleteBlob(b)}
		releaseReads()
		s.tasks.Wait()
		require.Equal(t, []int{http.StatusCreated, http.StatusNoContent}, statuses)
		require.NotEqual(t, http.StatusNotFound, status)
		s.requireFinalAudience(b, "")
	})
}
