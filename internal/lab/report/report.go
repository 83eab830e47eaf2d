package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// maxLagMilliseconds is the generator's p99 lag above which a run is void.
const maxLagMilliseconds = 10

// Report is the outcome of one benchmark. Its JSON form is the output of `bench --json`.
type Report struct {
	Scenario    string `json:"scenario"`
	Description string `json:"description"`
	Seed        uint64 `json:"seed"`
	Setup       string `json:"setup"`
	// Deviations is empty only if the scenario ran as its file defines it.
	Deviations []string         `json:"deviations"`
	Void       bool             `json:"void"`
	VoidCause  string           `json:"void_cause,omitempty"`
	Checks     []CheckResult    `json:"checks"`
	Metrics    map[string]Value `json:"metrics"`
	Windows    []Window         `json:"windows"`
	Runs       []RunSummary     `json:"runs"`
	Handovers  []Handover       `json:"handovers"`
	Events     []Event          `json:"events"`
	Hosts      []HostRow        `json:"hosts,omitempty"`

	result *measure.Result
}

// Window is the metrics of the seconds in [Start, End).
type Window struct {
	Name    string           `json:"name"`
	Start   int              `json:"start_seconds"`
	End     int              `json:"end_seconds"`
	Metrics map[string]Value `json:"metrics"`
}

// RunSummary describes one run.
type RunSummary struct {
	Name          string           `json:"name"`
	Latency       []LatencyRow     `json:"latency"`
	FailureCauses map[string]int64 `json:"failure_causes"`
	// UplinkMbit is the nodes' mean total uplink traffic by class, in Mbit/s.
	UplinkMbit       map[string]Value `json:"uplink_mbit"`
	DeliveredMbit    Value            `json:"delivered_mbit"`
	NodeBytesPerByte Value            `json:"node_bytes_per_byte"`
	LagP99           Value            `json:"generator_lag_p99_ms"`
	Usage            []UsageRow       `json:"usage"`
	Breakdown        []BreakdownRow   `json:"breakdown"`
}

// LatencyRow is the latency of some requests, failed ones included.
type LatencyRow struct {
	Requests string `json:"requests"`
	Count    int64  `json:"count"`
	Failures int64  `json:"failures"`
	P50      Value  `json:"p50_ms"`
	P99      Value  `json:"p99_ms"`
	P999     Value  `json:"p99_9_ms"`
}

// UsageRow is the resources of the processes of one role.
type UsageRow struct {
	Role         string `json:"role"`
	ProcessCount int    `json:"process_count"`
	Cores        Value  `json:"cores"`
	MeanPeakMiB  Value  `json:"mean_peak_mib"`
	MaxPeakMiB   Value  `json:"max_peak_mib"`
}

// Handover is the timing of one rotation, in seconds.
type Handover struct {
	Epoch           uint64 `json:"epoch"`
	Start           Value  `json:"start_seconds"`
	Seconds         Value  `json:"seconds"`
	HealthySeconds  Value  `json:"healthy_receivers_seconds"`
	LineRateSeconds Value  `json:"line_rate_seconds"`
	NewOwnerCount   int    `json:"new_owner_count"`
	MovedSlotCount  int    `json:"moved_slot_count"`
	// ReceiverP50 and ReceiverP90 are when that share of the receivers held their data.
	ReceiverP50 Value `json:"receiver_p50_seconds"`
	ReceiverP90 Value `json:"receiver_p90_seconds"`
}

// Event is something that the lab did to the cluster.
type Event struct {
	At          Value  `json:"at_seconds"`
	Description string `json:"description"`
}

type namedRun struct {
	name string
	run  *measure.Run
}

func listRuns(result *measure.Result) []namedRun {
	runs := []namedRun{
		{"without_caches", result.WithoutCaches}, {"control", result.Control},
		{"without_retries", result.WithoutRetries}, {"test", result.Test},
	}
	return slices.DeleteFunc(runs, func(named namedRun) bool { return named.run == nil })
}

// New evaluates a result that has at least a control run or a test run.
func New(result *measure.Result) *Report {
	s, run := result.Scenario, getMainRun(result)
	r := &Report{
		Scenario: s.Name, Description: s.Description, Seed: result.Seed, Setup: describeSetup(result),
		Deviations: append([]string{}, s.Deviations...),
		Metrics:    computeWindowMetrics(result, 0, len(run.Seconds)),
		Hosts:      summarizeHosts(result),
		result:     result,
	}
	if len(result.HostIndexes) < result.HostCount {
		r.Deviations = append(r.Deviations, fmt.Sprintf("results of %d of %d hosts", len(result.HostIndexes), result.HostCount))
	}
	addRunMetrics(r.Metrics, result)
	if lag := r.Metrics["generator_lag_p99_ms"]; lag > maxLagMilliseconds {
		r.VoidCause = fmt.Sprintf("generator lag p99 is %s ms, expected at most %d", lag, maxLagMilliseconds)
	} else if result.RepairTime == measure.Infinite {
		r.VoidCause = "the first run began before the repair of the corpus had ended"
	}
	for _, window := range listWindows(s, run) {
		start, end := int(window.Start/time.Second), int((min(window.End, s.Duration)+time.Second-1)/time.Second)
		r.Windows = append(r.Windows, Window{window.Name, start, end, computeWindowMetrics(result, start, end)})
	}
	for _, check := range append([]scenario.Check{correctnessCheck}, s.Checks...) {
		evaluated := r.evaluateCheck(check)
		if r.Checks = append(r.Checks, evaluated); check.Precondition && evaluated.Verdict == Fail && r.VoidCause == "" {
			r.VoidCause = fmt.Sprintf("%s is %s, expected %s", check.Metric, evaluated.Value, evaluated.Bound)
		}
	}
	r.Void = r.VoidCause != ""
	for _, named := range listRuns(result) {
		r.Runs = append(r.Runs, summarizeRun(named))
	}
	for _, h := range run.Handovers {
		r.Handovers = append(r.Handovers, Handover{
			h.Epoch, getSeconds(h.Start), getElapsed(h.Start, h.End), getElapsed(h.Start, h.HealthyEnd),
			getSeconds(h.LineRateTime), h.NewOwnerCount, h.MovedSlotCount, getReceiverSeconds(h, 0.5), getReceiverSeconds(h, 0.9),
		})
	}
	for _, event := range run.Events {
		r.Events = append(r.Events, Event{getSeconds(event.At), event.Description})
	}
	slices.SortStableFunc(r.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return r
}

func describeSetup(result *measure.Result) string {
	cluster := result.Scenario.Cluster
	links := "uncapped"
	if cluster.LinkMbit > 0 {
		links = fmt.Sprintf("at %g Mbit/s", cluster.LinkMbit)
	}
	if disk := result.Disk; disk.RandomRead > 0 {
		links += fmt.Sprintf(" on a disk of %.0f MB/s (random reads), %.0f (sequential reads) and %.0f (writes)",
			disk.RandomRead/1e6, disk.SequentialRead/1e6, disk.SequentialWrite/1e6)
	}
	return fmt.Sprintf("%d nodes and %d standby %s, %d gateways with %.0f MB of cache each, %d host(s); %.0f MB stored in %.1f s; runs of %s",
		cluster.Nodes, cluster.Standby, links, cluster.Gateways, cluster.CacheMB, result.HostCount,
		float64(result.CorpusBytes)/1e6, result.LoadTime.Seconds(), result.Scenario.Duration)
}

// listWindows returns the scenario's windows, one for each of several epochs or for the only
// handover, and one for repair.
func listWindows(s *scenario.Scenario, run *measure.Run) []scenario.Window {
	var windows []scenario.Window
	for _, window := range s.Windows {
		if window.End = s.GetEnd(window.End); window.Every == 0 {
			windows = append(windows, window)
			continue
		}
		for number, start := 1, window.Start; start < window.End; number, start = number+1, start+window.Every {
			name := fmt.Sprintf("%s_%d", window.Name, number)
			windows = append(windows, scenario.Window{
				Name: name, Start: start, End: min(start+window.Every, window.End),
			})
		}
	}
	if slices.ContainsFunc(s.Events, func(event scenario.Event) bool { return event.HandoverLoad > 0 }) {
		for index, handover := range run.Handovers {
			window := scenario.Window{Name: fmt.Sprintf("epoch_%d", handover.Epoch), Start: handover.Start, End: s.Duration}
			if index+1 < len(run.Handovers) {
				window.End = run.Handovers[index+1].Start
			}
			windows = append(windows, window)
		}
	}
	if len(run.Handovers) == 1 {
		windows = append(windows, scenario.Window{
			Name: "handover", Start: run.Handovers[0].Start, End: run.Handovers[0].End,
		})
	}
	if run.Repair != nil {
		windows = append(windows, scenario.Window{Name: "repair", Start: run.Repair.Start, End: run.Repair.End})
	}
	return windows
}

var latencyRows = []struct {
	name    string
	matches func(measure.Group) bool
}{
	{"background", isBackground},
	{"background, cold", isCold},
	{"background, < 500 KB", func(g measure.Group) bool { return isBackground(g) && g.Size == measure.Below500KB }},
	{"background, < 2 MB", func(g measure.Group) bool { return isBackground(g) && g.Size == measure.Below2MB }},
	{"background, < 10 MB", func(g measure.Group) bool { return isBackground(g) && g.Size == measure.Below10MB }},
	{"background, ranges", func(g measure.Group) bool { return isRead(g) && g.Kind == measure.Range }},
	{"crowd", isCrowd},
	{"just uploaded", isLive},
	{"reads above 10 MB", func(g measure.Group) bool { return isRead(g) && g.Size == measure.Large }},
	{"uploads", isUpload},
	{"streams, longest wait", isStream},
	{"noise", isNoise},
	{"impaired gateway", func(g measure.Group) bool { return g.IsImpaired }},
}

func summarizeRun(named namedRun) RunSummary {
	total, secondCount := named.run.Sum(selectAll), float64(len(named.run.Seconds))
	getMbit := func(byteCount float64) Value { return divide(byteCount*8/1e6, secondCount) }
	summary := RunSummary{
		Name: named.name, FailureCauses: named.run.FailureCauses, UplinkMbit: map[string]Value{},
		DeliveredMbit:    getMbit(total.Counters[measure.DeliveredBytes]),
		NodeBytesPerByte: divide(total.Counters[measure.UplinkBytes], total.Counters[measure.DeliveredBytes]),
		LagP99:           Value(total.Lag.GetQuantile(0.99)),
		Breakdown:        summarizeBreakdown(named.run.Breakdown),
	}
	for _, row := range latencyRows {
		if h := total.SelectLatency(row.matches); h.GetCount() > 0 {
			summary.Latency = append(summary.Latency, LatencyRow{
				row.name, h.GetCount(), h.GetFailureCount(), Value(h.GetQuantile(0.5)), Value(h.GetQuantile(0.99)), Value(h.GetQuantile(0.999)),
			})
		}
	}
	for class, byteCount := range splitUplinkBytes(total) {
		summary.UplinkMbit[class] = getMbit(byteCount)
	}
	for _, role := range slices.Sorted(maps.Keys(named.run.Usage)) {
		usage := named.run.Usage[role]
		summary.Usage = append(summary.Usage, UsageRow{
			role, usage.ProcessCount, divide(usage.CPUSeconds, secondCount),
			divide(usage.TotalPeakBytes, int64(usage.ProcessCount)<<20), divide(usage.PeakBytes, 1<<20),
		})
	}
	return summary
}
