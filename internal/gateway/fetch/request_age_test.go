package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestAgeCountsAgainstTheDeadlineUpToItsLimit(t *testing.T) {
	s := New(Config{Now: time.Now})
	defer s.Close()
	for age, expected := range map[time.Duration]time.Duration{
		0: FirstByteTimeout, 150 * time.Millisecond: 650 * time.Millisecond, time.Minute: FirstByteTimeout - maxPausedRequestAge,
	} {
		now := time.Now()
		r := s.NewReader(t.Context(), ReadRequest{ArrivalTime: now, RequestAge: age})
		require.Equal(t, expected, r.getDeadline(now).Sub(now), "RequestAge %s", age)
	}
}
