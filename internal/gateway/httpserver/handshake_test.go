package httpserver

import (
	"crypto/tls"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHandshakesWaitWhileEstablishedClientsAreServed(t *testing.T) {
	getCertificate, clientConfig := newCertificate(t)
	var computingCount atomic.Int32
	var computation sync.RWMutex
	server := startServer(t, Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		computingCount.Add(1)
		defer computingCount.Add(-1)
		computation.RLock()
		defer computation.RUnlock()
		return getCertificate(hello)
	}})
	established := dialAddress(t, server.GetAddress(), clientConfig)
	require.Equal(t, http.StatusOK, established.getStatus("/size/1"))

	computation.Lock()
	slotCount := int32(cap(server.handshakes.addressBudgets[0].slots))
	var newcomers sync.WaitGroup
	for range slotCount + 20 {
		c := dialAddress(t, server.GetAddress(), clientConfig)
		newcomers.Go(func() { assert.Equal(t, http.StatusOK, c.getStatus("/size/1")) })
	}
	require.Eventually(t, func() bool { return computingCount.Load() >= slotCount }, testTimeout, time.Millisecond)
	for range 20 {
		require.Equal(t, http.StatusOK, established.getStatus("/size/1000000"))
	}
	require.Equal(t, slotCount, computingCount.Load())
	computation.Unlock()
	newcomers.Wait()
}

// stallingConn stops after its ClientHello.
type stallingConn struct {
	client
	stalled *sync.WaitGroup
}

func (c stallingConn) Read(data []byte) (int, error) {
	defer c.stalled.Done()
	_, _ = c.client.Read(data)
	return 0, http.ErrAbortHandler
}

func TestClientThatStallsInItsHandshakeHoldsNoSlot(t *testing.T) {
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate})
	var stalled sync.WaitGroup
	for range cap(server.handshakes.totalBudget.slots) + 1 {
		stalled.Add(1)
		require.Error(t, tls.Client(stallingConn{dialAddress(t, server.GetAddress(), nil), &stalled},
			clientConfig).Handshake())
	}
	stalled.Wait()
	require.Eventually(t, func() bool { return len(server.handshakes.totalBudget.slots) == 0 }, headerTimeout/2, time.Millisecond)
	require.Equal(t, http.StatusOK, dialAddress(t, server.GetAddress(), clientConfig).getStatus("/size/1"))
}

func TestHandshakeFloodGetsItsShareOfTheCores(t *testing.T) {
	const handshakeTime = 10 * time.Millisecond
	for _, test := range []struct {
		coreCount, addressCount int
		expectedShare           float64
	}{{1, 1, addressShare}, {4, 1, addressShare}, {16, 1, addressShare}, {1, 200, handshakeShare}, {6, 200, handshakeShare}} {
		synctest.Test(t, func(t *testing.T) {
			queue := newHandshakeQueue(test.coreCount)
			getAddress := func(index int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}) }
			var flood sync.WaitGroup
			var completedCount atomic.Int32
			for index := range 200 * test.coreCount {
				flood.Go(func() {
					if release, err := queue.acquireSlot(t.Context(), getAddress(index%test.addressCount)); err == nil {
						time.Sleep(handshakeTime)
						release()
						completedCount.Add(1)
					}
				})
			}
			if test.addressCount == 1 {
				time.Sleep(time.Second)
				other, startTime := getAddress(1), time.Now()
				for queue.getAddressBudget(other) == queue.getAddressBudget(getAddress(0)) {
					other = other.Next()
				}
				release, err := queue.acquireSlot(t.Context(), other)
				require.NoError(t, err)
				release()
				require.LessOrEqual(t, time.Since(startTime), handshakeTime, "another address waits for one turn")
			}
			flood.Wait()
			time.Sleep(handshakeBudgetPeriod)
			maxCount := float64(test.coreCount) * float64(maxHandshakeWait/handshakeTime)
			require.InEpsilon(t, test.expectedShare*maxCount, completedCount.Load(), 0.12)
		})
	}
}
