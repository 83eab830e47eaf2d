package download_test

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/workload"
	"github.com/vanterra/gimbal/internal/membership"
)

var (
	scenarioName          = flag.String("scenario.name", "", "scenario of the lab whose reads TestScenarioReplay sends")
	scenarioSeed          = flag.Uint64("scenario.seed", 1, "seed of the corpus and the requests")
	scenarioReplacedCount = flag.Int("scenario.replaced", 3, "nodes whose slots move in the test run, unless nodes stop")
	scenarioDownShare     = flag.Float64("scenario.down", 0, "share of the nodes that stop in the test run; with 0, one link is ten times slower")
)

const maxAttemptCount = 27

// TestScenarioReplay sends the reads of a scenario at a quarter of its size through two gateways, in virtual time and
// without the traffic of a handover. With -v, it measures a policy: see journal/design/large-launches.md.
func TestScenarioReplay(t *testing.T) {
	if *scenarioName == "" {
		t.Skip("-scenario.name is not set")
	}
	s, err := scenario.Load(*scenarioName, scenario.Options{Scale: 0.25, Duration: 20 * time.Second})
	require.NoError(t, err)
	load := workload.New(s, *scenarioSeed)
	synctest.Test(t, func(t *testing.T) {
		r := replay{t: t, model: download.NewScenarioModel(t, s.Cluster.Nodes, int(s.Cluster.LinkMbit)), paths: map[*workload.Blob]string{}}
		view := &membership.View{Committee: r.model.Committee}
		view.RoutingState.FillAddresses = map[string]string{"g0": "g0", "g1": "g1"}
		for index, downloader := range r.model.Downloaders {
			g := gateway.New(gateway.Config{
				Downloader: downloader, GetCommittee: func() *committee.Committee { return view.Committee }, CacheBytes: int64(s.Cluster.CacheMB * 1e6),
				Fill: &fetch.PeerConfig{
					Endpoint: r.model.GetEndpoint(index), SelfID: fmt.Sprint("g", index),
					GetView: func() *membership.View { return view }, IsLinkLimited: downloader.IsLinkLimited,
				},
			})
			defer g.Close()
			r.model.ServeFills(index, g.HandleFill)
			r.gateways = append(r.gateways, g)
		}
		for _, isTest := range []bool{false, true} {
			requests, err := load.BuildSchedule(isTest, workload.Share{Count: 1})
			require.NoError(t, err)
			r.sendRequests(requests, func() {
				if isTest && *scenarioDownShare == 0 {
					r.model.ReplaceNodes(*scenarioReplacedCount)
					r.model.SetLinkShare(0, 0.1)
				}
				for index := 0; isTest && index < int(*scenarioDownShare*float64(s.Cluster.Nodes)); index++ {
					r.model.SetLinkShare(index, 0)
				}
			})
		}
		time.Sleep(fetch.LingerDuration)
	})
}

type replay struct {
	t        *testing.T
	model    download.SmallModel
	gateways []*gateway.Gateway
	paths    map[*workload.Blob]string
}

// sendRequests calls injectFault after the warm-up, and logs the result.
func (r *replay) sendRequests(requests []workload.Request, injectFault func()) {
	var mutex sync.Mutex
	var reads sync.WaitGroup
	latencies, refusalCount, contentBytes := map[bool][]float64{}, 0, int64(0)
	startTime := time.Now().Add(max(-requests[0].At, 0))
	reads.Go(func() {
		time.Sleep(time.Until(startTime))
		r.model.CountSliverBytes()
		injectFault()
	})
	requests = slices.DeleteFunc(requests, func(request workload.Request) bool { return request.Kind == measure.Upload })
	for _, request := range requests {
		if r.paths[request.Blob] == "" {
			r.paths[request.Blob] = "/v1/blobs/" + r.model.StoreBlob(int(request.Blob.Size)).String()
		}
	}
	for _, request := range requests {
		wait.SleepUntil(r.t.Context(), startTime.Add(request.At))
		reads.Go(func() {
			seconds, count := r.sendRequest(request)
			mutex.Lock()
			defer mutex.Unlock()
			if isCrowd := request.Kind == measure.Crowd; request.At >= 0 {
				latencies[isCrowd], refusalCount, contentBytes = append(latencies[isCrowd], seconds), refusalCount+count, contentBytes+request.Length
			}
		})
	}
	reads.Wait()
	getP99 := func(values []float64) float64 {
		values = append(values, 0)
		slices.Sort(values)
		return 1000 * values[len(values)*99/100]
	}
	r.t.Logf("p99 %.0f, crowd's %.0f ms; %d refusals; %.3f sliver bytes per byte",
		getP99(latencies[false]), getP99(latencies[true]), refusalCount, float64(r.model.CountSliverBytes())/float64(contentBytes))
}

// sendRequest retries at once, as the lab does. seconds is infinite for a failure.
func (r *replay) sendRequest(request workload.Request) (seconds float64, refusalCount int) {
	for startTime := time.Now(); refusalCount < maxAttemptCount; refusalCount++ {
		response, httpRequest := &httptest.ResponseRecorder{}, httptest.NewRequest(http.MethodGet, r.paths[request.Blob], nil)
		if request.Kind == measure.Range {
			httpRequest.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", request.Offset, request.Offset+request.Length-1))
		}
		if r.gateways[int(request.Route)%len(r.gateways)].ServeHTTP(response, httpRequest); response.Code != http.StatusServiceUnavailable {
			assert.Contains(r.t, []int{http.StatusOK, http.StatusPartialContent}, response.Code)
			return time.Since(startTime).Seconds(), refusalCount
		}
	}
	return math.Inf(1), refusalCount
}
