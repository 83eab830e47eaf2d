package download

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestCopyTimeComesFromCopiesUnlessLinksAreLimited(t *testing.T) {
	const copySize = 200_000
	var d Downloader
	now, holder, typical := time.Now(), new(node), initialStats
	holder.busyTime = now.Add(-5 * time.Millisecond)
	holder.addSample(now, 10_000)
	getSeconds := func(now time.Time) float64 {
		mean := d.copyRate.addSample(now, 0, 0, copyRateTimeConstant)
		return copySize * holder.getCopyEstimate(now, rpc.ClassRead, &typical, mean).secondsPerByte
	}
	require.Less(t, getSeconds(now), 0.001, "a sliver's wait for a core is not multiplied")

	d.addCopySample(holder, 40*time.Millisecond, copySize)
	require.InEpsilon(t, 0.04, getSeconds(now), 0.01, "a limit that the node cannot see")
	require.Less(t, getSeconds(now.Add(10*copyRateTimeConstant)), 0.001)

	typical.linkRate = 2e6
	require.InEpsilon(t, 0.1, getSeconds(now), 0.01)
}
