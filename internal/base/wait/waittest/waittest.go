// Package waittest constructs times for tests of the callers of wait.GetAge.
package waittest

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// GetPastTime returns a time with different ages by the two clocks. Package time cannot construct one, so it sets the
// field that holds the monotonic reading.
func GetPastTime(t *testing.T, wallAge, monotonicAge time.Duration) time.Time {
	now := time.Now()
	past := now.Add(-wallAge)
	*(*int64)(reflect.ValueOf(&past).Elem().FieldByName("ext").Addr().UnsafePointer()) += int64(wallAge - monotonicAge)
	require.Equal(t, monotonicAge, now.Sub(past))
	require.Equal(t, wallAge, now.Sub(past.Round(0)))
	return past
}
