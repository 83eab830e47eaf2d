package download_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/membership"
)

// TestBurstThroughGatewayAndDownloader runs admission, fills and hedges together, at half load.
func TestBurstThroughGatewayAndDownloader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := download.NewSmallModel(t)
		view := &membership.View{Committee: m.Committee}
		view.RoutingState.FillAddresses = map[string]string{"g0": "g0", "g1": "g1"}
		var gateways []*gateway.Gateway
		for index, downloader := range m.Downloaders {
			g := gateway.New(gateway.Config{
				Downloader: downloader, GetCommittee: func() *committee.Committee { return m.Committee }, CacheBytes: 2 << 20,
				Fill: &fetch.PeerConfig{
					Endpoint: m.GetEndpoint(index), SelfID: fmt.Sprint("g", index),
					GetView: func() *membership.View { return view }, IsLinkLimited: downloader.IsLinkLimited,
				},
			})
			defer g.Close()
			m.ServeFills(index, g.HandleFill)
			gateways = append(gateways, g)
		}
		random := rand.New(rand.NewPCG(1, 0))
		order, readCount := random.Perm(len(m.Records)), 0
		var reads sync.WaitGroup
		offerLoad := func(load float64, duration time.Duration, mayRefuse bool) {
			for range int(load * m.ReadsPerSecond * duration.Seconds()) {
				path, g := "/v1/blobs/"+m.Records[order[readCount%len(order)]].ID.String(), gateways[random.IntN(2)]
				readCount++
				reads.Go(func() {
					response, startTime := &httptest.ResponseRecorder{}, time.Now()
					if g.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil)); response.Code != http.StatusOK {
						assert.True(t, mayRefuse && response.Code == http.StatusServiceUnavailable, "status %d", response.Code)
						assert.Less(t, time.Since(startTime), time.Second)
					}
				})
				time.Sleep(time.Duration(random.ExpFloat64() / load / m.ReadsPerSecond * 1e9))
			}
		}
		offerLoad(0.5, 2*time.Second, false)
		// Each burst takes the uplinks that many times 50 ms. Only the last exceeds what the deadline allows.
		for _, burstLoad := range []float64{6, 8, 20} {
			mayRefuse := burstLoad > 8
			offerLoad(burstLoad, 50*time.Millisecond, mayRefuse)
			offerLoad(0.5, 2*time.Second, mayRefuse)
		}
		offerLoad(0.5, time.Second, false)
		reads.Wait()
		time.Sleep(fetch.LingerDuration)
	})
}
