package simulation

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
)

func newDefaultOperation(kind history.Kind, reference string) history.Operation {
	o := newOperation(kind, reference)
	o.OmitsVisibility = true
	return o
}

func TestSecondReferenceWithoutAVisibilityDoesNotPublishPrivateContent(t *testing.T) {
	runCachingScript(t, func(t *testing.T, s script) {
		// Only the smaller one is sent before a lookup.
		for _, size := range []int{100, 1<<20 + blob.MinStripeSize} {
			b := s.addBlob(make([]byte, size))
			s.requireSuccess(b, newPrivateOperation(history.Put, alice+"/draft"))
			for _, kind := range []history.Kind{history.Put, history.AddReference} {
				require.Equal(t, http.StatusConflict, s.writer.sendOperation(b, newDefaultOperation(kind, alice+"/copy")))
			}
			s.requireSuccess(b, newDefaultOperation(history.Put, alice+"/draft"), newPrivateOperation(history.Put, alice+"/copy"))
			s.requireFinalAudience(b, alice)
			s.requireSuccess(b, newOperation(history.Put, alice+"/public"), newDefaultOperation(history.Put, alice+"/other"))
			s.requireFinalAudience(b, "")
		}
	})
}

func TestDefaultVisibilityIgnoresDeletedAndForeignPrivateReferences(t *testing.T) {
	runCachingScript(t, func(_ *testing.T, s script) {
		b := s.addBlob([]byte("shared"))
		s.requireSuccess(b, newPrivateOperation(history.Put, alice), newPrivateOperation(history.Put, bob+"/draft"),
			newOperation(history.Delete, bob+"/draft"), newDefaultOperation(history.Put, bob))
		s.requireFinalAudience(b, "")
	})
}
