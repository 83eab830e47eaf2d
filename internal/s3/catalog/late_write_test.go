package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryOfADelayedPublicationKeepsAReplacementPrivate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		f.commitNewContent(t, "key")
		replacement := f.beginUpload(t, "key")
		replacement.Write = f.beginAttempt(t, "replacement", 1, 0)
		f.requireCommit(t, replacement, replacement)

		require.Equal(t, ErrOvertaken, f.commitPublication(t, "key", f.beginAttempt(t, "id", 1, time.Minute)))
		require.Equal(t, ErrObjectChanged, f.commitPublication(t, "key", f.beginAttempt(t, "id", 2, 0)))
		require.Equal(t, ErrObjectChanged, f.commitPublication(t, "key", f.beginAttempt(t, "", 0, time.Minute)), "a 503 would be retried")
		f.requireObject(t, replacement, false)
	})
}

func TestLateWriteWithACloseDateIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		startTime := time.Now()
		getWrite := func(signedAfter, arrivedAfter time.Duration) Write {
			arrivalTime := startTime.Add(arrivedAfter)
			return Write{Order: Arrival{arrivalTime.UnixMicro(), arrivalTime}.GetOrder("key", startTime.Add(signedAfter))}
		}
		for name, c := range map[string]struct {
			lastDate, date, arrival time.Duration
			expected                error
		}{
			"delayed":             {0, -2 * time.Second, 10 * time.Second, ErrOvertaken},
			"same second":         {0, 0, 10 * time.Second, ErrOvertaken},
			"jitter":              {0, -2 * time.Second, time.Second, nil},
			"later date":          {0, 2 * time.Second, 10 * time.Second, nil},
			"slow clock":          {-time.Minute, -time.Minute, 500 * time.Millisecond, nil},
			"slow clock and idle": {-time.Minute, -50 * time.Second, 10 * time.Second, nil},
		} {
			require.NoError(t, f.commitDeletion(t.Context(), name, getWrite(c.lastDate, 0)), name)
			require.Equal(t, c.expected, f.commitDeletion(t.Context(), name, getWrite(c.date, c.arrival)), name)
		}
	})
}
