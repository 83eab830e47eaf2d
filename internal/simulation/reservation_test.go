package simulation

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

const maxClientRequestCount = 16

// sendWithReservations sends a write like a client that names its reservations, with requestDelay between its requests.
func (g *gatewayHost) sendWithReservations(b *blobHistory, o history.Operation, requestDelay time.Duration) int {
	return g.sendOperationWith(b, o, func(newRequest func() *http.Request) (int, *httptest.ResponseRecorder) {
		return g.serveWithReservations(newRequest, requestDelay)
	})
}

func (g *gatewayHost) serveWithReservations(newRequest func() *http.Request, requestDelay time.Duration) (int, *httptest.ResponseRecorder) {
	for names := []string{"none"}; ; time.Sleep(requestDelay) {
		request := newRequest()
		request.Header.Set("X-Reservation", strings.Join(names, ", "))
		status, response := g.serveRequest(request)
		if status != http.StatusPreconditionRequired || len(names) == maxClientRequestCount {
			return status, response
		}
		names = append(names, response.Header().Get("X-Reservation"))
	}
}

func newUpload(reference string, ttl time.Duration) history.Operation {
	return history.Operation{Kind: history.Put, Owner: admin, Reference: reference, TTL: ttl, OmitsVisibility: true}
}

// Each waits for the reservation of the other, which must not wait for it in the gateway.
func TestRacingUploadsAndDeletionsWithReservationsFinishWithoutATimeout(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.delayRandomMessages(100, 5*time.Millisecond)
		for round := range 10 {
			require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
			startTime := time.Now()
			for index := range 2 + round%3 {
				o, expected := newUpload("", 0), http.StatusCreated
				if index%2 == 1 {
					o, expected = history.Operation{Kind: history.Delete, Owner: admin}, http.StatusNoContent
				}
				s.tasks.Go(func() { assert.Equal(t, expected, s.writer.sendWithReservations(b, o, 100*time.Millisecond)) })
				s.advanceTime(30 * time.Millisecond)
			}
			s.tasks.Wait()
			require.Less(t, time.Since(startTime), time.Second)
		}
	})
}

func TestDeletionFinishesBesideSteadyUploads(t *testing.T) {
	for name, test := range map[string]struct {
		kind         history.Kind
		requestDelay time.Duration
		maxDuration  time.Duration
	}{
		"one reference":               {history.Delete, 0, 2 * time.Second},
		"all references":              {history.DeleteAll, 0, 2 * time.Second},
		"one reference, slow client":  {history.Delete, 1200 * time.Millisecond, 5 * time.Second},
		"all references, slow client": {history.DeleteAll, 3 * time.Second, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.delayRandomMessages(100, 20*time.Millisecond)
				var isFinished atomic.Bool
				defer isFinished.Store(true) // A violation ends the test early.
				defer time.AfterFunc(test.maxDuration+time.Second, func() { isFinished.Store(true) }).Stop()
				for index := range 8 {
					reference := strings.TrimPrefix(strconv.Itoa(index/4*index), "0")
					s.tasks.Go(func() {
						for !isFinished.Load() {
							assert.Equal(t, http.StatusCreated, s.gateways[index%2].sendOperation(b, newUpload(reference, time.Hour)))
						}
					})
				}
				s.advanceTime(200 * time.Millisecond)
				startTime, deletion := time.Now(), history.Operation{Kind: test.kind, Owner: admin}
				var status int
				if test.requestDelay == 0 {
					status = s.writer.sendOperation(b, deletion)
				} else {
					status = s.writer.sendWithReservations(b, deletion, test.requestDelay)
				}
				duration := time.Since(startTime)
				isFinished.Store(true)
				s.tasks.Wait()
				require.Equal(t, http.StatusNoContent, status)
				require.Less(t, duration, test.maxDuration)
			})
		})
	}
}

// A request with only "none" stands for one that was sent before the deletion.
func TestDelayedRenewalDoesNotChangeALaterGeneration(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 2*time.Second))
		requireRefused := func(method, suffix string, body []byte) {
			status, _ := s.writer.sendRequest(method, "/v1/blobs/"+b.id.String()+suffix, body, http.Header{"X-Reservation": {"none"}})
			require.Equal(t, http.StatusPreconditionRequired, status, "%s %s", method, suffix)
		}
		requireRefused(http.MethodPost, "/extend?ttl=none", nil)
		requireRefused(http.MethodPost, "/references", nil)
		s.advanceTime(3 * time.Second)
		requireRefused(http.MethodPut, "", b.content)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		require.Equal(t, http.StatusCreated, s.writer.sendWithReservations(b, newUpload("", 0), 0))
		s.finishScript(b)
	})
}

func TestRenewalFinishesWhileTheGenerationKeepsChanging(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		var isFinished atomic.Bool
		defer isFinished.Store(true) // A violation ends the test early.
		s.tasks.Go(func() {
			for !isFinished.Load() {
				assert.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
				assert.Equal(t, http.StatusCreated, s.reader.putBlob(b, time.Hour))
				time.Sleep(100 * time.Millisecond)
			}
		})
		s.advanceTime(50 * time.Millisecond)
		startTime := time.Now()
		status := s.writer.sendWithReservations(b, newUpload("", 2*time.Hour), 210*time.Millisecond)
		duration := time.Since(startTime)
		isFinished.Store(true)
		s.tasks.Wait()
		require.Equal(t, http.StatusCreated, status)
		require.Less(t, duration, time.Second)
	})
}
