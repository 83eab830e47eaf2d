package s3

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPausedDownloadsOfOneAddressLeaveMemoryForAnother(t *testing.T) {
	for _, length := range []int64{1, 1 << 30} {
		shared := newBudgets(divideMemory(1 << 30))
		newRequest := func(address string) *request {
			return &request{admissionState: admissionState{budgets: shared, clientKey: netip.MustParseAddr(address)}}
		}
		paused, other := newRequest("127.0.0.2"), newRequest("127.0.0.3")
		for paused.reserveDownloadMemory(length) == nil {
			require.Less(t, len(paused.reservations), maxConnectionCount)
		}
		require.NoError(t, other.reserveDownloadMemory(length))
		paused.releaseMemory()
		other.releaseMemory()
		require.Zero(t, shared.responses.usedSize.Load())
	}
}
