package load

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

const (
	// streamStep is the time's worth of bytes that a stream reads at once. It is also all the delay that a
	// stream can make up for, since it never exceeds its rate for longer.
	streamStep       = 250 * time.Millisecond
	streamRetryDelay = time.Second
	// A stream is late if it takes over lateFactor times its bytes over its rate, plus lateMargin.
	lateFactor = 1.25
	lateMargin = 2 * time.Second
)

// stream is one read at its client's rate.
type stream struct {
	*workload.Request
	recorder      *measure.Recorder
	hasBody       bool
	receivedBytes int64
	// waitStart is when the client began to wait for the next bytes.
	waitStart   time.Time
	longestWait time.Duration
}

// performStream reads until the body or the run ends. It retries only before the body, after a delay.
func (g *Generator) performStream(ctx context.Context, request *workload.Request, scheduledTime time.Time) outcome {
	ctx, cancel := context.WithDeadline(ctx, g.Recorder.GetEndTime())
	defer cancel()
	transport := g.Client.newStreamTransport(request)
	defer transport.closeIdleConnections()
	s := &stream{Request: request, recorder: g.Recorder, waitStart: scheduledTime}
	var result outcome
	var isRefused bool
	for attempt := range g.Retries.Attempts {
		startTime := time.Now()
		result = g.Client.sendRead(ctx, transport, int(request.Route), request, func(body *checkedBody) error {
			return s.consumeBody(ctx, body)
		})
		g.recordAttempt(ctx, request, startTime, result)
		if s.hasBody || ctx.Err() != nil || errors.Is(result.err, errWrongAnswer) {
			break
		}
		isRefused = true
		if attempt+1 == g.Retries.Attempts || !wait.Sleep(ctx, streamRetryDelay) {
			break
		}
	}
	if errors.Is(result.err, errTimeout) { // The run has ended.
		result.err, s.longestWait = nil, max(s.longestWait, time.Since(s.waitStart))
	}
	if result.err != nil {
		s.longestWait = measure.Infinite
	}
	limit := time.Duration(lateFactor*float64(s.getTransferTime(s.receivedBytes))) + lateMargin
	isLate := result.err != nil || time.Since(scheduledTime) > limit
	g.Recorder.Record(scheduledTime, func(interval *measure.Interval) {
		interval.GetHistogram(measure.Group{Kind: measure.Stream}).Add(s.longestWait)
		for counter, applies := range map[measure.Counter]bool{
			measure.RefusedStreams: isRefused, measure.LateStreams: isLate, measure.CutOffStreams: s.hasBody &&
				result.err != nil,
		} {
			if applies {
				interval.Counters[counter]++
			}
		}
	})
	return result
}

func (s *stream) getTransferTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / float64(s.BytesPerSecond) * float64(time.Second))
}

func (s *stream) consumeBody(ctx context.Context, body *checkedBody) error {
	s.hasBody = true
	stepBytes := int64(float64(s.BytesPerSecond) * streamStep.Seconds())
	for dueTime := time.Now(); ; {
		err := body.readBytes(ctx, stepBytes)
		now, byteCount := time.Now(), body.receivedBytes-s.receivedBytes
		s.receivedBytes, s.longestWait = body.receivedBytes, max(s.longestWait, now.Sub(s.waitStart))
		s.recorder.Record(now, func(interval *measure.Interval) {
			interval.Counters[measure.DeliveredBytes] += float64(byteCount)
			interval.Counters[measure.StripeBytes] += float64(byteCount)
		})
		if err != nil || body.isComplete {
			return err
		}
		dueTime = dueTime.Add(max(streamStep, now.Sub(dueTime)))
		if !wait.SleepUntil(ctx, dueTime) {
			return nil
		}
		s.waitStart = time.Now()
	}
}
