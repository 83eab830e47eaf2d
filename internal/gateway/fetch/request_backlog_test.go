package fetch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

// emptyOrigin has no blobs, so a read that reaches it fails with liveness.ErrNotFound.
type emptyOrigin struct{ Origin }

func (emptyOrigin) Fetch(context.Context, Request, download.Sink) (cache.Result, error) {
	return cache.Result{}, liveness.ErrNotFound
}

func (emptyOrigin) GetName() string              { return "empty" }
func (emptyOrigin) GetRoundTrip() time.Duration  { return 0 }
func (emptyOrigin) GetQueueDelay() time.Duration { return 0 }

// Bug 8243.
func TestLateMissIsRefusedUnlessItFollowsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Origin: emptyOrigin{}, Now: time.Now, MemoryBytes: 64 << 20})
		defer s.Close()
		requireOutcome := func(age time.Duration, expected error) {
			t.Helper()
			r := s.NewReader(t.Context(), ReadRequest{
				Params: blob.Params{StripeSize: blob.DefaultStripeSize}, ArrivalTime: time.Now(), RequestAge: age,
			})
			defer r.Close()
			_, err := r.Open()
			require.ErrorIs(t, err, expected, "RequestAge %s", age)
		}
		const interval = 100 * time.Millisecond
		for age := time.Duration(0); age < 2*time.Second; age += interval / 2 { // Twice the capacity.
			expected := liveness.ErrNotFound
			if age >= maxRequestAge {
				expected = admission.ErrOverloaded
			}
			requireOutcome(age, expected)
			time.Sleep(interval)
		}

		time.Sleep(3 * time.Second) // A pause, whose backlog does not shrink.
		for range pauseRecoveryTime / interval {
			requireOutcome(3*time.Second, liveness.ErrNotFound)
			time.Sleep(interval)
		}
		requireOutcome(3*time.Second, admission.ErrOverloaded)
	})
}

// Bug 8480.
func TestBacklogOfAShortPauseKeepsTimeForAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backlog requestBacklog
		for pause := 300 * time.Millisecond; pause < time.Second; pause += 10 * time.Millisecond {
			time.Sleep(time.Second)
			require.Equal(t, maxPausedRequestAge, backlog.countAge(pause), "the first request after a pause of %s", pause)
			const serviceTime = 100 * time.Millisecond
			time.Sleep(serviceTime)
			require.Equal(t, maxPausedRequestAge, backlog.countAge(pause+serviceTime), "the last request after a pause of %s", pause)
		}
	})
}
