package simulation

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// The blob is too large for a write without a lookup, and no read has noticed the damage.
func TestUploadReplacesDamagedPairs(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(1<<20 + 1)
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		s.advanceTime(time.Second)
		s.mutex.Lock()
		s.failedShards[0] = committee.NewFullSet(s.params.ShardCount) // beyond the fault model
		s.mutex.Unlock()
		for _, name := range "ABCD" {
			s.getNode(name).disk.overwriteSegments(t)
		}
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
	})
}

func TestVerifiedAdditionCertifiesOnlyAReadableBlob(t *testing.T) {
	checkVerifiedAdditions(t, map[string]int{"": http.StatusCreated, "AB": http.StatusCreated, "ABC": http.StatusServiceUnavailable}, func(script) {})
}

// The new owners cannot copy the pairs, and the sources verify theirs last.
func TestVerifiedAdditionDuringAHandoverCertifiesOnlyAReadableBlob(t *testing.T) {
	checkVerifiedAdditions(t, map[string]int{"": http.StatusCreated, "A": http.StatusCreated, "ABC": http.StatusServiceUnavailable}, func(s script) {
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.method == wire.MethodVerifyPairs && m.isTo("ABC") {
				time.Sleep(300 * time.Millisecond)
			}
			return !m.isTransfer() && !m.isRelease()
		})
		s.moveSlots("ABC", "EFG")
		s.advanceTime(10 * time.Second)
	})
}

func TestVerifiedAdditionDoesNotWaitForTheSourcesOfCopiedPairs(t *testing.T) {
	checkVerifiedAdditions(t, map[string]int{"": http.StatusCreated}, func(s script) {
		s.setFilter(func(m message, cancelled <-chan struct{}) bool {
			if m.method == wire.MethodVerifyPairs && m.isTo("ABC") {
				select {
				case <-cancelled:
				case <-time.After(time.Minute):
				}
			}
			return !m.isRelease()
		})
		s.moveSlots("ABC", "EFG")
		s.advanceTime(time.Minute)
	})
}

func TestVerifiedAdditionCountsNoPairWhoseVerificationFails(t *testing.T) {
	for name, successors := range map[string]string{"on owners": "", "on sources": "EFG"} {
		t.Run(name, func(t *testing.T) {
			checkVerifiedAdditions(t, map[string]int{"ABC": http.StatusServiceUnavailable}, func(s script) {
				s.refuseMessages(func(m message) bool {
					return m.method == wire.MethodVerifyPairs && m.isTo("ABC") || m.isTransfer() || m.isRelease()
				})
				if successors != "" {
					s.moveSlots("ABC", successors)
					s.advanceTime(10 * time.Second)
				}
			})
		})
	}
}

func TestVerifiedAdditionRepeatsAFailedVerification(t *testing.T) {
	checkVerifiedAdditions(t, map[string]int{"": http.StatusCreated, "ABC": http.StatusServiceUnavailable}, func(s script) {
		recoveryTime := time.Now().Add(500 * time.Millisecond)
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodVerifyPairs && time.Now().Before(recoveryTime) })
	})
}

// The nodes that take over the shards of D own over f shards together, and cannot obtain the pairs of D.
func TestVerifiedAdditionCountsTheOtherShardsOfAnOwnerWhoseSourceFails(t *testing.T) {
	for name, delay := range map[string]time.Duration{"error": 0, "timeout": time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newScriptConfig(blob.MinStripeSize)
			config.params.ShardCount, config.nodeCount, config.standbyCount = 16, 5, 0
			runWorld(t, config, func(w *world) {
				s := newScript(w)
				b := s.storeBlob(0)
				s.advanceTime(time.Second)
				s.setFilter(func(m message, cancelled <-chan struct{}) bool {
					if m.method != wire.MethodVerifyPairs || !m.isTo("D") {
						return !m.isTransfer() && !m.isRelease()
					}
					select {
					case <-cancelled:
					case <-time.After(delay):
					}
					return false
				})
				s.applyChange(control.Change{Drain: getNodeIDs("D"), IsForced: true})
				s.advanceTime(10 * time.Second)
				require.Equal(t, http.StatusCreated, s.addVerifiedReference(b))
			})
		})
	}
}

func (s script) addVerifiedReference(b *blobHistory) int {
	return s.writer.sendOperationWith(b, newOperation(history.AddReference, alice),
		func(newRequest func() *http.Request) (int, *httptest.ResponseRecorder) {
			request := newRequest()
			request.Header.Set("X-Verify-Slivers", "true")
			return s.writer.serveRequest(request)
		})
}

// checkVerifiedAdditions damages the nodes of each key of expectedStatuses, calls prepareCluster, and adds a reference.
func checkVerifiedAdditions(t *testing.T, expectedStatuses map[string]int, prepareCluster func(script)) {
	for damagedNodes, expected := range expectedStatuses {
		t.Run("damaged="+damagedNodes, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeDamagedBlob(damagedNodes)
				prepareCluster(s)
				status := s.addVerifiedReference(b)
				require.Equal(t, expected, status)
				if status != http.StatusCreated {
					s.requireSuccess(b, newOperation(history.Put, alice))
				}
				require.Equal(t, http.StatusOK, s.reader.readBlob(b))
			})
		})
	}
}

func (s script) storeDamagedBlob(damagedNodes string) *blobHistory {
	b := s.newBlob(1<<20 + 1)
	require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 0))
	s.advanceTime(time.Second)
	s.mutex.Lock()
	s.failedShards[0] = committee.NewFullSet(s.params.ShardCount) // beyond the fault model
	s.mutex.Unlock()
	for _, name := range damagedNodes {
		s.getNode(name).disk.overwriteSegments(s.t)
	}
	return b
}

func (d *disk) overwriteSegments(t *testing.T) {
	for _, path := range listFiles(d.memory, "/") {
		if !strings.HasSuffix(path, ".segment") {
			continue
		}
		file, err := d.memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, info.Size()), 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
