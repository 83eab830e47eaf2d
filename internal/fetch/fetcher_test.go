package fetch

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cache"
	"github.com/vanterra/gimbal/internal/liveness"
)

// getPastTime returns a time with different ages by the two clocks. Package time cannot construct one, so it sets the
// field that holds the monotonic reading.
func getPastTime(t *testing.T, wallAge, monotonicAge time.Duration) time.Time {
	now := time.Now()
	past := now.Add(-wallAge)
	*(*int64)(reflect.ValueOf(&past).Elem().FieldByName("ext").Addr().UnsafePointer()) += int64(wallAge - monotonicAge)
	require.Equal(t, monotonicAge, now.Sub(past))
	require.Equal(t, wallAge, now.Sub(past.Round(0)))
	return past
}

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
			Result: liveness.Result{ExpiresAt: blob.NoExpiry}, CheckTime: getPastTime(t, test.wallAge, test.monotonicAge),
		}
		require.Equal(t, test.isValid, fetcher.isValid(&result), name)
	}
}
