package fetch

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const (
	// An attempt fails when its holder has been silent for timeoutNodeTimes mean fetches from the nodes.
	timeoutNodeTimes  = 3
	minSilenceTimeout = 10 * time.Millisecond
	// streamSilenceTimeout applies to a stream, which waits behind all reads.
	streamSilenceTimeout = 2 * time.Second
	// These weights keep the usual time of a fetch near the low end of its recent means, and out of reach of a burst.
	usualRiseWeight, usualFallWeight = 1.0 / 4096, 1.0 / 64
)

// Request is what a fetch asks of a Source.
type Request struct {
	download.Request
	Params blob.Params
	// MayShrink means that only the first stripe is needed if the blob is above MaxBufferedSize.
	MayShrink bool
	// IsInline means that Fetch runs on the goroutine of a read, which has other work once it knows of further stripes.
	IsInline bool
	// IsRouted means that an edge, a peer or a client has chosen this gateway, so no other is asked.
	IsRouted bool
	// Requester, Client and IsStarted let another tier authorize and admit the fetch. Client shares its capacity.
	Requester Requester
	Client    netip.Addr
	IsStarted bool
	// NodeWait, unless nil, is where an Origin behind other tiers stores their wait for the nodes.
	NodeWait *time.Duration
	// ChangeTime is when this gateway may last have written the blob, or zero. A result must be from a later check.
	ChangeTime time.Time
	// NodeDelay is how much longer than usual the fetches from the nodes take at present.
	NodeDelay time.Duration
	// NodeFetchTime is when the latest fetch of stripes from the nodes began, or else when the Fetcher was created.
	NodeFetchTime time.Time
	// SilenceTimeout is how long an attempt may wait for a holder that does not answer.
	SilenceTimeout time.Duration
	// GetNodeTime returns the current mean duration of a fetch from the nodes. It is set for Attempt.Fetch.
	GetNodeTime func() time.Duration

	// fetchID is not 0, and unique within the process.
	fetchID uint64
	// delegation is zero, or the fetch to which this gateway has delegated the stripes.
	delegation delegation
}

// Source is a kind of holder of decoded content, which can stand in for the slivers.
type Source interface {
	// SelectAttempt returns nil unless some holder is expected to be worth asking, when a fetch from the nodes takes
	// nodeTime. It must not block. The attempt may never run.
	SelectAttempt(request Request, nodeTime time.Duration) Attempt
}

// Attempt asks one holder.
type Attempt interface {
	// Fetch is download.Downloader.Fetch for the stripes that sink.OnRecord asks for. It verifies what it passes on.
	// No error ends the fetch, since only the nodes' votes can establish that a blob is absent (invariant I5).
	Fetch(ctx context.Context, request Request, sink download.Sink) (cache.Result, error)
	// GetName returns the kind of holder, for the access log.
	GetName() string
}

// NoAttempt is the result of SelectAttempt that also skips the later sources. It has no methods to call.
var NoAttempt Attempt = struct{ Attempt }{}

// selectAttempt consumes f.sources up to the first that offers an attempt. It returns nil if only the Origin is to be
// asked. The caller holds the shard's mutex.
func (f *fetch) selectAttempt() Attempt {
	s, request := f.fetcher, f.request
	if request.StripeCount == 0 || s.deletions.HasBlob(request.ID) {
		return nil
	}
	request.NodeDelay = s.nodeTime.GetMean() - s.usualNodeTime.GetMean()*4/3 // The third is the mean's noise.
	request.NodeFetchTime = s.creationTime.Add(time.Duration(s.nodeFetchTime.Load()))
	if f.skipsPeers {
		request.IsRouted, request.delegation = true, delegation{}
	}
	for len(f.sources) > 0 {
		attempt := f.sources[0].SelectAttempt(request, s.nodeTime.GetMean())
		if f.sources = f.sources[1:]; attempt == NoAttempt {
			return nil
		} else if attempt != nil {
			return attempt
		}
	}
	return nil
}

// runAttempt asks a later source after a delegation or the prompt failure of a copy, and the Origin after any other
// failure. Its timeout leaves the nodes half of the time.
func (f *fetch) runAttempt(ctx context.Context, request Request) {
	s, startTime := f.fetcher, time.Now()
	timeout := timeoutNodeTimes * s.nodeTime.GetMean()
	if request.Class == rpc.ClassStream {
		timeout = streamSilenceTimeout
	}
	request.SilenceTimeout = max(min(timeout, time.Until(request.Deadline)/2), minSilenceTimeout)
	request.GetNodeTime = s.nodeTime.GetMean
	result, err := f.attempt.Fetch(ctx, request, sink{fetch: f, isCopy: true})
	handleOutcome(result, err, func(result cache.Result, err error) {
		// The holder's result may ignore a deletion that ended during the fetch.
		if err == nil && !s.deletions.HasBlob(request.ID) {
			s.metrics.fills.Inc()
			f.completeRequest(request, result, f.attempt.GetName(), nil)
			return
		}
		isDelegated := errors.Is(err, errDelegated)
		if err != nil && !isDelegated && ctx.Err() == nil {
			s.metrics.failedFills.Inc()
		}
		var next Attempt
		f.shard.mutex.Lock()
		f.skipsPeers = f.skipsPeers || isDelegated
		if isDelegated || !isFill(f.attempt) && ctx.Err() == nil && time.Since(startTime) < request.SilenceTimeout {
			next = f.selectAttempt()
		}
		if next != nil || isDelegated {
			f.attempt = next
		}
		f.shard.mutex.Unlock()
		if request.IsInline = false; next != nil {
			go f.runAttempt(ctx, request)
		} else {
			go f.fetchFromOrigin(ctx, request)
		}
	})
}

func isFill(attempt Attempt) bool {
	switch attempt.(type) {
	case *peer, recall:
		return true
	}
	return false
}

func (f *fetch) fetchFromOrigin(ctx context.Context, request Request) {
	s, startTime := f.fetcher, time.Now()
	if s.metrics.fetches.Inc(); request.Class == rpc.ClassRead && request.StripeCount > 0 {
		s.nodeFetchTime.Store(int64(startTime.Sub(s.creationTime)))
	}
	if roundTrip := s.config.Origin.GetRoundTrip(); roundTrip > 0 {
		s.limiter.SetRoundTrip(roundTrip)
	}
	request.DelayCause = &f.delayCause
	result, err := s.config.Origin.Fetch(ctx, request, sink{fetch: f})
	handleOutcome(result, err, func(result cache.Result, err error) {
		if err == nil && request.Class == rpc.ClassRead && request.StripeCount > 0 {
			s.addNodeTime(min(time.Since(startTime), FirstByteTimeout))
		}
		f.completeRequest(request, result, f.describeOriginFetch(), err)
	})
}

// describeOriginFetch returns a name such as "copy+nodes+hedged": a failed attempt, the origin, and the cause of a delay.
func (f *fetch) describeOriginFetch() string {
	name := f.fetcher.config.Origin.GetName()
	if f.attempt != nil {
		name = f.attempt.GetName() + "+" + name
	}
	if f.delayCause != "" {
		name += "+" + f.delayCause
	}
	return name
}

func (s *Fetcher) addNodeTime(sample time.Duration) {
	s.nodeTime.AddSample(sample)
	usual, recent, weight := s.usualNodeTime.Load(), s.nodeTime.Load(), usualRiseWeight
	if recent < usual {
		weight = usualFallWeight
	}
	s.usualNodeTime.Store(ewma.UpdateMean(usual, recent, weight))
}
