package load

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

const (
	// timeoutBytes is the largest read that must complete within one timeout. Larger ones get a multiple.
	timeoutBytes  = 10_000_000
	uploadTimeout = 30 * time.Second
	// maxOpenAttempts keeps the generator within the file descriptors and ports of an ordinary machine.
	maxOpenAttempts = 10_000
	// maxOpenApartAttempts is a separate limit, so that the requests that are reported apart never delay the others
	// in the generator.
	maxOpenApartAttempts = 6_000
)

// Generator plays one run. Arrivals are open loop: a request starts on time whatever is outstanding.
type Generator struct {
	Client   *Client
	Retries  scenario.Retries
	Recorder *measure.Recorder
	// StripeSize is the unit to which measure.StripeBytes rounds ranges.
	StripeSize int64
	Logger     *slog.Logger
	// Deadline, unless zero, is the time after which attempts fail unsent.
	Deadline time.Time
	// ListLiveReads returns the reads that follow a live upload.
	ListLiveReads func(upload workload.Request, certificateTime time.Duration) []workload.Request

	// tasks includes attempts that an upper layer has abandoned.
	tasks                            sync.WaitGroup
	openAttemptCount, openApartCount atomic.Int32
	mutex                            sync.Mutex
	// Uploaded has the blobs that were saved, and FailureCauses the count of each kind of failure.
	// Read them and Breakdown after Run.
	Uploaded      []*workload.Blob
	FailureCauses map[string]int64
	Breakdown     measure.Breakdown
}

// Run sends requests at their scheduled times and returns when all have succeeded or failed.
func (g *Generator) Run(ctx context.Context, requests []workload.Request) {
	growDescriptorTable()
	defer raisePriority()()
	g.FailureCauses, g.Breakdown = map[string]int64{}, measure.Breakdown{}
	ctx, cancel := context.WithCancel(ctx)
	g.sendRequests(ctx, requests)
	cancel()
	g.tasks.Wait()
}

// sendRequests starts each request at its time, and waits for all. They are in order of time.
func (g *Generator) sendRequests(ctx context.Context, requests []workload.Request) {
	var pending sync.WaitGroup
	for index := range requests {
		if !wait.SleepUntil(ctx, g.Recorder.StartTime.Add(requests[index].At)) {
			break
		}
		pending.Go(func() { g.performRequest(ctx, &requests[index]) })
	}
	pending.Wait()
}

// RunClosedLoop keeps concurrency requests outstanding until ctx ends, cycling through requests.
// It measures throughput and CPU; its latencies omit queueing.
func (g *Generator) RunClosedLoop(ctx context.Context, requests []workload.Request, concurrency int) {
	g.FailureCauses, g.Breakdown = map[string]int64{}, measure.Breakdown{}
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range concurrency {
		workers.Go(func() {
			for ctx.Err() == nil {
				request := requests[int(nextIndex.Add(1))%len(requests)]
				request.At = time.Since(g.Recorder.StartTime)
				g.performRequest(context.WithoutCancel(ctx), &request)
			}
		})
	}
	workers.Wait()
	g.tasks.Wait()
}

// isApart reports whether a request's failures are expected, and so stay out of the counters of attempts.
func isApart(request *workload.Request) bool {
	return request.IsImpaired || request.Kind == measure.Noise
}

// operation is one read on its way through the retry layers.
type operation struct {
	*workload.Request
	timeout time.Duration
	// failovers counts connection errors, each of which moves the read to the next endpoint.
	failovers atomic.Int32
}

func (g *Generator) performRequest(ctx context.Context, request *workload.Request) {
	scheduledTime := g.Recorder.StartTime.Add(request.At)
	lag := time.Since(scheduledTime)
	var result outcome
	switch request.Kind {
	case measure.Upload:
		result.err = g.performUpload(ctx, request)
	case measure.Stream:
		result = g.performStream(ctx, request, scheduledTime)
	case measure.Noise:
		result = g.performAttempt(ctx, &operation{Request: request, timeout: g.Retries.Timeout})
	default:
		timeoutCount := (request.Length + timeoutBytes - 1) / timeoutBytes
		read := &operation{Request: request, timeout: g.Retries.Timeout * time.Duration(timeoutCount)}
		result = g.runLayer(ctx, read, g.Retries.Layers)
	}
	endTime := time.Now()
	latency := endTime.Sub(scheduledTime)
	group := measure.Group{
		Kind: request.Kind, Size: measure.GetSizeClass(request.Length), IsCold: request.IsCold,
		IsImpaired: request.IsImpaired, IsCacheHit: result.isCacheHit,
	}
	if result.err != nil {
		latency = measure.Infinite
		g.countFailure(request, result.err)
	} else {
		g.recordStages(group, result.status, scheduledTime, endTime, lag)
	}
	g.Recorder.Record(scheduledTime, func(interval *measure.Interval) {
		interval.Lag.Add(lag)
		if request.Kind == measure.Stream {
			return
		}
		interval.GetHistogram(group).Add(latency)
		if result.isCacheHit && !isApart(request) {
			interval.Counters[measure.CacheHits]++
		}
		if result.err == nil && request.Blob != nil && request.Blob.IsAbsent {
			interval.Counters[measure.NotFoundAnswers]++
		}
	})
	if result.err == nil && request.IsLive {
		g.sendRequests(ctx, g.ListLiveReads(*request, endTime.Sub(g.Recorder.StartTime)))
	}
	if result.err == nil && request.Kind != measure.Upload && request.Kind != measure.Stream &&
		request.Blob != nil && !request.Blob.IsAbsent {
		firstByte := request.Offset / g.StripeSize * g.StripeSize
		endByte := min((request.Offset+request.Length+g.StripeSize-1)/g.StripeSize*g.StripeSize, request.Blob.Size)
		g.Recorder.Record(endTime, func(interval *measure.Interval) {
			interval.Counters[measure.DeliveredBytes] += float64(request.Length)
			interval.Counters[measure.StripeBytes] += float64(endByte - firstByte)
		})
	}
}

func (g *Generator) performUpload(ctx context.Context, request *workload.Request) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	err := g.Client.uploadBlob(ctx, int(request.Route), request.Blob)
	size := float64(request.Length)
	g.Recorder.Record(g.Recorder.StartTime.Add(request.At), func(interval *measure.Interval) {
		interval.Counters[measure.OfferedUploadBytes] += size
	})
	if err == nil {
		g.Recorder.Record(time.Now(), func(interval *measure.Interval) { interval.Counters[measure.UploadedBytes] += size })
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.Uploaded = append(g.Uploaded, request.Blob)
	}
	return err
}

func (g *Generator) countFailure(request *workload.Request, err error) {
	for _, cause := range []error{errWrongAnswer, errConnection} {
		if errors.Is(err, cause) {
			err = cause // The details would make the number of keys unbounded.
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if request.At >= 0 && !isApart(request) {
		g.FailureCauses[err.Error()]++
	}
}

// runLayer retries blindly: at once, whatever the error, ignoring Retry-After. A layer that times
// out does not cancel the one below, which goes on retrying, as a proxy does that has not noticed
// that its client left. Only the lowest layer closes its connection.
func (g *Generator) runLayer(ctx context.Context, read *operation, layer int) (result outcome) {
	for range g.Retries.Attempts {
		if layer == 1 {
			result = g.performAttempt(ctx, read)
		} else {
			result = g.callLowerLayer(ctx, read, layer-1)
		}
		if result.err == nil || errors.Is(result.err, errWrongAnswer) || ctx.Err() != nil {
			break
		}
	}
	return result
}

func (g *Generator) callLowerLayer(ctx context.Context, read *operation, layer int) outcome {
	results := make(chan outcome, 1)
	timer := time.NewTimer(read.timeout)
	defer timer.Stop()
	g.tasks.Go(func() { results <- g.runLayer(ctx, read, layer) })
	select {
	case result := <-results:
		return result
	case <-timer.C:
		return outcome{err: errTimeout}
	}
}

func (g *Generator) performAttempt(ctx context.Context, read *operation) outcome {
	startTime := time.Now()
	result := g.sendAttempt(ctx, read)
	if errors.Is(result.err, errConnection) && !read.IsImpaired {
		read.failovers.Add(1)
	}
	g.recordAttempt(ctx, read.Request, startTime, result)
	return result
}

func (g *Generator) recordAttempt(ctx context.Context, request *workload.Request, startTime time.Time, result outcome) {
	elapsed := time.Since(startTime)
	if errors.Is(result.err, errWrongAnswer) {
		g.Logger.Error("wrong answer", "error", result.err)
	} else if isApart(request) {
		return
	}
	g.Recorder.Record(startTime, func(interval *measure.Interval) {
		interval.Counters[measure.Attempts]++
		switch {
		case errors.Is(result.err, errRefused):
			interval.Refusals.Add(elapsed)
			if !result.hasRetryAfter {
				interval.Counters[measure.MissingRetryAfter]++
			}
		case errors.Is(result.err, errTimeout) && ctx.Err() == nil:
			interval.Counters[measure.AttemptTimeouts]++
		case errors.Is(result.err, errWrongAnswer):
			interval.Counters[measure.WrongAnswers]++
		}
	})
}

// sendAttempt lets an attempt beyond maxOpenAttempts time out unsent, as at a full listen queue.
func (g *Generator) sendAttempt(ctx context.Context, read *operation) outcome {
	if !g.Deadline.IsZero() && time.Now().After(g.Deadline) {
		return outcome{err: errTimeout}
	}
	openCount, limit := &g.openAttemptCount, int32(maxOpenAttempts)
	if isApart(read.Request) {
		openCount, limit = &g.openApartCount, maxOpenApartAttempts
	}
	if openCount.Add(1) > limit {
		openCount.Add(-1)
		g.Recorder.Record(time.Now(), func(interval *measure.Interval) { interval.Counters[measure.UnsentAttempts]++ })
		wait.Sleep(ctx, read.timeout)
		return outcome{err: errTimeout}
	}
	defer openCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, read.timeout)
	defer cancel()
	if read.Blob == nil {
		return outcome{err: g.Client.performHandshake(ctx, read.Request)}
	}
	if g.Retries.Routing == scenario.RouteToOwner {
		return g.Client.readRoutedBlob(ctx, read.Request)
	}
	return g.Client.readBlob(ctx, g.selectRoute(read), read.Request)
}

func (g *Generator) selectRoute(read *operation) int {
	switch g.Retries.Routing {
	case scenario.RouteByAttempt:
		return rand.Int()
	case scenario.RouteByBlob:
		return read.Blob.Number + int(read.failovers.Load())
	}
	return int(read.Route) + int(read.failovers.Load())
}
