package download

import (
	"slices"
	"time"
)

// A request is worth this many seconds of completion time: a stripe goes to one more node only for a greater gain.
var (
	// limitedRequestCost applies while links are the limit. It is about one sliver at 50 Mbit/s, so reads spread out.
	limitedRequestCost = tune("REQUEST_COST", 0.002)
	// unlimitedRequestCost applies otherwise. Delays then come from the CPU time of messages, so reads use few.
	unlimitedRequestCost = tune("FAST_COST", 0.016)
	// The hedge delay is at least this multiple of the typical time to a reply's first part, which grows with load.
	hedgeDelayResponses = tune("HEDGE_RESPONSES", 5)
)

// conditions describes the typical node. The policy has no configured rate or latency; it scales with these values.
type conditions struct {
	secondsPerByte float64
	requestCost    float64
	hedgeDelay     time.Duration
}

// initialConditions assumes 100 Mbit/s until the first read has finished.
var initialConditions = conditions{secondsPerByte: 8 / 100e6, requestCost: limitedRequestCost, hedgeDelay: minHedgeDelay}

func summarizeEstimates(estimates []estimate, sliverSize int) *conditions {
	rates, responseTimes := make([]float64, len(estimates)), make([]float64, len(estimates))
	limitedCount := 0
	for i, e := range estimates {
		rates[i], responseTimes[i] = e.secondsPerByte, e.responseTime.Seconds()
		if e.isLinkLimited {
			limitedCount++
		}
	}
	result := &conditions{secondsPerByte: getMedian(rates), requestCost: unlimitedRequestCost}
	if 4*limitedCount >= len(estimates) {
		result.requestCost = limitedRequestCost
	}
	delaySeconds := max(hedgeDelaySlivers*result.secondsPerByte*float64(sliverSize), hedgeDelayResponses*getMedian(responseTimes))
	result.hedgeDelay = min(max(time.Duration(delaySeconds*float64(time.Second)), minHedgeDelay), requestTimeout)
	return result
}

// getMedian sorts values.
func getMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}
