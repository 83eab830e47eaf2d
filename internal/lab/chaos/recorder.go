package chaos

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wait"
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

// recorder sends requests to the gateways and records them.
type recorder struct {
	gatewayURLs []string
	token       string
	clusterKey  ed25519.PublicKey
	transport   *http.Transport

	mutex      sync.Mutex
	operations []*history.Operation
	stalls     []interval
	err        error
}

func newRecorder(gatewayURLs []string, token string, clusterKey ed25519.PublicKey) *recorder {
	// A machine that loses power closes no connection. Without keepalives, that would look like a hang.
	dialer := &net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 5}}
	transport := &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 4 * readerCount}
	return &recorder{gatewayURLs: gatewayURLs, token: token, clusterKey: clusterKey, transport: transport}
}

func (r *recorder) recordError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = errors.Join(r.err, err)
}

// recordStalls probes a gateway's /healthz, which involves no node, until ctx ends. A gap between
// two answers means that the gateway or this process was paused, starved or down.
func (r *recorder) recordStalls(ctx context.Context, gateway int) {
	for answerTime, isRunning := time.Now(), true; isRunning; {
		isRunning = wait.Sleep(ctx, probePeriod)
		if isRunning && r.probeGateway(ctx, gateway) != nil {
			continue
		}
		stall := interval{Name: "stall", Process: getGatewayID(gateway), Start: answerTime.Add(probePeriod), End: time.Now()}
		if stall.End.Sub(answerTime) > minStallDuration {
			r.mutex.Lock()
			r.stalls = append(r.stalls, stall)
			r.mutex.Unlock()
		}
		answerTime = stall.End
	}
}

func (r *recorder) probeGateway(ctx context.Context, gateway int) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.gatewayURLs[gateway]+"/healthz", nil)
	if err != nil {
		return err
	}
	_, _, err = r.fetchResponse(request, &history.Operation{})
	return err
}

// sendRequest completes and records o. expected is the correct body of a read.
func (r *recorder) sendRequest(ctx context.Context, o history.Operation, content, expected []byte) *history.Operation {
	o.BlobID, o.BlobSize = blob.ID(blob.Sum(content)).String(), int64(len(content))
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var body []byte
	request, err := r.newRequest(ctx, &o, content)
	o.Start = time.Now()
	if err == nil {
		body, o.LongestWait, err = r.fetchResponse(request, &o)
	}
	o.End = time.Now()
	if err != nil {
		o.Error, o.IsTimeout = err.Error(), errors.Is(err, context.DeadlineExceeded)
	}
	switch {
	case o.Status/100 != 2:
		var cause struct{ Code, Message string }
		_ = json.Unmarshal(body, &cause) // The fields stay empty without a body.
		o.Code, o.Message = cause.Code, cause.Message
	case o.Kind == history.Get:
		o.Body = &history.Body{
			Length: len(body), ExpectedLength: len(expected), Hash: fmt.Sprintf("%x", sha256.Sum256(body)),
			ExpectedHash: fmt.Sprintf("%x", sha256.Sum256(expected[:min(len(body), len(expected))])),
		}
	case o.Kind != history.Delete && o.HasSucceeded():
		o.Certificate = r.verifyCertificate(body)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, &o)
	return &o
}

func (r *recorder) newRequest(ctx context.Context, o *history.Operation, content []byte) (*http.Request, error) {
	method, path, body := http.MethodGet, "/"+o.BlobID, io.Reader(nil)
	switch o.Kind {
	case history.Put:
		method, path, body = http.MethodPut, "", bytes.NewReader(content)
	case history.Extend:
		method, path = http.MethodPost, path+"/extend"
	case history.Delete:
		method = http.MethodDelete
	}
	if o.TTL > 0 {
		path += "?ttl=" + o.TTL.String()
	}
	request, err := http.NewRequestWithContext(ctx, method, r.gatewayURLs[o.Gateway]+"/v1/blobs"+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	if o.Range != "" {
		request.Header.Set("Range", o.Range)
	}
	return request, nil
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
		o.Status, o.RetryAfter = response.StatusCode, response.Header.Get("Retry-After")
		_, err = io.Copy(buffer, io.LimitReader(response.Body, maxBlobSize+1))
	}
	return buffer.content, max(buffer.longestWait, time.Since(buffer.writeTime)), err
}

func (r *recorder) verifyCertificate(body []byte) *history.Certificate {
	var claimed client.Certificate
	if err := json.Unmarshal(body, &claimed); err != nil {
		return &history.Certificate{Error: err.Error()}
	}
	verified, err := client.VerifyCertificate(claimed.Encoded, r.clusterKey)
	if err != nil {
		return &history.Certificate{Error: err.Error()}
	}
	return &history.Certificate{BlobID: verified.ID.String(), Size: verified.Size, Epoch: verified.Epoch, ExpiresAt: verified.ExpiresAt}
}
