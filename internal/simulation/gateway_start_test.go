package simulation

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// filterExchanges applies the world's filter to the committee exchanges between gateways.
func (g *gatewayHost) filterExchanges(handle rpc.Handler) rpc.Handler {
	return func(ctx context.Context, call *rpc.Call) error {
		m := message{from: call.Peer.ID, to: g.peer.ID, method: call.Method, header: call.Header}
		filter := g.world.filter.Load()
		isFiltered := call.Method == wire.MethodExchangeCommittee || call.Method == wire.MethodListRevocations
		if isFiltered && filter != nil && !filter.apply(m, filter.replaced) {
			return errUnreachable
		}
		return handle(ctx, call)
	}
}

// getStatus returns the status of a GET, which has the token secret unless that is empty. It is statusReset if a block arrives
// between the status and the body.
func (g *gatewayHost) getStatus(path, secret string) int {
	request := httptest.NewRequestWithContext(context.Background(), http.MethodGet, path, nil)
	if secret != "" {
		request.Header.Set("Authorization", "Bearer "+secret)
	}
	status, _ := g.serveRequest(request)
	return status
}

// sampleStatuses returns the distinct consecutive statuses of getStatus over duration.
func (s script) sampleStatuses(path, secret string, duration time.Duration) (statuses []int) {
	end := time.Now().Add(duration)
	for delay := time.Millisecond; time.Now().Before(end); delay = min(2*delay, time.Second) {
		statuses = append(statuses, s.reader.getStatus(path, secret))
		s.advanceTime(delay)
	}
	return slices.Compact(statuses)
}

func (s script) waitForStatus(path string, expected int) {
	s.waitUntil(30*time.Second, func() error {
		if status := s.reader.getStatus(path, ""); status != expected {
			return fmt.Errorf("GET %s returned %d, expected %d", path, status, expected)
		}
		return nil
	})
}

func getBlobPath(b *blobHistory) string { return "/v1/blobs/" + b.id.String() }

func TestStartingGatewayNeverUsesAnOutdatedPolicy(t *testing.T) {
	const unavailable, unauthorized = http.StatusServiceUnavailable, http.StatusUnauthorized
	for name, test := range map[string]struct {
		prepare           func(script)
		expectedWithToken []int
	}{
		"controller up":   {func(script) {}, []int{unavailable, unauthorized}},
		"controller down": {func(s script) { s.stopController() }, []int{unavailable, unauthorized}},
		"policy file empty": {func(s script) {
			s.stopController()
			require.NoError(s.t, durable.WriteFile(s.reader.disk.memory, membershipDirectory+"/policy", nil))
		}, []int{unavailable, unauthorized}},
		"no quorum": {func(s script) {
			s.stopController()
			s.refuseMessages(func(m message) bool { return m.from == "g1" && m.isTo("AB") })
		}, []int{unavailable}},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				blocked, public := s.storeBlob(0), s.storeBlob(0)
				s.reader.stop()
				listing, err := s.controller.ChangePolicy(t.Context(), control.PolicyChange{
					Block: []blob.ID{blocked.id}, RevokeTokens: []string{"initial"},
				})
				require.NoError(t, err)
				require.False(t, listing.LacksReplicas)
				test.prepare(s)
				disk := s.reader.disk.memory.CrashClone(vfs.CrashCloneCfg{})

				s.reader.start()
				require.Equal(
					t,
					test.expectedWithToken,
					s.sampleStatuses(getBlobPath(public)+"/certificate", token, 10*time.Second),
				)
				s.reader.stop()
				s.reader.disk = newDisk(disk)
				s.reader.start()
				require.Equal(
					t,
					[]int{unavailable, http.StatusUnavailableForLegalReasons},
					s.sampleStatuses(getBlobPath(blocked), "", 10*time.Second),
				)
				require.Equal(t, http.StatusOK, s.reader.getStatus(getBlobPath(public), ""))
			})
		})
	}
}

func TestGatewayWithoutAControllerLearnsARevocationFromTheNodes(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.reader.isControllerUnreachable.Store(true)
		_, err := s.controller.ChangePolicy(t.Context(), control.PolicyChange{RevokeTokens: []string{"initial"}})
		require.NoError(t, err)
		s.advanceTime(6 * time.Second)
		require.Equal(t, http.StatusUnauthorized, s.reader.getStatus(getBlobPath(b)+"/certificate", token))
	})
}

// replaceOwners moves every slot off A, B and C, and stops them. D keeps its slot.
func (s script) replaceOwners() {
	for _, move := range []string{"AE", "BF", "CG"} {
		s.moveSlots(move[:1], move[1:])
		s.waitForState(rune(move[0]), control.NodeStandby)
	}
	for _, name := range "ABC" {
		s.getNode(name).stop()
	}
}

func TestGatewayFollowsRotationsWithAFullDisk(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.reader.disk.writeError.Store(uintptr(syscall.ENOSPC))
		s.replaceOwners()
		require.Equal(t, s.getLatestCommittee().Epoch, s.reader.getEpoch())
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
	})
}

func TestGatewayFindsTheCommitteeWithoutAController(t *testing.T) {
	for _, name := range []string{"through former standby nodes", "through a seed"} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.reader.stop()
				s.replaceOwners()
				s.stopController()
				s.getNode('D').stop()
				if name == "through a seed" {
					s.reader.disk, s.reader.seedAddresses = newDisk(vfs.NewCrashableMem()), []string{"A", "F"}
				}
				s.reader.start()
				s.advanceTime(time.Second)
				require.Equal(t, http.StatusOK, s.reader.getStatus("/readyz", ""))
				require.Equal(t, http.StatusOK, s.reader.readBlob(b))
			})
		})
	}
}

func TestIsolatedGatewayIsNotReady(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		isCut := func(m message) bool { return m.from == "g1" && m.isTo("ABC") }
		s.reader.stop()
		s.refuseMessages(isCut)
		s.reader.start()
		require.Equal(t, []int{http.StatusServiceUnavailable}, s.sampleStatuses("/readyz", "", time.Minute))
		s.clearFilter()
		s.waitForStatus("/readyz", http.StatusOK)

		// Without a controller, the other gateway reports the shards as up.
		s.stopController()
		s.refuseMessages(isCut)
		require.Equal(
			t,
			[]int{http.StatusOK, http.StatusServiceUnavailable},
			s.sampleStatuses("/readyz", "", time.Minute),
		)
	})
}

func TestOutageOfTheWholeClusterLeavesGatewaysReady(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.waitForStatus("/readyz", http.StatusOK)
		for _, step := range []func(*nodeHost){
			(*nodeHost).pause, (*nodeHost).resume, (*nodeHost).stop, func(*nodeHost) { s.stopController() },
		} {
			for _, n := range s.nodes {
				step(n)
			}
			require.Equal(t, []int{http.StatusOK}, s.sampleStatuses("/readyz", "", time.Minute))
		}
	})
}

func TestGatewayThatHasReachedNoProcessIsNotReady(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.reader.stop()
		s.stopController()
		s.refuseMessages(func(m message) bool { return m.from == "g1" })
		s.reader.start()
		require.Equal(t, []int{http.StatusServiceUnavailable}, s.sampleStatuses("/readyz", "", time.Minute))
		s.clearFilter()
		s.waitForStatus("/readyz", http.StatusOK)
	})
}
