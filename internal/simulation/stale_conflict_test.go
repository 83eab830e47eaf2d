package simulation

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// C misses the deletion of the private reference, and D replays its record. B does not answer the upload.
func TestUploadWithoutAVisibilityIgnoresADeletedPrivateReference(t *testing.T) {
	knownbug.ExpectFailure(t, 7922)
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
