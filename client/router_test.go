package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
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

const routedGatewayCount = 4

// gatewayFault changes the answers of one gateway of a routedCluster.
type gatewayFault struct {
	isDead, isPaused bool
	// readDelay precedes the response to a read, and bodyDelay each 64 KiB of it.
	readDelay, bodyDelay time.Duration
	probeDelay           time.Duration
	refusalCode          string
}

// routedCluster is an http.RoundTripper in virtual time. The gateway with the ID gN has the host hostN.
type routedCluster struct {
	*Client
	mutex    sync.Mutex
	blobs    map[string][]byte
	faults   [routedGatewayCount]gatewayFault
	requests []string // the index of the gateway and the Range of each read
}

func runWithRoutedCluster(t *testing.T, isRouted bool, run func(*routedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &routedCluster{blobs: map[string][]byte{}}
		var err error
		c.Client, err = New(Config{
			URL: "http://host0", FallbackURLs: []string{"http://host1", "http://host2", "http://host3"},
			Route: isRouted, RetryBudget: -1, HTTPClient: &http.Client{Transport: c},
		})
		require.NoError(t, err)
		run(c)
		time.Sleep(probeTimeout)
	})
}

func (c *routedCluster) getFault(index int) gatewayFault {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.faults[index]
}

func (c *routedCluster) setFault(index int, fault gatewayFault) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faults[index] = fault
}

// waitAtGateway waits for delay and for the end of a pause.
func (c *routedCluster) waitAtGateway(ctx context.Context, index int, delay time.Duration) error {
	for wait.Sleep(ctx, delay) && c.getFault(index).isPaused {
		delay = 10 * time.Millisecond
	}
	return context.Cause(ctx)
}

func (c *routedCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	index, _ := strconv.Atoi(strings.TrimPrefix(request.URL.Host, "host"))
	ctx, fault, recorder := request.Context(), c.getFault(index), httptest.NewRecorder()
	c.mutex.Lock()
	content, isRead := c.blobs[request.URL.Path]
	if isRead {
		c.requests = append(c.requests, strings.TrimSpace(fmt.Sprint(index, " ", request.Header.Get("Range"))))
	} else {
		fault.readDelay = fault.probeDelay
	}
	c.mutex.Unlock()
	if fault.isDead {
		return refuseConnection(request)
	} else if err := c.waitAtGateway(ctx, index, time.Millisecond+fault.readDelay); err != nil {
		return nil, err
	}
	switch recorder.Header().Set(route.IDHeader, fmt.Sprint("g", index)); {
	case isRead && fault.refusalCode != "":
		http.Error(recorder, `{"code":"`+fault.refusalCode+`"}`, http.StatusServiceUnavailable)
	case isRead:
		http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(content))
	}
	response := recorder.Result()
	response.Body = io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
		if err := c.waitAtGateway(ctx, index, c.getFault(index).bodyDelay); err != nil {
			return 0, err
		}
		count, err := recorder.Body.Read(buffer[:min(len(buffer), 64<<10)])
		if recorder.Body.Len() == 0 {
			err = io.EOF
		}
		return count, err
	}))
	return response, nil
}

// addBlob returns a new blob, and the gateways in the order in which an edge would ask them for its first chunk.
func (c *routedCluster) addBlob(size int) (id ID, ranks []int) {
	content := bytes.Repeat(fmt.Appendf(nil, "%7d", len(c.blobs)), size/7+1)[:size]
	id = ID(blob.Sum(content))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blobs[getBlobPath(id)] = content
	return id, rankGateways(id, 0)
}

func rankGateways(id ID, chunkIndex int) []int {
	seeds := []route.Seed{route.NewSeed("g0"), route.NewSeed("g1"), route.NewSeed("g2"), route.NewSeed("g3")}
	return route.NewKey(id, chunkIndex).RankSeeds(seeds)
}

func (c *routedCluster) takeRequests() (requests []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requests, c.requests = c.requests, nil
	return requests
}

// readBlob returns the gateways that a verified read has asked, and its duration.
func (c *routedCluster) readBlob(t *testing.T, id ID) (indexes []int, duration time.Duration) {
	startTime := time.Now()
	_, err := c.Get(context.Background(), id)
	require.NoError(t, err)
	return c.takeIndexes(), time.Since(startTime)
}

func (c *routedCluster) takeIndexes() (indexes []int) {
	for _, request := range c.takeRequests() {
		indexes = append(indexes, int(request[0]-'0'))
	}
	return indexes
}

// warmUp gives the client its means.
func (c *routedCluster) warmUp(t *testing.T) {
	for range 20 {
		id, ranks := c.addBlob(1000)
		indexes, _ := c.readBlob(t, id)
		require.Equal(t, ranks[:1], indexes)
	}
}

func TestRoutedReadAsksTheOwnerOfEachChunk(t *testing.T) {
	runWithRoutedCluster(t, true, func(c *routedCluster) {
		for size, chunkCount := range map[int]int{1: 1, route.ChunkSize: 1, 2*route.ChunkSize + 1: 3} {
			id, ranks := c.addBlob(size)
			_, err := c.Get(context.Background(), id)
			require.NoError(t, err)
			var expected []string
			for index := range chunkCount {
				expected = append(expected, fmt.Sprintf("%d bytes=%d-", rankGateways(id, index)[0], index*route.ChunkSize))
				if index == 0 || index < chunkCount-1 {
					expected[index] += strconv.Itoa((index+1)*route.ChunkSize - 1)
				}
			}
			require.Equal(t, expected, c.takeRequests())
			url, err := c.GetURL(context.Background(), id)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("http://host%d/v1/blobs/%s", ranks[0], id), url)
		}
		empty, _ := c.addBlob(0)
		c.readBlob(t, empty)
	})
}

func TestRoutedReadsSkipAFaultyOwnerUntilItRecovers(t *testing.T) {
	for name, fault := range map[string]gatewayFault{
		"dead": {isDead: true}, "paused": {isPaused: true}, "unavailable": {refusalCode: "unavailable"},
		"slow response": {readDelay: time.Second}, "slow body": {bodyDelay: 50 * time.Millisecond},
	} {
		runWithRoutedCluster(t, true, func(c *routedCluster) {
			c.warmUp(t)
			id, ranks := c.addBlob(200_000)
			c.setFault(ranks[0], fault)
			var ownerCount int
			for range 1000 {
				indexes, duration := c.readBlob(t, id)
				require.Less(t, duration, 300*time.Millisecond, name)
				if indexes[0] == ranks[0] {
					ownerCount++
				} else {
					require.Equal(t, ranks[1:2], indexes, name)
				}
				time.Sleep(5 * time.Millisecond)
			}
			require.Less(t, ownerCount, 15, name)
			c.setFault(ranks[0], gatewayFault{})
			for range 10 {
				time.Sleep(time.Second)
				c.readBlob(t, id)
			}
			indexes, _ := c.readBlob(t, id)
			require.Equal(t, ranks[:1], indexes, name)
		})
	}
}

func TestSlowNodesCauseHedgesOnlyWithinTheBudget(t *testing.T) {
	runWithRoutedCluster(t, true, func(c *routedCluster) {
		c.warmUp(t)
		for index := range routedGatewayCount {
			c.setFault(index, gatewayFault{readDelay: 700 * time.Millisecond})
		}
		var requestCount int
		for range 200 {
			id, _ := c.addBlob(1000)
			indexes, _ := c.readBlob(t, id)
			requestCount += len(indexes)
		}
		require.LessOrEqual(t, requestCount, 200+10+200/20)
	})
}

func TestOutageOrOverloadIsNotRepeatedAtEveryGateway(t *testing.T) {
	for code, expectedCount := range map[string]int{"overloaded": 1, "unavailable": 2} {
		runWithRoutedCluster(t, true, func(c *routedCluster) {
			for index := range routedGatewayCount {
				c.setFault(index, gatewayFault{refusalCode: code})
			}
			id, ranks := c.addBlob(1000)
			_, err := c.Get(context.Background(), id)
			require.ErrorIs(t, err, ErrUnavailable)
			require.Equal(t, ranks[:expectedCount], c.takeIndexes())
		})
	}
}

func TestDownloadLeavesAnOwnerThatPausesOrSlowsDown(t *testing.T) {
	for _, fault := range []gatewayFault{{isPaused: true}, {bodyDelay: 25 * time.Millisecond}} {
		runWithRoutedCluster(t, true, func(c *routedCluster) {
			id, ranks := c.addBlob(route.ChunkSize)
			startTime := time.Now()
			_, err := c.Get(context.Background(), id, WithProgress(func(transferredBytes, _ int64) {
				if transferredBytes >= 1<<20 {
					c.setFault(ranks[0], fault)
				}
			}))
			require.NoError(t, err)
			require.Equal(t, ranks[:2], c.takeIndexes())
			require.Less(t, time.Since(startTime), time.Second)
		})
	}
}

func TestHotBlobSpreadsByBoundedLoad(t *testing.T) {
	runWithRoutedCluster(t, true, func(c *routedCluster) {
		id, ranks := c.addBlob(1000)
		var counts [routedGatewayCount]int
		for range 200 {
			reader, err := c.OpenRange(context.Background(), id, 0, ToEnd)
			require.NoError(t, err)
			defer reader.Close()
			counts[c.takeIndexes()[0]]++
		}
		require.Equal(t, 200, counts[ranks[0]]+counts[ranks[1]])
		require.InDelta(t, 108, counts[ranks[0]], 2)
	})
}

func TestFirstRoutedReadDoesNotWaitForAPausedGateway(t *testing.T) {
	runWithRoutedCluster(t, true, func(c *routedCluster) {
		id, ranks := c.addBlob(1000)
		c.setFault(ranks[0], gatewayFault{isPaused: true})
		indexes, duration := c.readBlob(t, id)
		require.Equal(t, ranks[1:2], indexes)
		require.Less(t, duration, 300*time.Millisecond)
	})
}

func TestUnroutedReadLeavesOnlyASilentGateway(t *testing.T) {
	runWithRoutedCluster(t, false, func(c *routedCluster) {
		id, _ := c.addBlob(1000)
		c.setFault(0, gatewayFault{readDelay: 10 * time.Second})
		indexes, _ := c.readBlob(t, id)
		require.Equal(t, []int{0}, indexes)
		c.setFault(0, gatewayFault{isPaused: true})
		indexes, duration := c.readBlob(t, id)
		require.Equal(t, []int{0, 1}, indexes)
		require.Less(t, duration, time.Second)
		indexes, _ = c.readBlob(t, id)
		require.Equal(t, []int{1}, indexes)
	})
}
