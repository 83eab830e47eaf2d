package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// windowColumns are the metrics that the text shows for each window; JSON has all of them.
var windowColumns = []string{
	"background_p99_ms", "background_ratio", "cold_ratio", "crowd_ratio", "error_percent",
	"goodput_percent", "node_bytes_per_byte", "served_noise_percent",
}

// summaryColumns are the metrics without which a verdict can mislead. The text repeats them before the verdicts.
var summaryColumns = []string{
	"uncached_background_p99_ms", "control_background_p99_ms", "background_p99_ms", "error_percent",
	"control_cpu_ms_per_read", "cpu_ms_per_read", "server_cores", "steal_percent", "control_copy_read_percent",
	"copy_read_percent", "stored_mb", "moved_mb", "handover_seconds", "repair_seconds", "idle_links_used_percent",
	"idle_cores_used_percent",
}

// Table aligns rows of cells in columns.
type Table struct{ *tabwriter.Writer }

// NewTable returns a table that writes to output on Flush.
func NewTable(output io.Writer) Table { return Table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

// AddRow appends one row.
func (t Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
	}
	_, _ = fmt.Fprintln(t, strings.Join(texts, "\t")) // Flush returns write errors.
}

// AddHeader starts a new table with its own column widths.
func (t Table) AddHeader(cells ...any) {
	t.AddRow()
	t.AddRow(cells...)
}

// WriteText writes the report for a terminal, with the verdicts last.
func (r *Report) WriteText(output io.Writer) error {
	table := NewTable(output)
	table.AddRow(fmt.Sprintf("Scenario %s, seed %d. %s\n%s", r.Scenario, r.Seed, r.Description, r.Setup))
	if len(r.Deviations) > 0 {
		table.AddRow("NOT THE SCENARIO AS DEFINED: " + strings.Join(r.Deviations, "; "))
	}
	r.addEvents(table)
	r.addLatency(table)
	r.addBreakdown(table)
	r.addResources(table)
	r.addHosts(table)
	r.addMetrics(table)
	r.addValues(table, summaryColumns)
	table.AddHeader("Check", "Metric", "Window", "Value", "Bound", "Verdict")
	for _, check := range r.Checks {
		table.AddRow(describeLevel(check.check), check.Metric, check.Window, check.Value, check.Bound, check.Verdict)
	}
	if r.Void {
		table.AddRow("\nVOID: " + r.VoidCause)
	}
	return table.Flush()
}

func describeLevel(check scenario.Check) string {
	switch {
	case check.Precondition:
		return "precondition"
	case check.Must:
		return "must hold"
	}
	return "target"
}

func (r *Report) addEvents(table Table) {
	if len(r.Events) > 0 {
		table.AddHeader("Second", "Event")
	}
	for _, event := range r.Events {
		table.AddRow(fmt.Sprintf("%.1f", float64(event.At)), event.Description)
	}
	if len(r.Handovers) > 0 {
		table.AddHeader("Epoch", "Start s", "Handover s", "Healthy receivers s", "Line rate s", "New owners", "Moved slots", "Receivers p50 s", "p90 s")
	}
	for _, handover := range r.Handovers {
		table.AddRow(handover.Epoch, fmt.Sprintf("%.1f", float64(handover.Start)), handover.Seconds, handover.HealthySeconds, handover.LineRateSeconds,
			handover.NewOwnerCount, handover.MovedSlotCount, handover.ReceiverP50, handover.ReceiverP90)
	}
}

func (r *Report) addLatency(table Table) {
	table.AddHeader("Run", "Requests", "Count", "Failed", "p50 ms", "p99 ms", "p99.9 ms")
	for _, run := range r.Runs {
		for _, row := range run.Latency {
			table.AddRow(run.Name, row.Requests, row.Count, row.Failures, row.P50, row.P99, row.P999)
		}
	}
	for _, run := range r.Runs {
		for _, cause := range slices.Sorted(maps.Keys(run.FailureCauses)) {
			table.AddRow(fmt.Sprintf("Failed in the %s run: %d with %s", run.Name, run.FailureCauses[cause], cause))
		}
	}
}

func (r *Report) addResources(table Table) {
	classes := measure.TrafficClasses
	if _, found := r.Runs[0].UplinkMbit[unclassified]; found {
		classes = []string{unclassified}
	}
	table.AddHeader("Mbit/s", "delivered", strings.Join(classes, "\t"), "Node bytes per byte", "Lag p99 ms")
	for _, run := range r.Runs {
		cells := []any{run.Name, run.DeliveredMbit}
		for _, class := range classes {
			cells = append(cells, run.UplinkMbit[class])
		}
		table.AddRow(append(cells, run.NodeBytesPerByte, run.LagP99)...)
	}
	table.AddHeader("Run", "Role", "Processes", "Cores", "Mean peak MiB", "Max peak MiB")
	for _, run := range r.Runs {
		for _, row := range run.Usage {
			table.AddRow(run.Name, row.Role, row.ProcessCount, row.Cores, row.MeanPeakMiB, row.MaxPeakMiB)
		}
	}
}

// addValues lists the measured metrics among names.
func (r *Report) addValues(table Table, names []string) {
	table.AddRow()
	var cells []any
	for _, name := range names {
		if r.Metrics[name].isMeasured() {
			cells = append(cells, name, r.Metrics[name])
		}
	}
	for row := range slices.Chunk(cells, 6) {
		table.AddRow(row...)
	}
}

func (r *Report) addMetrics(table Table) {
	r.addValues(table, slices.Sorted(maps.Keys(r.Metrics)))
	if len(r.Windows) > 0 {
		table.AddHeader("Window", "Seconds", strings.Join(windowColumns, "\t"))
	}
	for _, window := range r.Windows {
		cells := []any{window.Name, fmt.Sprintf("%d-%d", window.Start, window.End)}
		for _, name := range windowColumns {
			cells = append(cells, window.Metrics[name])
		}
		table.AddRow(cells...)
	}
}
