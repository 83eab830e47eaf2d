package peers

import (
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/report"
)

// Comparison is the outcome of Compare.
type Comparison struct {
	Seed       uint64   `json:"seed"`
	Deviations []string `json:"deviations"`
	Rows       []Row    `json:"rows"`
	Targets    []Target `json:"targets"`
}

// Row is one system on one kind of work.
type Row struct {
	System            string           `json:"system"`
	Work              string           `json:"work"`
	ReadsPerSecond    report.Value     `json:"reads_per_second"`
	P50               report.Value     `json:"p50_ms"`
	P99               report.Value     `json:"p99_ms"`
	ErrorPercent      report.Value     `json:"error_percent"`
	NodeBytesPerByte  report.Value     `json:"node_bytes_per_byte"`
	CPUSecondsPerGB   report.Value     `json:"cpu_seconds_per_gb"`
	LagP99            report.Value     `json:"generator_lag_p99_ms"`
	FailureCauses     map[string]int64 `json:"failure_causes"`
	IsRebuildingAtEnd bool             `json:"is_rebuilding_at_end"`
}

// Target is an upper limit for one of Gimbal's values.
type Target struct {
	Description string         `json:"description"`
	Value       report.Value   `json:"value"`
	Limit       report.Value   `json:"limit"`
	Verdict     report.Verdict `json:"verdict"`
}

func newRow(system, work string, run *measure.Run) Row {
	total := run.Sum(func(int) bool { return true })
	latency := total.SelectLatency(func(measure.Group) bool { return true })
	deliveredBytes := total.Counters[measure.DeliveredBytes]
	return Row{
		System: system, Work: work, FailureCauses: run.FailureCauses,
		ReadsPerSecond:   report.Value(latency.GetCount()-latency.GetFailureCount()) / report.Value(len(run.Seconds)),
		P50:              report.Value(latency.GetQuantile(0.5)),
		P99:              report.Value(latency.GetQuantile(0.99)),
		ErrorPercent:     100 * report.Value(latency.GetFailureCount()) / report.Value(latency.GetCount()),
		NodeBytesPerByte: report.Value(total.Counters[measure.UplinkBytes] / deliveredBytes),
		CPUSecondsPerGB:  report.Value(run.GetServerCPUSeconds() / deliveredBytes * 1e9),
		LagP99:           report.Value(total.Lag.GetQuantile(0.99)),
	}
}

// findRow returns a row of values that are not measured if the system did not do the work.
func (c *Comparison) findRow(system, work string) Row {
	for _, row := range c.Rows {
		if row.System == system && row.Work == work {
			return row
		}
	}
	missing := report.Value(math.NaN())
	return Row{P99: missing, ErrorPercent: missing, CPUSecondsPerGB: missing}
}

func (c *Comparison) judgeTargets() {
	minioP99, degraded := c.findRow("minio", Steady).P99, c.findRow("gimbal", SlowRebuild)
	c.Targets = []Target{
		{Description: "steady p99 ms: 40% of MinIO's", Value: c.findRow("gimbal", Steady).P99, Limit: 0.4 * minioP99},
		{Description: "slow-rebuild p99 ms: half of MinIO's steady p99", Value: degraded.P99, Limit: 0.5 * minioP99},
		{Description: "slow-rebuild errors, percent: none", Value: degraded.ErrorPercent},
		{Description: "cold CPU s/GB: half of SeaweedFS's", Value: c.findRow("gimbal", ColdCPU).CPUSecondsPerGB, Limit: 0.5 * c.findRow("seaweedfs", ColdCPU).CPUSecondsPerGB},
		{Description: "cached CPU s/GB: nginx's", Value: c.findRow("gimbal", CachedCPU).CPUSecondsPerGB, Limit: c.findRow("nginx", CachedCPU).CPUSecondsPerGB},
	}
	for index, target := range c.Targets {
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
	table.AddRow(strings.Join(append([]string{fmt.Sprintf("Peer comparison, seed %d", c.Seed)}, c.Deviations...), "; "))
	table.AddHeader("Work", "System", "Reads/s", "p50 ms", "p99 ms", "Errors %", "Node bytes per byte", "CPU s/GB", "Lag p99 ms", "Notes")
	for _, work := range []string{Steady, SlowRebuild, ColdCPU, CachedCPU} {
		for _, row := range c.Rows {
			if row.Work == work {
				table.AddRow(work, row.System, row.ReadsPerSecond, row.P50, row.P99, row.ErrorPercent, row.NodeBytesPerByte, row.CPUSecondsPerGB, row.LagP99, row.getNotes())
			}
		}
	}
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
