package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
)

const (
	methodEcho = iota
	methodFail
	methodBlock
	methodSendForever
	methodQueueForever
	methodQueue
)

var (
	nodePeer    = identity.Peer{Role: identity.RoleNode, ID: "node-1"}
	gatewayPeer = identity.Peer{Role: identity.RoleGateway, ID: "gateway-1"}
	nodeTarget  = rpc.Target{Role: identity.RoleNode, ID: nodePeer.ID, Address: "node-1:1"}
)

// fixture is one gateway and one node on an in-memory network.
type fixture struct {
	t        *testing.T
	network  *rpctest.Network
	client   *rpc.Endpoint
	registry *prometheus.Registry // the client's

	mutex                  sync.Mutex
	handlerCount, sentSize int
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, network: rpctest.NewNetwork(1), registry: prometheus.NewRegistry()}
		f.network.SetDelay(100*time.Microsecond, time.Millisecond)
		f.client = rpc.NewEndpoint(rpc.Config{Network: f.network.NewHost(gatewayPeer), Registerer: f.registry})
		t.Cleanup(f.client.Close)
		f.startNode()
		test(t, f)
	})
}

func startServer(t testing.TB, network rpc.Network, address string, handler rpc.Handler) (*rpc.Endpoint, string) {
	listener, err := network.Listen(address)
	require.NoError(t, err)
	server := rpc.NewEndpoint(rpc.Config{Network: network})
	go func() { _ = server.Serve(listener, handler) }()
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func (f *fixture) startNode() {
	startServer(f.t, f.network.NewHost(nodePeer), nodeTarget.Address, f.handleCall)
}

func (f *fixture) addCounts(handlerCount, sentSize int) (int, int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.handlerCount += handlerCount
	f.sentSize += sentSize
	return f.handlerCount, f.sentSize
}

func (f *fixture) getHandlerCount() int {
	handlerCount, _ := f.addCounts(0, 0)
	return handlerCount
}

func (f *fixture) handleCall(ctx context.Context, call *rpc.Call) error {
	f.addCounts(1, 0)
	defer f.addCounts(-1, 0)
	switch call.Method {
	case methodFail:
		return fmt.Errorf("%s %v %d %s", call.Peer.ID, call.Class, call.Priority, call.Header)
	case methodBlock:
		if err := call.Send([]byte("started")); err != nil {
			return err
		}
		<-ctx.Done()
		return ctx.Err()
	case methodSendForever:
		for payload := make([]byte, 10_000); ; f.addCounts(0, len(payload)) {
			if err := call.Send(nil, payload); err != nil {
				return err
			}
		}
	case methodQueueForever:
		for ; ; f.addCounts(0, 10_000) {
			if buffer := bufferpool.Get(10_000); call.QueueParts(buffer, rpc.Reply{Payload: buffer}) != nil {
				return context.Canceled
			}
		}
	case methodQueue: // echoes the payload in parts of 10,000 bytes, two to a buffer
		for chunk := range slices.Chunk(call.Payload, 20_000) {
			buffer := bufferpool.Get(len(chunk))
			copy(buffer, chunk)
			if err := call.QueueParts(buffer, rpc.Reply{Payload: buffer[:10_000]}, rpc.Reply{Header: buffer[10_000:]}); err != nil {
				return err
			}
		}
		return nil
	}
	return call.Send(call.Header, call.Payload)
}

func (f *fixture) callEcho() error {
	_, err := f.client.Call(f.t.Context(), nodeTarget, rpc.Request{Header: []byte("x")})
	return err
}

// recorder is a Receiver that panics if OnDone is not the single last callback.
type recorder struct {
	partCount int
	content   []byte
	onPart    func()
	err       error
	done      chan struct{}
}

func newRecorder() *recorder { return &recorder{done: make(chan struct{})} }

func (r *recorder) OnPart(part rpc.Part) {
	select {
	case <-r.done:
		panic("OnPart was called after OnDone")
	default:
	}
	r.partCount++
	r.content = append(append(r.content, part.Header...), part.Payload...)
	part.Release()
	if r.onPart != nil {
		r.onPart()
	}
}

func (r *recorder) OnDone(err error) {
	r.err = err
	close(r.done)
}

func (r *recorder) waitForResult() error {
	<-r.done
	return r.err
}

// checkRandomEcho returns the call's error, or an error if the reply differs from the request.
func checkRandomEcho(ctx context.Context, client *rpc.Endpoint, target rpc.Target, random *rand.Rand) error {
	data := make([]byte, random.IntN(1<<random.IntN(21)))
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(data)
	first := random.IntN(len(data) + 1)
	second := first + random.IntN(len(data)-first+1)
	part, err := client.Call(ctx, target, rpc.Request{
		Class: rpc.Class(random.IntN(6)), Priority: random.Int64(),
		Header: data[:first], Payload: [][]byte{data[first:second], nil, data[second:]},
	})
	if err != nil {
		return err
	}
	defer part.Release()
	if !bytes.Equal(part.Header, data[:first]) || !bytes.Equal(part.Payload, data[first:]) {
		return fmt.Errorf("the reply to a request of %d bytes differs from it", len(data))
	}
	return nil
}

func TestConcurrentCallsSurviveCancellationsAndResets(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		results := make(chan error, 16*50)
		for worker := range uint64(16) {
			go func() {
				random := rand.New(rand.NewPCG(worker, 0))
				for range 50 {
					time.Sleep(5 * time.Millisecond)
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(20_000))*time.Microsecond)
					results <- checkRandomEcho(ctx, f.client, nodeTarget, random)
					cancel()
					if random.IntN(100) == 0 {
						f.network.ResetRandomConnection()
					}
				}
			}()
		}
		successCount := 0
		for range cap(results) {
			if err := <-results; err == nil {
				successCount++
			} else if !errors.Is(err, context.DeadlineExceeded) {
				require.ErrorIs(t, err, rpc.ErrUnavailable)
			}
		}
		require.Greater(t, successCount, cap(results)/4)
		require.Less(t, successCount, cap(results))
	})
}

func TestMessageSizeLimit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		request := rpc.Request{Class: rpc.ClassWrite, Payload: [][]byte{make([]byte, rpc.MaxMessageSize)}}
		part, err := f.client.Call(t.Context(), nodeTarget, request)
		require.NoError(t, err)
		require.Equal(t, rpc.MaxMessageSize, len(part.Payload))

		families, err := f.registry.Gather()
		require.NoError(t, err)
		counts := map[string]float64{}
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				for _, label := range metric.GetLabel() {
					counts[family.GetName()+" "+label.GetValue()] = metric.GetCounter().GetValue()
				}
			}
		}
		require.InEpsilon(t, rpc.MaxMessageSize, counts["gimbal_rpc_sent_bytes_total write"], 0.01)
		require.InEpsilon(t, rpc.MaxMessageSize, counts["gimbal_rpc_received_bytes_total write"], 0.01)

		request.Header = []byte{1}
		_, err = f.client.Call(t.Context(), nodeTarget, request)
		require.ErrorIs(t, err, rpc.ErrTooLarge)
	})
}

func TestHandlerErrorReachesCallerTruncated(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.client.Call(t.Context(), nodeTarget, rpc.Request{
			Method: methodFail, Class: rpc.ClassRepair, Priority: -7, Header: bytes.Repeat([]byte("x"), 5000),
		})
		var remote *rpc.RemoteError
		require.ErrorAs(t, err, &remote)
		require.True(t, strings.HasPrefix(remote.Message, "gateway-1 repair -7 xxx"), remote.Message)
		require.Len(t, remote.Message, 1024)
	})
}

func TestLongCallStaysOpenUntilCancelled(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		receiver := newRecorder()
		call := f.client.Start(nodeTarget, rpc.Request{Method: methodBlock}, receiver)
		time.Sleep(time.Hour)
		require.Equal(t, 1, f.getHandlerCount())
		call.Cancel()
		call.Cancel()
		require.ErrorIs(t, receiver.waitForResult(), context.Canceled)
		require.Equal(t, 1, receiver.partCount)
		time.Sleep(time.Second)
		require.Zero(t, f.getHandlerCount())
	})
}

func TestCancelFromOnPartStopsDelivery(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		receiver, calls := newRecorder(), make(chan *rpc.PendingCall, 1)
		receiver.onPart = func() { (<-calls).Cancel() }
		calls <- f.client.Start(nodeTarget, rpc.Request{Method: methodSendForever}, receiver)
		require.ErrorIs(t, receiver.waitForResult(), context.Canceled)
		require.Equal(t, 1, receiver.partCount)
		require.NoError(t, f.callEcho())
	})
}

func TestHandlerBlocksWhenCallerDoesNotRead(t *testing.T) {
	for _, method := range []uint8{methodSendForever, methodQueueForever} {
		runFixture(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.callEcho())
			f.network.PartitionOneWay(nodePeer.ID, gatewayPeer.ID)
			f.client.Start(nodeTarget, rpc.Request{Method: method}, newRecorder())
			time.Sleep(5 * time.Second)
			handlerCount, sentSize := f.addCounts(0, 0)
			require.Equal(t, 1, handlerCount)
			require.Less(t, sentSize, 3<<20)
		})
	}
}

func TestQueuedPartsArriveIntactAndInOrder(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		payloads, receivers := make([][]byte, 4), make([]*recorder, 4)
		for i := range payloads {
			payloads[i], receivers[i] = make([]byte, 3_000_000), newRecorder()
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(payloads[i])
			f.client.Start(nodeTarget, rpc.Request{Method: methodQueue, Payload: payloads[i : i+1]}, receivers[i])
		}
		for i, receiver := range receivers {
			require.NoError(t, receiver.waitForResult())
			require.Equal(t, 300, receiver.partCount)
			require.True(t, bytes.Equal(payloads[i], receiver.content))
		}
	})
}

func TestSilentPeerIsDetectedAndRecovers(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		receiver := newRecorder()
		f.client.Start(nodeTarget, rpc.Request{Method: methodBlock}, receiver)
		time.Sleep(time.Second)
		f.network.Partition(gatewayPeer.ID, nodePeer.ID)
		start := time.Now()
		require.ErrorIs(t, receiver.waitForResult(), rpc.ErrUnavailable)
		require.Less(t, time.Since(start), 15*time.Second)
		for range 30 {
			start = time.Now()
			require.ErrorIs(t, f.callEcho(), rpc.ErrUnavailable)
			require.Less(t, time.Since(start), time.Second)
			time.Sleep(time.Second)
		}
		require.Zero(t, f.getHandlerCount())
		f.network.Heal()
		time.Sleep(2 * time.Second)
		require.NoError(t, f.callEcho())
	})
}

func TestSilentPeerIsDetectedWhenEveryCallIsCancelled(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.callEcho())
		time.Sleep(1500 * time.Millisecond)
		f.network.Pause(nodePeer.ID)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err := f.client.Call(ctx, nodeTarget, rpc.Request{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(15 * time.Second)
		start := time.Now()
		require.ErrorIs(t, f.callEcho(), rpc.ErrUnavailable)
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestCallsResumeAfterRestartAndIdleClose(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.callEcho())
		f.network.Kill(nodePeer.ID)
		require.ErrorIs(t, f.callEcho(), rpc.ErrUnavailable)
		f.startNode()
		time.Sleep(time.Second)
		require.NoError(t, f.callEcho())
		time.Sleep(time.Hour)
		require.NoError(t, f.callEcho())
	})
}

func TestKeptConnectionStaysOpenWithoutCalls(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for range 10 {
			f.client.KeepConnected(nodeTarget, rpc.ClassStream)
			time.Sleep(4 * time.Minute)
			require.True(t, f.client.IsConnected(nodeTarget, rpc.ClassStream))
		}
		time.Sleep(time.Hour)
		require.False(t, f.client.IsConnected(nodeTarget, rpc.ClassStream))
	})
}

func TestCallLimitAndClose(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		receivers := make([]*recorder, 4096)
		for index := range receivers {
			receivers[index] = newRecorder()
			f.client.Start(nodeTarget, rpc.Request{Method: methodBlock}, receivers[index])
		}
		require.ErrorIs(t, f.callEcho(), rpc.ErrOverloaded)
		time.Sleep(time.Second)
		f.client.Close()
		for _, receiver := range receivers {
			require.ErrorIs(t, receiver.waitForResult(), rpc.ErrClosed)
		}
		require.ErrorIs(t, f.callEcho(), rpc.ErrClosed)
	})
}
