package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

func TestLiveUploadIsReadOnceThroughEachGateway(t *testing.T) {
	s, err := scenario.Load("live", scenario.Options{Scale: 0.02, Duration: 10 * time.Second, Overrides: []string{"live.max_kb=300"}})
	require.NoError(t, err)
	w := New(s, 1)
	for _, isTest := range []bool{false, true} {
		uploadCount, previousTime := 0, -s.Warmup
		for _, request := range getSchedule(t, w, isTest, Share{0, 1}) {
			require.GreaterOrEqual(t, request.At, previousTime)
			if previousTime = request.At; !request.IsLive {
				continue
			}
			uploadCount++
			require.Equal(t, measure.Upload, request.Kind)
			require.LessOrEqual(t, request.Length, int64(300_000))
			var routes []uint32
			for _, read := range w.ListLiveReads(request, time.Minute) {
				require.Same(t, request.Blob, read.Blob)
				require.False(t, read.IsLive, "a read starts no further reads")
				require.InDelta(t, 60.5, read.At.Seconds(), 0.5)
				routes = append(routes, read.Route)
			}
			require.ElementsMatch(t, []uint32{0, 1, 2, 3, 4, 5, 6, 7}, routes)
		}
		require.Positive(t, uploadCount)
	}
}
