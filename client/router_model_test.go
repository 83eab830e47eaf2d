package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	modelReadRate                = 670
	modelWarmup, modelDuration   = 2 * time.Second, 20 * time.Second
	modelTimeout                 = 2 * time.Second
	modelFaultyShare             = 0.05
	modelLinkTime, modelBodyTime = 6 * time.Millisecond, 2 * time.Millisecond
	modelNodeTime, modelHitShare = 18 * time.Millisecond, 0.6
)

// modelResponse is the delays of one response: on the link before its headers, at the nodes, and before its body.
type modelResponse struct {
	link, nodes, body time.Duration
	isRefused         bool
}

// modelFault changes a response that is requested at the time elapsed, after the warm-up.
type modelFault func(m *fleetModel, response *modelResponse, elapsed time.Duration)

// fleetModel is an http.RoundTripper in virtual time, with the delays of the fleet in journal/benchmarks/fleet-breakdown.md.
// Only a blob's owner has hits.
type fleetModel struct {
	gatewayCount, faultyCount int
	fault                     modelFault
	// faultPeriod, unless 0, is the time after which the fault moves to other gateways.
	faultPeriod time.Duration

	mutex                       sync.Mutex
	random                      *rand.Rand
	busyTime                    time.Duration // until which the client has work queued
	startTime                   time.Time
	blobs                       map[string][]byte
	seeds                       []route.Seed
	owners                      map[string]int
	requestCount, divertedCount int
}

func (m *fleetModel) drawDelay(median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * math.Exp(sigma*m.random.NormFloat64()))
}

func (m *fleetModel) drawResponse(index int, path string) (response modelResponse, content []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	content, elapsed := m.blobs[path], time.Since(m.startTime)
	response = modelResponse{link: m.drawDelay(modelLinkTime, 0.7), body: m.drawDelay(modelBodyTime, 0.7)}
	if m.owners[path] != index || m.random.Float64() > modelHitShare {
		response.nodes = m.drawDelay(modelNodeTime, 0.5)
	}
	if content == nil {
		response.body = 0
	}
	if elapsed < 0 {
		return response, content
	}
	if content != nil {
		if m.requestCount++; m.owners[path] != index {
			m.divertedCount++
		}
	}
	if m.faultPeriod > 0 {
		index += int(elapsed/m.faultPeriod) * m.faultyCount
	}
	if index%m.gatewayCount < m.faultyCount {
		m.fault(m, &response, elapsed)
	}
	return response, content
}

func (m *fleetModel) RoundTrip(request *http.Request) (*http.Response, error) {
	index, _ := strconv.Atoi(strings.TrimPrefix(request.URL.Host, "g"))
	delays, content := m.drawResponse(index, request.URL.Path)
	ctx, recorder := request.Context(), httptest.NewRecorder()
	if content == nil {
		delays = modelResponse{link: delays.link}
	}
	if !wait.Sleep(ctx, delays.link+delays.nodes) {
		return nil, ctx.Err()
	}
	recorder.Header().Set(route.IDHeader, request.URL.Host)
	if delays.isRefused {
		http.Error(recorder, `{"code":"overloaded"}`, http.StatusServiceUnavailable)
	} else if content != nil {
		recorder.Header().Set("Server-Timing", fmt.Sprintf("nodes;dur=%d", delays.nodes.Milliseconds()))
		http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(content))
	}
	response, bodyTime := recorder.Result(), time.Now().Add(delays.body)
	response.Body = io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
		if !wait.SleepUntil(ctx, bodyTime) {
			return 0, ctx.Err()
		}
		count, err := recorder.Body.Read(buffer)
		if recorder.Body.Len() == 0 {
			err = io.EOF
		}
		return count, err
	}))
	return response, nil
}

// modelResult has the shares per read. A failed read takes modelTimeout.
type modelResult struct {
	p50, p99, p999              time.Duration
	requestShare, divertedShare float64
}

// newClient starts the warm-up, and returns a routing client of m.
func (m *fleetModel) newClient(t *testing.T) *Client {
	m.random, m.startTime = rand.New(rand.NewPCG(1, 2)), time.Now().Add(modelWarmup)
	m.blobs, m.owners = map[string][]byte{}, map[string]int{}
	var urls []string
	for index := range m.gatewayCount {
		urls, m.seeds = append(urls, fmt.Sprint("http://g", index)), append(m.seeds, route.NewSeed(fmt.Sprint("g", index)))
	}
	c, err := New(Config{URL: urls[0], FallbackURLs: urls[1:], Route: true, RetryBudget: -1, HTTPClient: &http.Client{Transport: m}})
	require.NoError(t, err)
	return c
}

func (m *fleetModel) addBlob(number int) ID {
	content := fmt.Append(nil, number)
	id := ID(blob.Sum(content))
	m.mutex.Lock()
	m.blobs[getBlobPath(id)], m.owners[getBlobPath(id)] = content, route.NewKey(id, 0).FindOwner(m.seeds)
	m.mutex.Unlock()
	return id
}

func (m *fleetModel) runReads(t *testing.T) (result modelResult) {
	synctest.Test(t, func(t *testing.T) {
		c := m.newClient(t)
		var reads sync.WaitGroup
		var latencies []time.Duration
		for number := 0; time.Since(m.startTime) < modelDuration; number++ {
			id := m.addBlob(number)
			reads.Go(func() {
				startTime, latency := time.Now(), modelTimeout
				ctx, cancel := context.WithTimeout(context.Background(), modelTimeout)
				defer cancel()
				for range 3 {
					if _, err := c.Get(ctx, id); err == nil {
						latency = time.Since(startTime)
						break
					}
				}
				m.mutex.Lock()
				defer m.mutex.Unlock()
				if startTime.After(m.startTime) {
					latencies = append(latencies, latency.Round(time.Millisecond))
				}
			})
			time.Sleep(time.Second / modelReadRate)
		}
		reads.Wait()
		time.Sleep(probeTimeout)
		slices.Sort(latencies)
		count := len(latencies)
		result = modelResult{
			latencies[count/2], latencies[count*99/100], latencies[count*999/1000],
			float64(m.requestCount) / float64(count), float64(m.divertedCount) / float64(count),
		}
	})
	return result
}

func congestGateway(m *fleetModel, response *modelResponse, _ time.Duration) {
	response.link, response.body = m.drawDelay(400*time.Millisecond, 1), m.drawDelay(300*time.Millisecond, 1)
}

var modelFaults = map[string]modelFault{
	"congested": congestGateway,
	"collapsed": func(m *fleetModel, response *modelResponse, _ time.Duration) {
		response.link, response.body = m.drawDelay(1200*time.Millisecond, 0.5), m.drawDelay(2*time.Second, 0.5)
	},
	"starved": func(m *fleetModel, response *modelResponse, _ time.Duration) {
		response.link, response.nodes = m.drawDelay(60*time.Millisecond, 1), 10*response.nodes
	},
	"lossy": func(m *fleetModel, response *modelResponse, _ time.Duration) {
		for _, delay := range []*time.Duration{&response.link, &response.body} {
			for timeout := 200 * time.Millisecond; m.random.Float64() < 0.25; timeout *= 2 {
				*delay += timeout
			}
		}
	},
	"throttled": func(_ *fleetModel, response *modelResponse, _ time.Duration) { response.body += 300 * time.Millisecond },
	"pausing": func(_ *fleetModel, response *modelResponse, elapsed time.Duration) {
		response.link += max(450*time.Millisecond-elapsed%(500*time.Millisecond), 0)
	},
	"refusing": func(m *fleetModel, response *modelResponse, _ time.Duration) {
		if response.isRefused = response.nodes > 0; response.isRefused {
			response.nodes = m.drawDelay(100*time.Millisecond, 1)
		}
	},
}

func TestFewSlowGatewaysDoNotSetTheTail(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 200,000 reads")
	}
	for _, gatewayCount := range []int{8, 120} {
		faultyCount := int(math.Ceil(modelFaultyShare * float64(gatewayCount)))
		steady := (&fleetModel{gatewayCount: gatewayCount}).runReads(t)
		t.Logf("%d gateways, no fault: %+v", gatewayCount, steady)
		require.Less(t, steady.divertedShare, 0.01)
		models := map[string]*fleetModel{"moving": {fault: congestGateway, faultPeriod: 5 * time.Second}}
		for name, fault := range modelFaults {
			models[name] = &fleetModel{fault: fault}
		}
		for name, m := range models {
			t.Run(fmt.Sprint(gatewayCount, "/", name), func(t *testing.T) {
				m.gatewayCount, m.faultyCount = gatewayCount, faultyCount
				result := m.runReads(t)
				t.Logf("%+v", result)
				require.Less(t, result.p99, steady.p99*3/2)
				require.Less(t, result.requestShare, 1.02)
				require.Less(t, result.divertedShare, 1.5*float64(faultyCount)/float64(gatewayCount))
			})
		}
	}
}

func TestDelayAtAllGatewaysDivertsFewReads(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 80,000 reads")
	}
	for name, fault := range map[string]modelFault{
		// Reads take 80% of the client's CPU time, a probe a quarter as much as a read, and it stops for 400 ms every 4 s.
		"busy client": func(m *fleetModel, response *modelResponse, elapsed time.Duration) {
			serviceTime := time.Second / modelReadRate * 8 / 10
			if response.body == 0 {
				serviceTime /= 4
			}
			m.busyTime = max(m.busyTime, elapsed, elapsed.Truncate(4*time.Second)+400*time.Millisecond) + serviceTime
			response.link += m.drawDelay(m.busyTime-elapsed, 0.5)
		},
		"nodes": func(_ *fleetModel, response *modelResponse, elapsed time.Duration) {
			if elapsed%(5*time.Second) < time.Second {
				response.nodes *= 15
			}
		},
		"client pauses": func(_ *fleetModel, response *modelResponse, elapsed time.Duration) {
			response.link += max(200*time.Millisecond-elapsed%(2*time.Second), 0)
		},
		"distant client": func(_ *fleetModel, response *modelResponse, _ time.Duration) {
			response.link, response.body = response.link+150*time.Millisecond, response.body+300*time.Millisecond
		},
	} {
		for _, gatewayCount := range []int{8, 120} {
			t.Run(fmt.Sprint(gatewayCount, "/", name), func(t *testing.T) {
				result := (&fleetModel{gatewayCount: gatewayCount, faultyCount: gatewayCount, fault: fault}).runReads(t)
				t.Logf("%+v", result)
				require.Less(t, result.requestShare, 1.05)
				require.Less(t, result.p99, modelTimeout)
				require.Less(t, result.divertedShare, cmp.Or(map[string]float64{"busy client": 0.2}[name], 0.1))
			})
		}
	}
}
