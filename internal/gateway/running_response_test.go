package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestDeletionEndsRunningResponsesOfEverySize(t *testing.T) {
	for _, size := range []int{fetch.MaxBufferedSize, 2 * fetch.MaxBufferedSize} {
		for _, isLocal := range []bool{true, false} {
			runInBubble(t, Config{CacheBytes: 64 << 20}, func(t *testing.T, h *harness) {
				b, maxDuration := h.addBlob(size), 4*time.Second
				h.requireRead(b)
				deleteBlob := func() { h.sendAuthorized(http.MethodDelete, b.path, nil) }
				if !isLocal {
					maxDuration += fetch.MaxResultAge
					deleteBlob = func() { _, _ = h.Delete(t.Context(), upload.Target{ID: b.id}) }
				}
				time.AfterFunc(2500*time.Millisecond, deleteBlob)
				client := &testClient{expected: b.content, writeDelay: time.Second}
				client.readBlob(t.Context(), h, b.path)
				require.True(t, client.isReset)
				require.LessOrEqual(t, client.duration, maxDuration)
			})
		}
	}
}

// revocableToken is a staticToken until *isRevoked.
type revocableToken struct{ isRevoked *bool }

func (r revocableToken) FindToken(secret string) (membership.Token, error) {
	if *r.isRevoked {
		return membership.Token{}, membership.ErrUnknownToken
	}
	return staticToken(testToken).FindToken(secret)
}

// revokingRecorder sets *isRevoked at the first write of the body.
type revokingRecorder struct {
	*httptest.ResponseRecorder
	isRevoked *bool
}

func (r revokingRecorder) Write(data []byte) (int, error) {
	*r.isRevoked = true
	return r.ResponseRecorder.Write(data)
}

func TestRevocationEndsOnlyPrivateResponses(t *testing.T) {
	for _, isPrivate := range []bool{true, false} {
		var isRevoked bool
		runInBubble(t, Config{Authorizer: revocableToken{&isRevoked}}, func(t *testing.T, h *harness) {
			b := h.addBlob(4 * testStripeSize)
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, b.path, nil)
			request.Header.Set("Authorization", "Bearer "+testToken)
			recorder := revokingRecorder{httptest.NewRecorder(), &isRevoked}
			if !isPrivate {
				h.gateway.ServeHTTP(recorder, request)
				require.Equal(t, b.content, recorder.Body.Bytes())
				return
			}
			h.privateOwners[b.id] = testToken
			require.PanicsWithValue(t, http.ErrAbortHandler, func() { h.gateway.ServeHTTP(recorder, request) })
			require.Equal(t, testStripeSize, recorder.Body.Len())
		})
	}
}
