package report

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

// addCostMetrics adds the CPU time of one run's reads and where the gateways got them, under names with prefix.
func addCostMetrics(metrics map[string]Value, prefix string, interval *measure.Interval, coreSeconds float64) {
	reads := interval.SelectLatency(func(group measure.Group) bool { return group.Kind <= measure.Crowd })
	readCount, counters := float64(reads.GetCount()-reads.GetFailureCount()), interval.Counters
	metrics[prefix+"cpu_ms_per_read"] = 1000 * divide(counters[measure.ServerCPUSeconds], readCount)
	metrics[prefix+"core_load_percent"] = notMeasured
	if readCount > 0 {
		metrics[prefix+"core_load_percent"] = 100 * divide(counters[measure.ServerCPUSeconds], coreSeconds)
	}
	metrics[prefix+"copy_read_percent"] = 100 * divide(counters[measure.CopyReads],
		counters[measure.CopyReads]+counters[measure.NodeFetches])
	metrics[prefix+"fills_per_read"] = divide(max(counters[measure.Fills]-counters[measure.CopyReads], 0), readCount)
}

// addTransferMetrics adds the bytes that handover and repair moved, and their share of what the reads left idle.
func addTransferMetrics(metrics map[string]Value, result *measure.Result, run *measure.Run) {
	metrics["stored_mb"] = Value(result.StoredBytes) / 1e6
	for _, name := range []string{
		"moved_mb", "restored_mb", "moved_bytes_per_restored_byte", "overlapping_rotations", "idle_links_used_percent",
		"idle_cores_used_percent", "idle_resource_used_percent",
	} {
		metrics[name] = notMeasured
	}
	if len(run.Handovers) == 0 && run.Repair == nil {
		return
	}
	metrics["moved_mb"], metrics["restored_mb"] = Value(run.Transfers.MovedBytes/1e6), Value(run.Transfers.RestoredBytes/1e6)
	metrics["moved_bytes_per_restored_byte"] = divide(run.Transfers.MovedBytes, run.Transfers.RestoredBytes)
	metrics["overlapping_rotations"] = Value(countOverlappingRotations(run.Handovers))

	isActive := func(second int) bool {
		return getReceiverLimit(result, run, second) > 0
	}
	linkPercent, corePercent := computeIdleLinkPercent(result, run), notMeasured
	// With other load than the background, the control run does not say what the reads take.
	if s := result.Scenario; result.Control != nil && !s.Crowd.IsSet() && !s.Streams.IsSet() && s.Uploads.Load == 0 && len(s.Noise) == 0 {
		activeCount := 0
		for second := range run.Seconds {
			if isActive(second) {
				activeCount++
			}
		}
		readSeconds := result.Control.Sum(isActive).Counters[measure.ServerCPUSeconds]
		corePercent = 100 * divide(run.Sum(isActive).Counters[measure.ServerCPUSeconds]-readSeconds,
			float64(result.CoreCount*activeCount)-readSeconds)
	}
	metrics["idle_links_used_percent"], metrics["idle_cores_used_percent"] = linkPercent, corePercent
	metrics["idle_resource_used_percent"] = linkPercent
	if corePercent > linkPercent || !linkPercent.isMeasured() {
		metrics["idle_resource_used_percent"] = corePercent
	}
}

// countOverlappingRotations counts the rotations that began before an earlier one's handover had ended.
func countOverlappingRotations(handovers []measure.Handover) (count int) {
	for _, later := range handovers {
		if slices.ContainsFunc(handovers, func(h measure.Handover) bool { return h.Start < later.Start && later.Start < h.End }) {
			count++
		}
	}
	return count
}

// getReceiverLimit returns how many downlinks can receive handover or repair in a second of run, or 0 if neither runs.
func getReceiverLimit(result *measure.Result, run *measure.Run, second int) (count int) {
	at, cluster := time.Duration(second)*time.Second+time.Second/2, result.Scenario.Cluster
	if repair := run.Repair; repair != nil && repair.Start <= at && at < repair.End {
		count = cluster.Nodes
	}
	for _, handover := range run.Handovers {
		if handover.Start > at || at >= handover.End {
			continue
		}
		if handover.NewOwnerCount == 0 {
			return cluster.Nodes
		}
		count = max(count, handover.NewOwnerCount)
	}
	return count
}

// computeIdleLinkPercent compares the traffic of handover and repair with the uplink capacity that everything else
// leaves or, if that is less, with the downlinks of a replacement's new owners.
func computeIdleLinkPercent(result *measure.Result, run *measure.Run) Value {
	var movedBytes, idleBytes float64
	cluster := result.Scenario.Cluster
	for second, interval := range run.Seconds {
		if receiverCount := getReceiverLimit(result, run, second); receiverCount > 0 {
			otherBytes := interval.Counters[measure.UplinkBytes] - interval.GetMovedBytes()
			idleUplinkBytes := cluster.GetCapacity() - interval.Counters[measure.LostCapacityBytes] - otherBytes
			movedBytes += interval.GetMovedBytes()
			idleBytes += min(max(idleUplinkBytes, 0), float64(receiverCount)*cluster.GetLinkRate())
		}
	}
	return 100 * divide(movedBytes, idleBytes)
}
