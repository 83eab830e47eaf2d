package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

func TestUploadsTakeTheirShareOfTheDownlinksInTheTestRunOnly(t *testing.T) {
	w := createWorkload(t, "background.upload_share=0", "uploads={load: 0.01, min_kb: 50, max_kb: 200}")
	isUpload := func(request Request) bool { return request.Kind == measure.Upload }
	require.Zero(t, sumLengths(getSchedule(t, w, false, Share{0, 1}), isUpload))
	encodedBytes := 0.0
	for _, request := range getSchedule(t, w, true, Share{0, 1}) {
		if isUpload(request) {
			require.InDelta(t, 125_000, request.Length, 75_000)
			encodedBytes += w.getEncodedBytes(request.Length)
		}
	}
	require.InEpsilon(t, 0.01*w.Capacity*w.scenario.Duration.Seconds(), encodedBytes, 0.15)
}
