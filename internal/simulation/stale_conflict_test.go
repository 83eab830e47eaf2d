package simulation

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// C misses the deletion of the private reference, and D replays its record. B does not answer the upload.
func TestUploadWithoutAVisibilityIgnoresADeletedPrivateReference(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice+"/draft"))
		s.advanceTime(5 * time.Second)
		isHiddenFromC := func(m message) bool {
			return m.isTo("C") && m.isWrite() || m.isFrom("C") && m.method == wire.MethodListRecords
		}
		s.refuseMessages(isHiddenFromC)
		s.requireSuccess(b, newOperation(history.Delete, alice+"/draft"))
		s.getNode('D').lies.Store(lieReplay)
		s.refuseMessages(func(m message) bool { return isHiddenFromC(m) || m.isTo("B") })
		var uploads sync.WaitGroup
		for range 10 { // D replays a random record of the blob.
			uploads.Go(func() {
				upload := history.Operation{Kind: history.Put, Owner: alice, OmitsVisibility: true}
				assert.NotEqual(t, http.StatusConflict, s.writer.sendOperation(b, upload))
			})
		}
		uploads.Wait()
	})
}

// C misses one deletion and D the other, so f + 1 fresh shards show a private reference although no node lies.
func TestWriteWithoutAVisibilityIgnoresDeletionsThatDifferentNodesMissed(t *testing.T) {
	for kind, expectedStatus := range map[history.Kind]int{history.Put: http.StatusCreated, history.AddReference: http.StatusNotFound} {
		t.Run(string(kind), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.newBlob(3000)
				s.requireSuccess(b, newPrivateOperation(history.Put, alice+"/C"), newPrivateOperation(history.Put, alice+"/D"))
				s.advanceTime(5 * time.Second)
				for _, name := range []string{"C", "D"} {
					s.refuseMessages(func(m message) bool { return m.isTo(name) && m.isWrite() || m.method == wire.MethodListRecords })
					s.requireSuccess(b, newOperation(history.Delete, alice+"/"+name))
					s.advanceTime(time.Second)
				}
				s.refuseMessages(func(m message) bool { return m.isTo("B") || m.method == wire.MethodListRecords })
				require.Equal(t, expectedStatus, s.writer.sendOperation(b, newDefaultOperation(kind, alice)))
			})
		})
	}
}

// Only D has the tombstone of the failed deletion of alice/draft. The upload may publish only after that deletion has taken effect.
func TestFailedDeletionTakesEffectBeforeAnUploadWithoutAVisibility(t *testing.T) {
	for expectedStatus, references := range map[int][]string{http.StatusCreated: {"/draft"}, http.StatusConflict: {"/draft", "/other"}} {
		t.Run(http.StatusText(expectedStatus), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.newBlob(3000)
				for _, reference := range references {
					s.requireSuccess(b, newPrivateOperation(history.Put, alice+reference))
				}
				s.advanceTime(5 * time.Second)
				s.refuseMessages(func(m message) bool {
					return m.method == wire.MethodCommit && !m.isTo("D") || m.method == wire.MethodListRecords
				})
				require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice+"/draft")))
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					if m.isTo("D") { // The votes of A and C decide by the rule of reads.
						time.Sleep(10 * time.Millisecond)
					}
					return !m.isTo("B") && m.method != wire.MethodListRecords
				})
				require.Equal(t, expectedStatus, s.writer.sendOperation(b, newDefaultOperation(history.Put, alice)))
				if expectedStatus == http.StatusCreated {
					require.Equal(t, http.StatusNotFound, s.reader.sendOperation(b, newOperation(history.Certify, alice+"/draft")))
				}
			})
		})
	}
}
