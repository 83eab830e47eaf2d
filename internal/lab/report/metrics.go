package report

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// isRead selects the reads that must succeed: neither streams, noise nor the clients of an impaired gateway.
func isRead(group measure.Group) bool { return group.Kind <= measure.Crowd && !group.IsImpaired }

func isUpload(group measure.Group) bool { return group.Kind == measure.Upload && !group.IsImpaired }
func isStream(group measure.Group) bool { return group.Kind == measure.Stream }
func isNoise(group measure.Group) bool  { return group.Kind == measure.Noise }
func isSmall(group measure.Group) bool  { return isRead(group) && group.Size != measure.Large }
func isCrowd(group measure.Group) bool  { return isSmall(group) && group.Kind == measure.Crowd }
func isCold(group measure.Group) bool   { return isBackground(group) && group.IsCold }

func isBackground(group measure.Group) bool { return isSmall(group) && group.Kind <= measure.Range }
func isLive(group measure.Group) bool       { return isSmall(group) && group.Kind == measure.Live }

func isHit(group measure.Group) bool  { return isSmall(group) && group.IsCacheHit }
func isMiss(group measure.Group) bool { return isSmall(group) && !group.IsCacheHit }

func getQuantile(interval *measure.Interval, matches func(measure.Group) bool, quantile float64) Value {
	return Value(interval.SelectLatency(matches).GetQuantile(quantile))
}

func getP99(interval *measure.Interval, matches func(measure.Group) bool) Value {
	return getQuantile(interval, matches, 0.99)
}

// sumSeconds is Run.Sum that also accepts a run that was not performed.
func sumSeconds(run *measure.Run, matches func(second int) bool) *measure.Interval {
	if run == nil {
		return measure.NewInterval()
	}
	return run.Sum(matches)
}

func selectAll(int) bool { return true }

func selectRange(start, end int) func(int) bool {
	return func(second int) bool { return second >= start && second < end }
}

// getMainRun returns the run that metrics describe unless their name says "control".
func getMainRun(result *measure.Result) *measure.Run {
	if result.Test != nil {
		return result.Test
	}
	return result.Control
}

// isNearFreeze reports whether a freeze can have delayed an attempt that began in this second.
func isNearFreeze(s *scenario.Scenario, second int) bool {
	at := time.Duration(second) * time.Second
	return slices.ContainsFunc(s.Events, func(event scenario.Event) bool {
		return event.Action == scenario.Freeze && at >= event.At-s.Retries.Timeout && at <= event.At+event.For
	})
}

// isInFreeze reports whether the cluster was frozen during this second.
func isInFreeze(s *scenario.Scenario, second int) bool {
	at := time.Duration(second) * time.Second
	return slices.ContainsFunc(s.Events, func(event scenario.Event) bool {
		return event.Action == scenario.Freeze && at+time.Second > event.At && at < event.At+event.For
	})
}

// computeWindowMetrics returns the metrics of the seconds in [start, end). A ratio compares the same
// seconds of both runs, which hold the same background requests. Of two control runs, the faster one counts.
func computeWindowMetrics(result *measure.Result, start, end int) map[string]Value {
	s, run, isInWindow := result.Scenario, getMainRun(result), selectRange(start, end)
	control, test, total := sumSeconds(result.Control, isInWindow), sumSeconds(result.Test, isInWindow), sumSeconds(run, isInWindow)
	reads, uploads := total.SelectLatency(isRead), total.SelectLatency(isUpload)
	answerable := sumSeconds(run, func(second int) bool { return isInWindow(second) && !isNearFreeze(s, second) })
	runningCount := 0.0
	running := sumSeconds(run, func(second int) bool {
		isRunning := isInWindow(second) && !isInFreeze(s, second)
		if isRunning {
			runningCount++
		}
		return isRunning
	})
	getTrafficRatio := func(interval *measure.Interval, counter measure.Counter) Value {
		return divide(interval.Counters[measure.UplinkBytes], interval.Counters[counter])
	}
	uncached := sumSeconds(result.WithoutCaches, isInWindow)
	getReference := func(matches func(measure.Group) bool, quantile float64) Value {
		if result.WithoutCaches == nil {
			return getQuantile(control, matches, quantile)
		}
		return min(getQuantile(control, matches, quantile), getQuantile(uncached, matches, quantile))
	}
	streamCount, noise := float64(total.SelectLatency(isStream).GetCount()), total.SelectLatency(isNoise)
	nodeCPU := measure.GetCPUCounter("node")
	nodeCPUPerRead := divide(control.Counters[nodeCPU], float64(control.SelectLatency(isRead).GetCount()))
	nodeCPUPerNotFound := divide(test.Counters[nodeCPU]-control.Counters[nodeCPU],
		test.Counters[measure.NotFoundAnswers])
	refusalMax := Value(answerable.Refusals.GetQuantile(1))
	if !refusalMax.isMeasured() {
		refusalMax = 0
	}
	metrics := map[string]Value{
		"control_background_p99_ms": getP99(control, isBackground),
		"control_cold_p99_ms":       getP99(control, isCold),
		"background_p99_ms":         getP99(total, isBackground),
		"cold_p99_ms":               getP99(total, isCold),
		"slowest_read_ms":           getQuantile(total, isSmall, 1),
		"hit_p50_ms":                getQuantile(total, isHit, 0.5),
		"miss_p50_ms":               getQuantile(total, isMiss, 0.5),
		"control_live_p99_ms":       getP99(control, isLive),
		"live_p99_ms":               getP99(total, isLive),
		"live_ratio":                divide(getP99(test, isLive), getReference(isLive, 0.99)),
		"crowd_p99_ms":              getP99(test, isCrowd),
		"background_ratio":          divide(getP99(test, isBackground), getReference(isBackground, 0.99)),
		"background_p99_9_ratio": divide(getQuantile(test, isBackground, 0.999),
			getReference(isBackground, 0.999)),
		"uncached_background_p99_ms":   getP99(uncached, isBackground),
		"cache_ratio":                  divide(getP99(control, isBackground), getP99(uncached, isBackground)),
		"cold_cache_ratio":             divide(getP99(control, isCold), getP99(uncached, isCold)),
		"stream_wait_p99_ms":           getP99(total, isStream),
		"late_stream_percent":          100 * divide(total.Counters[measure.LateStreams], streamCount),
		"refused_stream_percent":       100 * divide(total.Counters[measure.RefusedStreams], streamCount),
		"cut_off_streams":              Value(total.Counters[measure.CutOffStreams]),
		"served_noise_percent":         100 * divide(noise.GetCount()-noise.GetFailureCount(), noise.GetCount()),
		"not_found_cost_ratio":         divide(nodeCPUPerNotFound, nodeCPUPerRead),
		"cold_ratio":                   divide(getP99(test, isCold), getReference(isCold, 0.99)),
		"crowd_ratio":                  divide(getP99(test, isCrowd), getReference(isCold, 0.99)),
		"reads_per_second":             divide(reads.GetCount()-reads.GetFailureCount(), int64(end-start)),
		"error_percent":                100 * divide(reads.GetFailureCount(), reads.GetCount()),
		"upload_error_percent":         100 * divide(uploads.GetFailureCount(), uploads.GetCount()),
		"upload_p99_ms":                Value(uploads.GetQuantile(0.99)),
		"upload_mb_per_second":         divide(total.Counters[measure.UploadedBytes]/1e6, float64(end-start)),
		"uploaded_percent":             100 * divide(total.Counters[measure.UploadedBytes], total.Counters[measure.OfferedUploadBytes]),
		"cache_hit_percent":            100 * divide(total.Counters[measure.CacheHits], float64(reads.GetCount())),
		"attempts_per_read":            divide(total.Counters[measure.Attempts], float64(reads.GetCount())+streamCount),
		"unsent_attempts":              Value(total.Counters[measure.UnsentAttempts]),
		"refusals":                     Value(total.Refusals.GetCount()),
		"refusal_p99_ms":               Value(answerable.Refusals.GetQuantile(0.99)),
		"refusal_max_ms":               refusalMax,
		"refusals_without_retry_after": Value(total.Counters[measure.MissingRetryAfter]),
		"unanswered_attempt_percent":   100 * divide(answerable.Counters[measure.AttemptTimeouts], answerable.Counters[measure.Attempts]),
		"steal_percent":                100 * divide(total.Counters[measure.HostStealSeconds], total.Counters[measure.HostCPUSeconds]),
		"goodput_percent":              100 * divide(running.Counters[measure.DeliveredBytes], runningCount*s.Cluster.GetCapacity()),
		"node_bytes_per_byte":          getTrafficRatio(total, measure.DeliveredBytes),
		"node_bytes_per_stripe_byte":   getTrafficRatio(total, measure.StripeBytes),
		"retry_amplification": divide(getTrafficRatio(test, measure.DeliveredBytes),
			getTrafficRatio(sumSeconds(result.WithoutRetries, isInWindow), measure.DeliveredBytes)),
	}
	coreSeconds := float64(result.CoreCount * (end - start))
	addCostMetrics(metrics, "", total, coreSeconds)
	addCostMetrics(metrics, "control_", control, coreSeconds)
	return metrics
}

// addRunMetrics adds the metrics that only exist for the whole run.
func addRunMetrics(metrics map[string]Value, result *measure.Result) {
	run := getMainRun(result)
	metrics["wrong_answers"], metrics["generator_lag_p99_ms"] = 0, 0
	for _, named := range listRuns(result) {
		total := named.run.Sum(selectAll)
		metrics["wrong_answers"] += Value(total.Counters[measure.WrongAnswers])
		metrics["generator_lag_p99_ms"] = max(metrics["generator_lag_p99_ms"], Value(total.Lag.GetQuantile(0.99)))
	}
	metrics["cpu_seconds_per_gb"] = divide(run.GetServerCPUSeconds(), run.Sum(selectAll).Counters[measure.DeliveredBytes]/1e9)
	reads := run.Sum(selectAll).SelectLatency(func(group measure.Group) bool { return group.Kind <= measure.Crowd })
	for _, role := range []string{"edge", "gateway"} {
		metrics[role+"_cpu_ms_per_read"] = notMeasured
		if usage, exists := run.Usage[role]; exists {
			metrics[role+"_cpu_ms_per_read"] = 1000 * divide(usage.CPUSeconds, float64(reads.GetCount()-reads.GetFailureCount()))
		}
	}
	metrics["gateway_peak_mib"] = Value(run.Usage["gateway"].PeakBytes) / (1 << 20)
	metrics["gateway_overhead_mib"] = metrics["gateway_peak_mib"] - Value(result.Scenario.Cluster.CacheMB*1e6)/(1<<20)
	metrics["server_cores"] = divide(run.GetServerCPUSeconds(), float64(len(run.Seconds)))
	metrics["corpus_repair_seconds"] = getSeconds(result.RepairTime)
	metrics["node_peak_mib"] = Value(run.Usage["node"].PeakBytes) / (1 << 20)
	metrics["ready_seconds"] = getSeconds(result.ReadyTime)
	metrics["stored_bytes_per_byte"] = divide(result.StoredBytes, result.CorpusBytes)
	metrics["recovery_seconds"] = computeRecoverySeconds(result)
	metrics["lost_blobs"], metrics["repair_seconds"], metrics["repair_bytes_per_restored_byte"] = notMeasured, notMeasured, notMeasured
	if result.ReadBackCount > 0 {
		metrics["lost_blobs"] = Value(result.LostCount)
	}
	if repair := run.Repair; repair != nil {
		metrics["repair_seconds"] = getElapsed(repair.Start, repair.End)
		metrics["repair_bytes_per_restored_byte"] = divide(repair.ReceivedBytes, repair.RestoredBytes)
	}
	addHandoverMetrics(metrics, result.Scenario, run)
	addDiskMetrics(metrics, result, run)
	addTransferMetrics(metrics, result, run)
}

// addDiskMetrics compares the handovers with the time that the disk needs to read and write their bytes sequentially.
// The reads' share of the disk's time is that of the control run, where no handover reads beside them.
func addDiskMetrics(metrics map[string]Value, result *measure.Result, run *measure.Run) {
	readShare := notMeasured
	if control := result.Control; control != nil {
		readShare = divide(control.Sum(selectAll).Counters[measure.DeviceReadBytes],
			result.Disk.RandomRead*result.Scenario.Duration.Seconds())
	}
	metrics["disk_read_load_percent"] = 100 * readShare
	var neededSeconds, idleSeconds Value
	for _, handover := range run.Handovers {
		neededSeconds += divide(handover.MovedBytes, result.Disk.SequentialRead) +
			divide(handover.MovedBytes, result.Disk.SequentialWrite)
		// Reads end with the run, and a handover that continues has the whole disk.
		idleSeconds += getElapsed(handover.Start, handover.End) -
			min(readShare, 1)*getElapsed(handover.Start, min(handover.End, result.Scenario.Duration))
	}
	metrics["idle_disk_used_percent"] = 100 * divide(neededSeconds, idleSeconds)
}

// addHandoverMetrics describes the slowest handover, and the bandwidth while any was in progress.
func addHandoverMetrics(metrics map[string]Value, s *scenario.Scenario, run *measure.Run) {
	var seconds, timeRatio, unfinishedCount Value
	if len(run.Handovers) == 0 {
		seconds, timeRatio, unfinishedCount = notMeasured, notMeasured, notMeasured
	}
	for _, handover := range run.Handovers {
		seconds = max(seconds, getElapsed(handover.Start, handover.End))
		timeRatio = max(timeRatio, divide(getElapsed(handover.Start, handover.HealthyEnd), getSeconds(handover.LineRateTime)))
		if handover.End == measure.Infinite {
			unfinishedCount++
		}
	}
	metrics["handover_seconds"], metrics["handover_time_ratio"], metrics["unfinished_handovers"] = seconds, timeRatio, unfinishedCount

	capacityBytes := 0.0
	active := run.Sum(func(second int) bool {
		at := time.Duration(second)*time.Second + time.Second/2
		isActive := slices.ContainsFunc(run.Handovers, func(h measure.Handover) bool { return h.Start <= at && at < h.End })
		if isActive {
			capacityBytes += s.Cluster.GetCapacity()
		}
		return isActive
	})
	classBytes := splitUplinkBytes(active)
	movedBytes := classBytes["handover"] + classBytes["repair"]
	idleBytes := capacityBytes - active.Counters[measure.LostCapacityBytes] - (active.Counters[measure.UplinkBytes] - movedBytes)
	metrics["idle_capacity_used_percent"] = notMeasured
	if idleBytes > 0 && classBytes[unclassified] == 0 {
		metrics["idle_capacity_used_percent"] = 100 * divide(movedBytes, idleBytes)
	}
}

// unclassified is the class of all uplink bytes when the nodes report no classes.
const unclassified = "unclassified"

// splitUplinkBytes is Interval.SplitUplinkBytes with the class unclassified.
func splitUplinkBytes(interval *measure.Interval) map[string]float64 {
	if classBytes := interval.SplitUplinkBytes(); classBytes != nil {
		return classBytes
	}
	return map[string]float64{unclassified: interval.Counters[measure.UplinkBytes]}
}

// computeRecoverySeconds returns the time from the end of the crowd or of remove_cores until every later second is normal:
// no failed read, and a p90 of at most twice the control run's. One second has too few reads for a p99.
func computeRecoverySeconds(result *measure.Result) Value {
	overloadEnd := int(result.Scenario.Crowd.End / time.Second)
	for _, event := range result.Scenario.Events {
		if event.Action == scenario.RemoveCores {
			overloadEnd = max(overloadEnd, int((event.At+event.For)/time.Second))
		}
	}
	if result.Control == nil || result.Test == nil || overloadEnd == 0 {
		return notMeasured
	}
	limit := 2 * result.Control.Sum(selectAll).SelectLatency(isBackground).GetQuantile(0.9)
	seconds := result.Test.Seconds
	for second := len(seconds) - 1; second >= overloadEnd; second-- {
		latency := seconds[second].SelectLatency(isBackground)
		if latency.GetFailureCount() == 0 && !(latency.GetQuantile(0.9) > limit) {
			continue
		}
		if second == len(seconds)-1 {
			return Value(math.Inf(1))
		}
		return Value(second + 1 - overloadEnd)
	}
	return 0
}
