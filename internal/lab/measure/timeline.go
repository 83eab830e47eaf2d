// Package measure holds what a benchmark records, in a form that merges across hosts.
package measure

import (
	"sync"
	"time"
)

// Kind is the type of a request.
type Kind uint8

// The kinds of request. Whole and Range are the background reads.
const (
	Whole Kind = iota
	Range
	// Live is a read of a blob that has just been uploaded.
	Live
	Crowd
	Upload
	// Stream is a read at the client's rate. Its latency is its longest wait for bytes.
	Stream
	Noise
)

// SizeClass groups requests by the bytes requested.
type SizeClass uint8

// The size classes. Ratios cover all but Large.
const (
	Below500KB SizeClass = iota
	Below2MB
	Below10MB
	Large
)

// GetSizeClass returns the class of a request for length bytes.
func GetSizeClass(length int64) SizeClass {
	switch {
	case length < 500_000:
		return Below500KB
	case length < 2_000_000:
		return Below2MB
	case length <= 10_000_000:
		return Below10MB
	}
	return Large
}

// Group is the finest subdivision of request latencies.
type Group struct {
	Kind   Kind
	Size   SizeClass
	IsCold bool
	// IsImpaired marks the clients of a gateway that the scenario throttles or slows.
	IsImpaired bool
	// IsCacheHit is what the server that answered says of its own cache.
	IsCacheHit bool
}

// Counter names a sum that is kept for each second.
type Counter string

// Counters of the load generator. Bytes count in the second of their completion.
const (
	Attempts          Counter = "attempts"
	AttemptTimeouts   Counter = "attempt_timeouts"
	MissingRetryAfter Counter = "missing_retry_after"
	// UnsentAttempts timed out in the generator, because it had too many connections open.
	UnsentAttempts Counter = "unsent_attempts"
	// WrongAnswers are responses with wrong bytes, a wrong length or 404 for a saved blob.
	WrongAnswers   Counter = "wrong_answers"
	CacheHits      Counter = "cache_hits"
	DeliveredBytes Counter = "delivered_bytes"
	// StripeBytes is DeliveredBytes with each range extended to the stripes that it touches.
	StripeBytes   Counter = "stripe_bytes"
	UploadedBytes Counter = "uploaded_bytes"
	// OfferedUploadBytes counts in the second of the scheduled send.
	OfferedUploadBytes Counter = "offered_upload_bytes"
)

// Counters of streams, in the second of their start, and of noise.
const (
	// RefusedStreams got 503 or no connection at least once. CutOffStreams ended in mid-body.
	RefusedStreams Counter = "refused_streams"
	CutOffStreams  Counter = "cut_off_streams"
	// LateStreams failed, or took over 1.25 times their bytes over their rate, plus 2 s.
	LateStreams Counter = "late_streams"
	// NotFoundAnswers are the expected 404s.
	NotFoundAnswers Counter = "not_found_answers"
)

// ServerCPUSeconds is the CPU time of all processes but the lab.
const ServerCPUSeconds Counter = "all_servers_cpu_seconds"

// GetCPUCounter returns the counter of the CPU seconds of a role.
func GetCPUCounter(role string) Counter { return Counter(role + "_cpu_seconds") }

// Counters of the machines' cores. HostCPUSeconds includes the others.
const (
	HostCPUSeconds  Counter = "host_cpu_seconds"
	HostIdleSeconds Counter = "host_idle_seconds"
	// HostKernelSeconds includes interrupts. HostDiskWaitSeconds is the part of HostIdleSeconds in which a thread awaited a disk.
	HostKernelSeconds   Counter = "host_kernel_seconds"
	HostDiskWaitSeconds Counter = "host_disk_wait_seconds"
	// HostStealSeconds is the time for which a hypervisor withheld a runnable core.
	HostStealSeconds Counter = "host_steal_seconds"
)

// Counters of the nodes' links.
const (
	UplinkBytes   Counter = "uplink_bytes"
	DownlinkBytes Counter = "downlink_bytes"
	// LostCapacityBytes is the uplink capacity that slow links took away.
	LostCapacityBytes Counter = "lost_capacity_bytes"
)

// DeviceReadBytes is what the nodes read from the disk, and not from the page cache.
const DeviceReadBytes Counter = "device_read_bytes"

// Counters that the processes report.
const (
	// CopyReads are the fetches that a whole copy served, Fills those that a copy or another gateway did, and NodeFetches
	// those that asked for slivers.
	CopyReads   Counter = "copy_reads"
	Fills       Counter = "fills"
	NodeFetches Counter = "node_fetches"
	// RestoredBytes are the missing pairs that nodes verified and wrote.
	RestoredBytes Counter = "restored_bytes"
)

// TrafficClasses are the values of the class label in the nodes' metrics, in order of priority.
var TrafficClasses = []string{"control", "read", "stream", "write", "repair", "handover"}

// SplitUplinkBytes divides the bytes counted at the shapers among the traffic classes, in proportion to what the nodes
// report, so that each class bears its share of the headers. It returns nil if the nodes report nothing.
func (i *Interval) SplitUplinkBytes() map[string]float64 {
	reportedBytes := 0.0
	for _, class := range TrafficClasses {
		reportedBytes += i.Counters[GetClassCounter(class)]
	}
	if reportedBytes == 0 {
		return nil
	}
	classBytes := make(map[string]float64, len(TrafficClasses))
	for _, class := range TrafficClasses {
		classBytes[class] = i.Counters[UplinkBytes] * i.Counters[GetClassCounter(class)] / reportedBytes
	}
	return classBytes
}

// GetMovedBytes returns the uplink bytes of handover and repair.
func (i *Interval) GetMovedBytes() float64 {
	classBytes := i.SplitUplinkBytes()
	return classBytes["handover"] + classBytes["repair"]
}

// GetClassCounter returns the counter of the bytes that nodes report having sent in a traffic class.
func GetClassCounter(class string) Counter { return Counter("class_" + class + "_bytes") }

// Interval is the measurements of one second, or the sum of several.
type Interval struct {
	// Latency is by scheduled send time, and Refusals by the attempt's start time.
	Latency  map[Group]Histogram
	Refusals Histogram
	// Lag is the delay from a request's scheduled send time until the generator started it.
	Lag      Histogram
	Counters map[Counter]float64
}

// NewInterval returns an empty interval.
func NewInterval() *Interval {
	return &Interval{Latency: map[Group]Histogram{}, Refusals: Histogram{}, Lag: Histogram{}, Counters: map[Counter]float64{}}
}

// GetHistogram returns the latencies of one group, for updating.
func (i *Interval) GetHistogram(group Group) Histogram {
	if i.Latency[group] == nil {
		i.Latency[group] = Histogram{}
	}
	return i.Latency[group]
}

// SelectLatency returns the latencies of the groups that match.
func (i *Interval) SelectLatency(matches func(Group) bool) Histogram {
	selected := Histogram{}
	for group, histogram := range i.Latency {
		if matches(group) {
			selected.Merge(histogram)
		}
	}
	return selected
}

// Merge adds the measurements of other.
func (i *Interval) Merge(other *Interval) {
	for group, histogram := range other.Latency {
		i.GetHistogram(group).Merge(histogram)
	}
	i.Refusals.Merge(other.Refusals)
	i.Lag.Merge(other.Lag)
	for counter, value := range other.Counters {
		i.Counters[counter] += value
	}
}

// Recorder collects the intervals of one run. It is safe for concurrent use.
type Recorder struct {
	// StartTime is the end of the warm-up.
	StartTime time.Time

	mutex   sync.Mutex
	seconds []*Interval
	// outside has the warm-up and the time after the run, where only wrong answers count.
	outside *Interval
}

// NewRecorder returns a recorder for the run that begins at startTime.
func NewRecorder(startTime time.Time, duration time.Duration) *Recorder {
	r := &Recorder{StartTime: startTime, seconds: make([]*Interval, duration/time.Second), outside: NewInterval()}
	for index := range r.seconds {
		r.seconds[index] = NewInterval()
	}
	return r
}

// GetEndTime returns the end of the run.
func (r *Recorder) GetEndTime() time.Time {
	return r.StartTime.Add(time.Duration(len(r.seconds)) * time.Second)
}

// Record calls update with the interval that contains the time at.
func (r *Recorder) Record(at time.Time, update func(*Interval)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval := r.outside
	if elapsed := at.Sub(r.StartTime); elapsed >= 0 && int(elapsed/time.Second) < len(r.seconds) {
		interval = r.seconds[elapsed/time.Second]
	}
	update(interval)
}

// Finish returns one interval per second. Nothing may be recorded afterwards.
func (r *Recorder) Finish() []*Interval {
	r.seconds[0].Counters[WrongAnswers] += r.outside.Counters[WrongAnswers]
	return r.seconds
}
