package report

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

// minSourcePercent is the share of a band's reads below which the text omits a source.
const minSourcePercent = 2

// latencyBands are ranges of quantiles.
var latencyBands = []struct {
	name      string
	low, high float64
}{{"p25-p75", 0.25, 0.75}, {"p99-p100", 0.99, 1}, {"all", 0, 1}}

// BreakdownRow has the mean milliseconds of the successful background reads of one band that had one source, or "all".
type BreakdownRow struct {
	Band         string           `json:"band"`
	Source       string           `json:"source"`
	Percent      Value            `json:"percent"`
	Milliseconds Value            `json:"ms"`
	Stages       map[string]Value `json:"stages_ms"`
}

func summarizeBreakdown(breakdown measure.Breakdown) (rows []BreakdownRow) {
	for _, band := range latencyBands {
		total, bySource := breakdown.SumBetween(band.low, band.high)
		if len(bySource) > 1 {
			bySource["all"] = total
		}
		for _, source := range slices.SortedFunc(maps.Keys(bySource), func(a, b string) int {
			return cmp.Or(cmp.Compare(bySource[b].ReadCount, bySource[a].ReadCount), cmp.Compare(a, b))
		}) {
			totals := bySource[source]
			row := BreakdownRow{
				band.name, source, 100 * divide(totals.ReadCount, total.ReadCount), divide(totals.Milliseconds, totals.ReadCount),
				map[string]Value{},
			}
			for stage, name := range measure.StageNames {
				row.Stages[name] = divide(totals.StageMilliseconds[stage], totals.ReadCount)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

func (r *Report) addBreakdown(table Table) {
	if slices.ContainsFunc(r.Runs, func(run RunSummary) bool { return len(run.Breakdown) > 0 }) {
		table.AddHeader("Run", "Band", "Source", "%", "Mean ms", strings.Join(measure.StageNames[:], "\t"))
	}
	for _, run := range r.Runs {
		for _, row := range run.Breakdown {
			cells := []any{run.Name, row.Band, row.Source, row.Percent, row.Milliseconds}
			for _, name := range measure.StageNames {
				cells = append(cells, row.Stages[name])
			}
			if row.Percent >= minSourcePercent {
				table.AddRow(cells...)
			}
		}
	}
}

// getReceiverSeconds returns when a share of the handover's receivers held their data.
func getReceiverSeconds(handover measure.Handover, share float64) Value {
	ends := measure.Histogram{}
	for _, member := range handover.Members {
		if member.IsReceiver {
			ends.Add(member.End)
		}
	}
	return Value(ends.GetQuantile(share)/1000) - getSeconds(handover.Start)
}
