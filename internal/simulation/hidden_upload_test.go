package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/lab/history"
)

// Only D has the record of alice's failed upload. It is down until the others have collected those pairs, and stored bob's.
func TestPrivateUploadDoesNotReviveAPublicRecordOnASilentNode(t *testing.T) {
	knownbug.ExpectFailure(t, 7304)
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.failOperationOnlyOnD(b, newOperation(history.Put, alice))
		s.advanceTime(3 * pendingTimeout)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		s.getNode('D').start()
		s.advanceTime(time.Minute)
		require.NotEqual(t, http.StatusOK, s.reader.readBlob(b), "a read without a token got the content")
	})
}
