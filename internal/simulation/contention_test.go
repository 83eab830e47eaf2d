package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

// Requests that have just arrived must not keep overtaking the reservations of older ones.
func TestNoWriteStarvesAmongManyOfOneReference(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, kinds := s.storeBlob(0), []history.Kind{history.AddReference, history.Publish, history.Delete}
		s.delayRandomMessages(100, 20*time.Millisecond)
		deadline := time.Now().Add(8 * time.Second)
		for client := range 16 {
			s.tasks.Go(func() {
				for index := client; time.Now().Before(deadline); index++ {
					kind, startTime := kinds[index%len(kinds)], time.Now()
					o := history.Operation{Kind: kind, Owner: admin, Reference: "shared", IsPrivate: kind == history.AddReference}
					assert.Less(t, s.gateways[client%2].sendOperation(b, o), http.StatusInternalServerError)
					assert.Less(t, time.Since(startTime), 5*time.Second)
				}
			})
		}
		s.tasks.Wait()
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
	})
}
