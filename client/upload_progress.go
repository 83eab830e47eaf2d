package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// minStoreRate is the lowest rate, in bytes per second, at which a gateway is expected to store a
	// body that it has received. It sends nothing in that time.
	minStoreRate = 128 << 10
	// checksPerTimeout is how often an upload looks for progress within one StallTimeout.
	checksPerTimeout = 8
	// recoveryAnswerCount is the number of consecutive probes without a silent gateway that shows its recovery. One is too few:
	// some connections to a dead host fail without a timeout, which another gateway cannot tell from one that is shutting down.
	recoveryAnswerCount = 3
	// maxHeaderSize bounds the bytes that precede a body on its connection.
	maxHeaderSize = 64 << 10
	// uploadIDHeader lets a probe find an upload at any gateway.
	uploadIDHeader = "X-Upload-Id"
)

// uploadProgress resets the watchdog of one attempt of an upload while its body is read, while the peer acknowledges
// the bytes that wait in the socket, and while the gateway that stores the body answers probes.
type uploadProgress struct {
	client    *Client
	baseURL   string
	body      *uploadBody
	watchdog  *time.Timer
	startTime time.Time
	cancel    context.CancelFunc
	monitors  sync.WaitGroup
	uploadID  string

	mutex        sync.Mutex
	isSent       bool
	progressTime time.Time
	connection   net.Conn
	// ackedBytes counts the whole life of connection. Beyond maxAckedBytes they belong to other HTTP/2 streams.
	ackedBytes, maxAckedBytes int64
	// missingAnswerCount counts down from recoveryAnswerCount after the latest report of a silent gateway.
	missingAnswerCount int
	// isArrivalUnknown is set for a request without a body, until a probe has found it at a gateway.
	isArrivalUnknown bool
}

func (c *Client) startUploadProgress(ctx context.Context, baseURL string, body *uploadBody, watchdog *time.Timer) *uploadProgress {
	p := &uploadProgress{client: c, baseURL: baseURL, body: body, watchdog: watchdog, startTime: time.Now(), uploadID: rand.Text()}
	ctx, p.cancel = context.WithCancel(ctx)
	p.monitors.Go(func() {
		for wait.Sleep(ctx, c.config.StallTimeout/checksPerTimeout) {
			p.checkAcknowledgements()
			// Probes overlap, because a load balancer may send one to another gateway that is paused.
			p.monitors.Go(func() { p.probeGateway(ctx) })
		}
	})
	return p
}

func (p *uploadProgress) stopMonitoring() {
	p.cancel()
	p.monitors.Wait()
}

func (p *uploadProgress) setConnection(info httptrace.GotConnInfo) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connection = info.Conn
	if encrypted, isTLS := info.Conn.(*tls.Conn); isTLS {
		p.connection = encrypted.NetConn()
	}
	p.ackedBytes = getAckedBytes(p.connection)
	p.maxAckedBytes = p.ackedBytes + maxHeaderSize + 2*p.body.content.Size()
}

func (p *uploadProgress) recordSentBytes(sentBytes int64) {
	p.mutex.Lock()
	p.isSent = sentBytes == p.body.content.Size()
	p.recordProgressLocked()
	p.mutex.Unlock()
	p.body.onSent(sentBytes)
}

// recordVerification starts the probes for a request that has no body, and thus no bytes that show its arrival.
func (p *uploadProgress) recordVerification() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isSent, p.isArrivalUnknown = true, true
	p.recordProgressLocked()
}

func (p *uploadProgress) recordProgressLocked() {
	p.progressTime = time.Now()
	p.watchdog.Reset(p.client.config.StallTimeout)
	p.body.sendingTime.Store(int64(p.progressTime.Sub(p.startTime)))
}

func (p *uploadProgress) checkAcknowledgements() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := min(getAckedBytes(p.connection), p.maxAckedBytes); count > p.ackedBytes {
		p.ackedBytes = count
		p.recordProgressLocked()
	}
}

// probeGateway tells a gateway that is storing the body from one that is paused or cut off.
func (p *uploadProgress) probeGateway(ctx context.Context) {
	timeout := p.client.config.StallTimeout
	p.mutex.Lock()
	isSent, idleTime := p.isSent, time.Since(p.progressTime)
	p.mutex.Unlock()
	if !isSent || idleTime < timeout/checksPerTimeout/2 || idleTime > time.Duration(p.body.content.Size()/minStoreRate)*time.Second {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	probe := request{method: http.MethodGet, path: "/healthz", needsToken: true, probedUploadID: p.uploadID}
	response, err := p.client.openAttempt(ctx, p.baseURL, &probe)
	if err == nil {
		_ = response.Body.Close()
	}
	refusal, isRefusal := errors.AsType[*StatusError](err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case err == nil:
		p.missingAnswerCount, p.isArrivalUnknown = 0, false
	case isRefusal && refusal.Code == "gateway_silent":
		p.missingAnswerCount = recoveryAnswerCount
	case isRefusal || errors.Is(err, syscall.ECONNREFUSED):
		// Any other response, also a proxy's error, may concern another gateway. A gateway that is shutting down
		// refuses connections, but finishes its uploads. One that has exited resets them.
		p.missingAnswerCount = max(p.missingAnswerCount-1, 0)
	default:
		return
	}
	if p.missingAnswerCount == 0 && !p.isArrivalUnknown {
		p.watchdog.Reset(timeout)
	}
}
