package simulation

import (
	"encoding/binary"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/wire"
)

const takedownDelay = 10 * time.Second

// isolateReader silently cuts off the reader and nodes from all other processes.
func (s script) isolateReader(nodes string) {
	side := append(strings.Split(nodes, ""), "g1")
	for _, inside := range side {
		s.hosts[inside].isControllerUnreachable.Store(true)
		for outside := range s.hosts {
			if outside != "g1" && !strings.Contains(nodes, outside) {
				s.network.Partition(inside, outside)
			}
		}
	}
}

func (s script) blockAndRevoke(ids ...blob.ID) control.PolicyListing {
	listing, err := s.controller.ChangePolicy(s.t.Context(), control.PolicyChange{Block: ids, RevokeTokens: []string{"initial"}})
	require.NoError(s.t, err)
	return listing
}

func (s script) reconnectControllers() {
	for _, h := range s.hosts {
		h.isControllerUnreachable.Store(false)
	}
}

func TestGatewayThatIsCutOffStopsServingWithinTheTakedownDelay(t *testing.T) {
	for name, nodes := range map[string]string{"alone": "", "with f shards": "A"} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.waitForStatus(getBlobPath(b), http.StatusOK)
				s.isolateReader(nodes)
				startTime := time.Now()
				require.False(t, s.blockAndRevoke(b.id).IsUnenforced)
				s.advanceTime(takedownDelay - time.Since(startTime))
				require.Equal(t, []int{http.StatusServiceUnavailable}, s.sampleStatuses("/v1/token", token, time.Second))
				require.Equal(t, []int{http.StatusServiceUnavailable}, s.sampleStatuses(getBlobPath(b), "", 30*time.Second))
				s.network.Heal()
				require.NotContains(t, s.sampleStatuses(getBlobPath(b), "", 5*time.Second), http.StatusOK)
				s.waitForStatus(getBlobPath(b), http.StatusUnavailableForLegalReasons)
				s.reconnectControllers()
			})
		})
	}
}

func TestBlockThatAnIsolatedGatewayCanMissIsReportedAsUnenforced(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.isolateReader("AB")
		listing := s.blockAndRevoke(b.id)
		require.True(t, listing.IsUnenforced)
		require.Equal(t, []string{"g1"}, listing.StaleGateways)

		s.reader.isControllerUnreachable.Store(false)
		s.waitForStatus(getBlobPath(b), http.StatusUnavailableForLegalReasons)
		require.False(t, s.blockAndRevoke(b.id).IsUnenforced, "every gateway has the policy")
		s.network.Heal()
		s.reconnectControllers()
	})
}

func TestLateConfirmationDelaysARequestInsteadOfRefusingIt(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.stopController()
		s.refuseMessages(func(m message) bool { return m.from == "g1" && m.method == wire.MethodExchangeCommittee })
		s.advanceTime(time.Minute)
		s.clearFilter()
		require.Equal(t, http.StatusOK, s.reader.getStatus("/v1/token", token))
	})
}

func TestShardsOfAnyPartitionRenewThePolicyWithoutAController(t *testing.T) {
	t.Parallel()
	config := worldConfig{params: blob.Params{ShardCount: 4, PartitionCount: 4, StripeSize: blob.MinStripeSize}, nodeCount: 12}
	runWorld(t, config, func(w *world) {
		s, current := newScript(w), w.getLatestCommittee()
		s.stopController()
		for shard := range current.Params.ShardCount {
			w.hosts[string(current.GetSlot(0, shard).Owner)].pause()
		}
		for range 600 {
			require.True(w.t, s.reader.process.Load().agent.HasPolicy())
			s.advanceTime(100 * time.Millisecond)
		}
		for _, n := range w.nodes {
			n.resume()
		}
	})
}

func TestLargePolicyArrivesOverASlowLinkWithoutAController(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.reader.stop()
		ids := make([]blob.ID, 20_000)
		for index := range ids {
			binary.BigEndian.PutUint32(ids[index][:], uint32(index))
		}
		s.blockAndRevoke(append(ids, b.id)...)
		s.stopController()
		s.network.SetDownlinkRate("g1", 100_000) // One copy takes 7 s.
		s.reader.start()
		require.Equal(t, []int{http.StatusServiceUnavailable, http.StatusUnavailableForLegalReasons}, s.sampleStatuses(getBlobPath(b), "", 30*time.Second))
		s.network.SetDownlinkRate("g1", 0)
	})
}
