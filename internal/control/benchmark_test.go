package control

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// countingListener counts the bytes that its connections send.
type countingListener struct {
	net.Listener
	sentBytes *atomic.Int64
}

type countingConnection struct {
	net.Conn
	sentBytes *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return countingConnection{connection, l.sentBytes}, err
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startAgent(b *testing.B, client *Client, peer identity.Peer) {
	agent, err := membership.NewAgent(membership.Config{FS: vfs.NewMem(), Directory: "/m", ClusterKey: testPublicKey, Controller: client, Self: peer})
	require.NoError(b, err)
	var getReport func() membership.NodeReport
	if peer.Role == identity.RoleNode {
		node := &testProcess{peer: peer}
		var view *membership.View
		var report membership.NodeReport
		getReport = func() membership.NodeReport {
			if latest := agent.GetView(); latest != view {
				view, report = latest, node.buildReport(latest)
			}
			return report
		}
	}
	b.Cleanup(startGoroutine(b, func(ctx context.Context) error { return agent.Run(ctx, getReport) }))
}

// BenchmarkLargeCluster runs a controller, 1,000 node agents and 200 gateway agents in one
// process, over loopback TLS. The CPU time is that of all of them together.
func BenchmarkLargeCluster(b *testing.B) {
	const nodeCount, gatewayCount, idleDuration = 1000, 200, 4 * membership.PollDuration
	genesis := newTestGenesis(nodeCount*9/10, nodeCount/10)
	genesis.Params = blob.Params{ShardCount: 64, PartitionCount: 256, StripeSize: 256 << 10}
	controller, err := New(Config{StateStore: &controltest.MemoryStore{}, ClusterKey: testClusterKey, Genesis: genesis})
	require.NoError(b, err)
	b.Cleanup(startGoroutine(b, controller.Run))
	authority, err := identity.NewAuthority()
	require.NoError(b, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	f := &apiFixture{t: b, authority: authority, addresses: []string{listener.Addr().String()}}
	var sentBytes atomic.Int64
	server := &http.Server{Handler: controller.NewHandler()}
	b.Cleanup(func() { server.Close() })
	tlsListener := tls.NewListener(countingListener{listener, &sentBytes}, f.issueIdentity(identity.RoleController, "c0").GetServerTLSConfig())
	go func() { _ = server.Serve(tlsListener) }()
	for index := range nodeCount + gatewayCount {
		peer := identity.Peer{Role: identity.RoleNode, ID: fmt.Sprint("n", index)}
		if index >= nodeCount {
			peer.Role = identity.RoleGateway
		}
		startAgent(b, f.newClient(peer.Role, peer.ID), peer)
	}
	waitForHandover := func(epoch uint64) {
		require.Eventually(b, func() bool {
			status, err := controller.GetStatus(b.Context())
			return err == nil && status.IsRotationFinished(epoch)
		}, time.Minute, 50*time.Millisecond)
	}
	waitForHandover(1)
	time.Sleep(2 * membership.PollDuration)

	b.Run("idle", func(b *testing.B) {
		startBytes, startTime := sentBytes.Load(), getProcessCPUTime(b)
		for b.Loop() {
			time.Sleep(idleDuration)
		}
		b.ReportMetric(100*float64(getProcessCPUTime(b)-startTime)/float64(b.Elapsed()), "%core")
		b.ReportMetric(float64(sentBytes.Load()-startBytes)/b.Elapsed().Seconds()/(nodeCount+gatewayCount), "B/s/agent")
	})
	for _, mode := range []planner.Mode{planner.ModeReplace, planner.ModeReshuffle} {
		b.Run(string(mode), func(b *testing.B) {
			startBytes := sentBytes.Load()
			for b.Loop() {
				result, err := controller.Rotate(b.Context(), RotateRequest{Mode: mode})
				require.NoError(b, err)
				waitForHandover(result.Epoch)
			}
			b.ReportMetric(float64(sentBytes.Load()-startBytes)/float64(b.N)/(nodeCount+gatewayCount), "B/agent")
		})
	}
	b.Run("status", func(b *testing.B) {
		admin := f.newClient(identity.RoleAdmin, "admin")
		for b.Loop() {
			require.NoError(b, requestStatus(b.Context(), admin))
		}
	})
	b.Run("start-with-status-clients", func(b *testing.B) { benchmarkStartWithStatusClients(b, f, controller) })
}

// requestStatus does not decode the reply, since the client's CPU time is not the controller's.
func requestStatus(ctx context.Context, admin *Client) error {
	_, err := admin.postBody(ctx, "https://"+admin.addresses[0]+statusEndpoint.path, jsonFormat.contentType, []byte("{}"))
	return err
}

// benchmarkStartWithStatusClients times the start of a rotation while, as in a lab of 254 machines, each
// machine asks for the status every second.
func benchmarkStartWithStatusClients(b *testing.B, f *apiFixture, controller *Controller) {
	for range 254 {
		admin := f.newClient(identity.RoleAdmin, "admin")
		b.Cleanup(startGoroutine(b, func(ctx context.Context) error {
			for ctx.Err() == nil {
				_ = requestStatus(ctx, admin) // Only its load matters.
				wait.Sleep(ctx, time.Second)
			}
			return nil
		}))
	}
	time.Sleep(3 * time.Second) // The clients connect first.
	for b.Loop() {
		_, err := controller.Rotate(b.Context(), RotateRequest{})
		require.NoError(b, err)
	}
}
