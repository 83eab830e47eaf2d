package peers

import (
	"fmt"
	"io"
	"strings"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/report"
)

// Comparison is the outcome of Compare.
type Comparison struct {
	Seed              uint64        `json:"seed"`
	CongestionControl string        `json:"congestion_control"`
	Deviations        []string      `json:"deviations"`
	Rows              []Row         `json:"rows"`
	Transfers         []TransferRow `json:"transfers"`
	Targets           []Target      `json:"targets"`
}

// Row is one system on one kind of work.
type Row struct {
	System                 string           `json:"system"`
	Work                   string           `json:"work"`
	ReadsPerSecond         report.Value     `json:"reads_per_second"`
	P50                    report.Value     `json:"p50_ms"`
	P99                    report.Value     `json:"p99_ms"`
	ErrorPercent           report.Value     `json:"error_percent"`
	NodeBytesPerByte       report.Value     `json:"node_bytes_per_byte"`
	CPUSecondsPerGB        report.Value     `json:"cpu_seconds_per_gb"`
	CPUMillisecondsPerRead report.Value     `json:"cpu_ms_per_read"`
	LagP99                 report.Value     `json:"generator_lag_p99_ms"`
	FailureCauses          map[string]int64 `json:"failure_causes"`
	IsRebuildingAtEnd      bool             `json:"is_rebuilding_at_end"`
}

// Target is a limit for one of Gimbal's values.
type Target struct {
	Description string         `json:"description"`
	Value       report.Value   `json:"value"`
	Limit       report.Value   `json:"limit"`
	IsMinimum   bool           `json:"is_minimum,omitempty"`
	Verdict     report.Verdict `json:"verdict"`
}

func newRow(system, work string, run *measure.Run) Row {
	total := run.Sum(func(int) bool { return true })
	latency := total.SelectLatency(func(measure.Group) bool { return true })
	deliveredBytes := total.Counters[measure.DeliveredBytes]
	return Row{
		System: system, Work: work, FailureCauses: run.FailureCauses,
		ReadsPerSecond: report.Value(latency.GetCount()-latency.GetFailureCount()) /
			report.Value(len(run.Seconds)),
		P50:              report.Value(latency.GetQuantile(0.5)),
		P99:              report.Value(latency.GetQuantile(0.99)),
		ErrorPercent:     100 * report.Value(latency.GetFailureCount()) / report.Value(latency.GetCount()),
		NodeBytesPerByte: report.Value(total.Counters[measure.UplinkBytes] / deliveredBytes),
		CPUSecondsPerGB:  report.Value(run.GetServerCPUSeconds() / deliveredBytes * 1e9),
		CPUMillisecondsPerRead: report.Value(1000*run.GetServerCPUSeconds()) /
			report.Value(latency.GetCount()-latency.GetFailureCount()),
		LagP99: report.Value(total.Lag.GetQuantile(0.99)),
	}
}

// findRow returns a row of values that are not measured if the system did not do the work.
func (c *Comparison) findRow(system, work string) Row {
	for _, row := range c.Rows {
		if row.System == system && row.Work == work {
			return row
		}
	}
	return Row{P99: notMeasured, ErrorPercent: notMeasured, CPUSecondsPerGB: notMeasured, CPUMillisecondsPerRead: notMeasured}
}

func (c *Comparison) addReadTargets() {
	steady, degraded := c.findRow("gimbal", Steady), c.findRow("gimbal", SlowRebuild)
	minioP99 := c.findRow("minio", Steady).P99
	addTarget := func(description string, value, limit report.Value) {
		c.Targets = append(c.Targets, Target{Description: description, Value: value, Limit: limit})
	}
	addTarget("steady p99 ms: 30% of MinIO's", steady.P99, 0.3*minioP99)
	addTarget("steady p99 ms: half of replicated SeaweedFS's", steady.P99, c.findRow(replicatedSeaweedFS, Steady).P99/2)
	addTarget("slow-rebuild p99 ms: a third of MinIO's steady p99", degraded.P99, minioP99/3)
	addTarget("slow-rebuild errors, percent: none", degraded.ErrorPercent, 0)
	addTarget("cold CPU s/GB: 40% of SeaweedFS's",
		c.findRow("gimbal", ColdCPU).CPUSecondsPerGB, 0.4*c.findRow("seaweedfs", ColdCPU).CPUSecondsPerGB)
	addTarget("cached CPU s/GB: nginx's",
		c.findRow("gimbal", CachedCPU).CPUSecondsPerGB, c.findRow("nginx", CachedCPU).CPUSecondsPerGB)
	for _, work := range []string{SmallCPU, SmallLight} {
		addTarget(work+" ms per read: half of replicated SeaweedFS's",
			c.findRow("gimbal", work).CPUMillisecondsPerRead,
			c.findRow(replicatedSeaweedFS, work).CPUMillisecondsPerRead/2)
	}
}

func (c *Comparison) evaluateTargets() {
	if len(c.Rows) > 0 {
		c.addReadTargets()
	}
	c.addTransferTargets()
	for index, target := range c.Targets {
		if target.IsMinimum {
			target.Value, target.Limit = target.Limit, target.Value
		}
		switch {
		case target.Value <= target.Limit:
			c.Targets[index].Verdict = report.Pass
		case target.Value > target.Limit:
			c.Targets[index].Verdict = report.Fail
		default:
			c.Targets[index].Verdict = report.NotMeasured
		}
	}
}

// WriteText writes the comparison for a terminal.
func (c *Comparison) WriteText(output io.Writer) error {
	table := report.NewTable(output)
	title := fmt.Sprintf("Peer comparison, seed %d, congestion control %s", c.Seed, c.CongestionControl)
	table.AddRow(strings.Join(append([]string{title}, c.Deviations...), "; "))
	if len(c.Rows) > 0 {
		table.AddHeader("Work", "System", "Reads/s", "p50 ms", "p99 ms", "Errors %", "Node bytes per byte",
			"CPU s/GB", "CPU ms/read", "Lag p99 ms", "Notes")
	}
	for _, work := range []string{Steady, SlowRebuild, ColdCPU, CachedCPU, SmallCPU, SmallLight} {
		for _, row := range c.Rows {
			if row.Work == work {
				table.AddRow(work, row.System, row.ReadsPerSecond, row.P50, row.P99, row.ErrorPercent,
					row.NodeBytesPerByte,
					row.CPUSecondsPerGB, row.CPUMillisecondsPerRead, row.LagP99, row.getNotes())
			}
		}
	}
	c.addTransferRows(table)
	table.AddHeader("Target", "Gimbal", "Limit", "Verdict")
	for _, target := range c.Targets {
		table.AddRow(target.Description, target.Value, target.Limit, target.Verdict)
	}
	return table.Flush()
}

func (r Row) getNotes() string {
	var notes []string
	if r.Work == SlowRebuild && !r.IsRebuildingAtEnd {
		notes = append(notes, "the rebuild ended during the run")
	}
	for cause, count := range r.FailureCauses {
		notes = append(notes, fmt.Sprintf("%s: %d", cause, count))
	}
	return strings.Join(notes, "; ")
}
