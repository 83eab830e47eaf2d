package chaos

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
)

const (
	requestTimeout = 30 * time.Second
	probePeriod    = 25 * time.Millisecond
	// minStallDuration is the shortest gap between two answered probes that counts as a stall.
	minStallDuration = 75 * time.Millisecond
)

// interval is a time in which a gateway was stalled, or a fault was in place. A phase has no Process.
type interval struct {
	Name    string    `json:"name"`
	Process string    `json:"process"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
}

func (i interval) getOverlap(o *history.Operation) time.Duration {
	return max(0, min(i.End.Sub(i.Start), i.End.Sub(o.Start), o.End.Sub(i.Start), o.End.Sub(o.Start)))
}

func getGatewayID(gateway int) string { return fmt.Sprintf("g%d", gateway) }

// recordedGateway is a gateway or an edge as its clients know it.
type recordedGateway struct {
	id, url string
	// format is the latest that the gateway has reported.
	format atomic.Int64
	// service is held for reading by each request, so that locking it drains the gateway like a load balancer.
	service sync.RWMutex
}

// recorder sends requests to the gateways and records them.
type recorder struct {
	gateways []*recordedGateway
	// tokens is by owner.
	tokens     map[string]string
	owners     []string
	clusterKey ed25519.PublicKey
	transport  *http.Transport
	// environment belongs to the goroutine that injects the faults.
	environment history.Environment

	mutex       sync.Mutex
	credentials map[string]credential
	operations  []*history.Operation
	stalls      []interval
	err         error
}

func newRecorder(remote Remote) *recorder {
	// A machine that loses power closes no connection. Without keepalives, that would look like a hang.
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 5}
	dialer := &net.Dialer{KeepAliveConfig: keepAlive}
	r := &recorder{
		tokens: map[string]string{}, credentials: map[string]credential{}, clusterKey: remote.ClusterKey,
		transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 4 * readerCount},
	}
	for index, url := range remote.GatewayURLs {
		r.gateways = append(r.gateways, &recordedGateway{id: getGatewayID(index), url: url})
	}
	for index, url := range remote.EdgeURLs {
		r.gateways = append(r.gateways, &recordedGateway{id: fmt.Sprintf("e%d", index), url: url})
	}
	for index, token := range remote.Tokens {
		r.owners = append(r.owners, getOwnerName(index))
		r.tokens[getOwnerName(index)] = token
	}
	return r
}

func getOwnerName(tokenIndex int) string { return fmt.Sprintf("owner%d", tokenIndex) }

// getFormat returns 2 once every gateway has reported it, and otherwise 1.
func (r *recorder) getFormat() int {
	if slices.ContainsFunc(r.gateways, func(g *recordedGateway) bool { return g.format.Load() < 2 }) {
		return 1
	}
	return 2
}

func (r *recorder) recordError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = errors.Join(r.err, err)
}

// recordStalls probes a gateway, in a way that involves no node, until ctx ends. A gap between
// two answers means that the gateway or this process was paused, starved or down.
func (r *recorder) recordStalls(ctx context.Context, gateway int) {
	for answerTime, isRunning := time.Now(), true; isRunning; {
		isRunning = wait.Sleep(ctx, probePeriod)
		if isRunning && r.probeGateway(ctx, gateway) != nil {
			continue
		}
		stall := interval{Name: "stall", Process: r.gateways[gateway].id, Start: answerTime.Add(probePeriod), End: time.Now()}
		if stall.End.Sub(answerTime) > minStallDuration {
			r.mutex.Lock()
			r.stalls = append(r.stalls, stall)
			r.mutex.Unlock()
		}
		answerTime = stall.End
	}
}

// probeGateway returns an error unless the gateway answers. Until that reports format 3, it asks for the format.
func (r *recorder) probeGateway(ctx context.Context, gateway int) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	g, path := r.gateways[gateway], "/v1/format"
	if g.format.Load() >= 3 {
		path = "/healthz"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+path, nil)
	if err != nil {
		return err
	}
	body, _, err := r.fetchResponse(request, &history.Operation{})
	var answer struct{ Format int64 }
	if json.Unmarshal(body, &answer) == nil && answer.Format >= 2 {
		g.format.Store(answer.Format)
	}
	return err
}

// sendRequest completes and records o. expected is the correct body of a read. The request goes to the
// next gateway if its own is drained.
func (r *recorder) sendRequest(ctx context.Context, o history.Operation, content, expected []byte) *history.Operation {
	if o.BlobSize = int64(len(content)); o.BlobID == "" {
		o.BlobID = blob.ID(blob.Sum(content)).String()
	}
	for !r.gateways[o.Gateway].service.TryRLock() {
		o.Gateway = (o.Gateway + 1) % len(r.gateways)
	}
	defer r.gateways[o.Gateway].service.RUnlock()
	if r.getFormat() == 2 {
		o.Format, o.HasFormat3 = 2, r.gateways[o.Gateway].format.Load() >= 3
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var body []byte
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	token, err := r.getToken(&o)
	if err != nil {
		r.recordError(err)
	}
	request, err := o.NewRequest(ctx, r.gateways[o.Gateway].url, token, content)
	o.Start = time.Now()
	if err == nil {
		body, o.LongestWait, err = r.fetchResponse(request, &o)
	}
	o.End = time.Now()
	if err != nil {
		o.Error, o.IsTimeout, o.IsUnsent = err.Error(), errors.Is(err, context.DeadlineExceeded), !isConnected.Load()
	}
	if o.RecordBody(body, expected, r.clusterKey); o.Certificate != nil {
		o.Certificate.Encoded = nil // A long run would keep gigabytes.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, &o)
	return &o
}

// markFormat1 records that format 2 is not active yet, so that every request that has ended ran in format 1.
func (r *recorder) markFormat1() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, o := range r.operations {
		o.Format = 1
	}
}

// countRefusals counts, by kind and cause, the requests since startTime that have ended without a definite answer.
func (r *recorder) countRefusals(startTime time.Time) map[string]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts := map[string]int{}
	for _, o := range r.operations {
		if o.Start.After(startTime) && o.IsUnknown() {
			counts[fmt.Sprintf("%s %d %s", o.Kind, o.Status, o.Code)]++
		}
	}
	return counts
}

// timedBuffer measures the longest time between two writes.
type timedBuffer struct {
	content     []byte
	writeTime   time.Time
	longestWait time.Duration
}

func (b *timedBuffer) Write(data []byte) (int, error) {
	b.content, b.longestWait, b.writeTime = append(b.content, data...), max(b.longestWait, time.Since(b.writeTime)), time.Now()
	return len(data), nil
}

// fetchResponse sets the status and headers in o, and returns as much of the body as arrived.
func (r *recorder) fetchResponse(request *http.Request, o *history.Operation) (body []byte, longestWait time.Duration, err error) {
	buffer := &timedBuffer{writeTime: time.Now()}
	response, err := r.transport.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		o.RecordHeader(response.StatusCode, response.Header)
		_, err = io.Copy(buffer, io.LimitReader(response.Body, maxBlobSize+1))
	}
	return buffer.content, max(buffer.longestWait, time.Since(buffer.writeTime)), err
}
