package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait/waittest"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

func TestResultExpiresByEitherClock(t *testing.T) {
	fetcher := New(Config{Now: time.Now})
	defer fetcher.Close()
	for name, test := range map[string]struct {
		wallAge, monotonicAge time.Duration
		isValid               bool
	}{
		"recent check":            {time.Second, time.Second, true},
		"suspended machine":       {MaxResultAge, time.Second, false},
		"wall clock stepped back": {-time.Hour, MaxResultAge, false},
	} {
		result := cache.Result{
			Result: liveness.Result{ExpiresAt: blob.NoExpiry}, CheckTime: waittest.GetPastTime(t, test.wallAge, test.monotonicAge),
		}
		require.Equal(t, test.isValid, fetcher.isValid(&result), name)
	}
}
