package client

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
)

const (
	// sampleSize is the length of a body that gives one sample of its gateway's speed.
	sampleSize = 256 << 10
	// maxBufferedSize is the longest response that a gateway holds in full before it sends any of it.
	maxBufferedSize = 10 << 20
	// streamSuspension is how long a gateway is avoided after a stream has left it.
	streamSuspension = 5 * time.Second
	// lateSubstituteDelay is the least wait before a body moves to a gateway that answers probes late.
	lateSubstituteDelay = time.Second
	// backoffResetSize is the progress between two departures from a gateway that resets request.silenceBackoff.
	backoffResetSize = 1 << 20
	// maxSilenceBackoff only prevents an overflow: 25 ms become 14 minutes.
	maxSilenceBackoff = 15
)

// errGatewayLeft ends a body whose remainder should be requested at once from another gateway.
var errGatewayLeft error = networkError{errors.New("the gateway is silent or slow")}

// routedBody is the body of the call that has won a hedgedRead. It measures the gateway, and leaves a silent or slow one.
type routedBody struct {
	body io.ReadCloser
	read *hedgedRead
	call *call
	// waitTime is the time in which receivedSize bytes were awaited since the last sample.
	waitTime     time.Duration
	receivedSize int
	isStreamed   bool
	hasSample    bool
	isClosed     bool

	// mutex guards the fields below, and the silenceCheck of call.
	mutex              sync.Mutex
	timer              *time.Timer
	waitStartTime      time.Time
	isWaiting, hasLeft bool
}

func newRoutedBody(read *hedgedRead, winner *call) *routedBody {
	length := winner.response.ContentLength
	return &routedBody{
		body: winner.response.Body, read: read, call: winner,
		waitTime:   winner.getLinkTime(),
		isStreamed: length < 0 || length > maxBufferedSize || winner.request.isStreamed && length > sampleSize,
	}
}

// getServerTime returns the sum of the durations in Server-Timing. They depend on the nodes and on the cache, whereas the
// rest of a response's time depends on the gateway's link and cores.
func getServerTime(header http.Header) (total time.Duration) {
	for metric := range strings.SplitSeq(header.Get("Server-Timing"), ",") {
		_, text, _ := strings.Cut(metric, ";dur=")
		if milliseconds, err := strconv.ParseFloat(text, 64); err == nil && milliseconds > 0 {
			total += time.Duration(min(milliseconds, 1e6) * float64(time.Millisecond))
		}
	}
	return total
}

func (b *routedBody) Read(buffer []byte) (int, error) {
	if b.setWaiting(true) {
		b.setWaiting(false)
		return 0, errGatewayLeft
	}
	startTime := time.Now()
	count, err := b.body.Read(buffer)
	hasLeft := b.setWaiting(false)
	if count > 0 {
		b.call.activityCount.Add(1)
	}
	b.waitTime, b.receivedSize = b.waitTime+time.Since(startTime), b.receivedSize+count
	switch {
	case hasLeft && err != nil && err != io.EOF:
		err = errGatewayLeft
	case b.call.isRouted && (b.receivedSize >= sampleSize || err == io.EOF && !b.hasSample):
		b.addSample()
	}
	return count, err
}

func (b *routedBody) addSample() {
	mean := &b.call.bufferedTime
	if b.isStreamed {
		mean = &b.call.streamedTime
	}
	isSuspended := b.call.addSample(mean, b.waitTime*sampleSize/time.Duration(max(b.receivedSize, sampleSize)))
	b.waitTime, b.receivedSize, b.hasSample = 0, 0, true
	if isSuspended && b.isStreamed && b.getSubstituteState() == route.StateHealthy && b.call.selector.ClaimHedge() {
		b.call.selector.SuspendGatewayFor(b.call.route, streamSuspension)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.hasLeft = true
	}
}

func (b *routedBody) getSubstituteState() route.State {
	_, state := b.read.selectGateway(b.read.key, b.call.index, []*route.Gateway{b.call.route})
	return state
}

func (b *routedBody) getCheckInterval() time.Duration {
	return b.call.getAnswerTimeout() << min(b.call.request.silenceBackoff, maxSilenceBackoff)
}

// setWaiting runs the timer only during Read, so a slow consumer causes no probes.
func (b *routedBody) setWaiting(isWaiting bool) (hasLeft bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isWaiting, b.waitStartTime, b.call.silenceCheck = isWaiting, time.Now(), silenceCheck{seenCount: b.call.activityCount.Load()}
	switch {
	case !isWaiting:
		b.timer.Stop()
	case b.timer == nil:
		b.timer = time.AfterFunc(b.getCheckInterval(), b.checkProgress)
	default:
		b.timer.Reset(b.getCheckInterval())
	}
	return b.hasLeft
}

func (b *routedBody) checkProgress() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case !b.isWaiting:
	case b.call.checkSilence(b.call.gateway) && b.hasResponsiveSubstitute(), b.claimStallHedge():
		b.hasLeft = true
		b.call.cancel(errGatewayLeft)
	default:
		b.timer.Reset(b.getCheckInterval())
	}
}

// hasResponsiveSubstitute distrusts a silence if the substitute's probe was late too: the client's link may cause both.
func (b *routedBody) hasResponsiveSubstitute() bool {
	substitute, state := b.read.selectGateway(b.read.key, b.call.index, []*route.Gateway{b.call.route})
	return state != route.StateUnreachable && (!substitute.isAvoided.Load() || time.Since(b.waitStartTime) >= lateSubstituteDelay)
}

// claimStallHedge suspends a gateway that answers others but has stalled in a body that it holds in full, as after packet loss.
func (b *routedBody) claimStallHedge() bool {
	c := b.call
	isStalled := c.isRouted && !b.isStreamed && time.Since(b.waitStartTime) > c.getHedgeDelay(&c.bufferedTime)
	if !isStalled || b.getSubstituteState() != route.StateHealthy || !c.selector.ClaimHedge() {
		return false
	}
	c.addOutcome(true)
	c.selector.SuspendGateway(c.route)
	return true
}

func (b *routedBody) Close() error {
	if !b.isClosed {
		b.isClosed, b.call.response = true, nil
		defer b.call.endCall()
	}
	return b.body.Close()
}
