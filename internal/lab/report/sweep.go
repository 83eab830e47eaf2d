package report

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
)

// sweepColumns are the metrics that the text shows for each seed.
var sweepColumns = []string{
	"uncached_background_p99_ms", "control_background_p99_ms", "background_ratio", "cold_ratio", "crowd_ratio",
	"error_percent",
}

// Sweep summarizes the reports of one scenario under several seeds.
type Sweep struct {
	// VoidSeeds are left out of Checks.
	VoidSeeds []uint64     `json:"void_seeds"`
	Checks    []SweepCheck `json:"checks"`
	Reports   []*Report    `json:"reports"`
}

// SweepCheck is one check over all seeds that measured it. Of two middle values, Median is the worse.
type SweepCheck struct {
	Metric      string   `json:"metric"`
	Window      string   `json:"window,omitempty"`
	Bound       string   `json:"bound"`
	Must        bool     `json:"must"`
	Median      Value    `json:"median"`
	Worst       Value    `json:"worst"`
	WorstSeed   uint64   `json:"worst_seed"`
	FailedSeeds []uint64 `json:"failed_seeds"`
}

// NewSweep requires at least one report, and the same scenario in all.
func NewSweep(reports []*Report) (*Sweep, error) {
	sweep, first := &Sweep{Reports: reports}, reports[0]
	for _, r := range reports {
		if !reflect.DeepEqual(r.result.Scenario, first.result.Scenario) {
			return nil, fmt.Errorf("seed %d ran another scenario, or other settings, than seed %d", r.Seed, first.Seed)
		}
		if r.Void {
			sweep.VoidSeeds = append(sweep.VoidSeeds, r.Seed)
		}
	}
	for index := range first.Checks {
		sweep.Checks = append(sweep.Checks, summarizeCheck(reports, index))
	}
	return sweep, nil
}

func summarizeCheck(reports []*Report, index int) SweepCheck {
	first := reports[0].Checks[index]
	summary := SweepCheck{
		Metric: first.Metric, Window: first.check.Window, Bound: first.Bound, Must: first.Must,
		Median: notMeasured, Worst: notMeasured,
	}
	measured := slices.DeleteFunc(slices.Clone(reports), func(r *Report) bool {
		return r.Void || !r.Checks[index].Value.isMeasured()
	})
	if len(measured) == 0 {
		return summary
	}
	for _, r := range measured {
		if r.Checks[index].Verdict == Fail {
			summary.FailedSeeds = append(summary.FailedSeeds, r.Seed)
		}
	}
	slices.SortStableFunc(measured, func(a, b *Report) int {
		return cmp.Compare(a.Checks[index].Value, b.Checks[index].Value)
	})
	if first.check.Min != nil {
		slices.Reverse(measured)
	}
	worst := measured[len(measured)-1]
	summary.Median, summary.Worst, summary.WorstSeed = measured[len(measured)/2].Checks[index].Value,
		worst.Checks[index].Value, worst.Seed
	return summary
}

// WriteText writes one row per seed, and one per check.
func (s *Sweep) WriteText(output io.Writer) error {
	table, first := NewTable(output), s.Reports[0]
	table.AddRow(strings.Join(append([]string{fmt.Sprintf("Scenario %s, %d seeds", first.Scenario, len(s.Reports))},
		first.Deviations...), "; "))
	table.AddHeader("Seed", strings.Join(sweepColumns, "\t"), "Void")
	for _, r := range s.Reports {
		cells := []any{r.Seed}
		for _, name := range sweepColumns {
			cells = append(cells, r.Metrics[name])
		}
		table.AddRow(append(cells, r.VoidCause)...)
	}
	table.AddHeader("Check", "Metric", "Window", "Bound", "Median", "Worst", "Seed", "Failed")
	for index, check := range s.Checks {
		table.AddRow(describeLevel(first.Checks[index].check), check.Metric, check.Window, check.Bound, check.Median, check.Worst,
			check.WorstSeed, len(check.FailedSeeds))
	}
	if len(s.VoidSeeds) > 0 {
		table.AddRow(fmt.Sprintf("\nVOID, and left out: seeds %v", s.VoidSeeds))
	}
	return table.Flush()
}

// CheckAll returns the errors of check, which is a method of Report, over all seeds.
func (s *Sweep) CheckAll(check func(*Report) error) (err error) {
	for _, r := range s.Reports {
		if cause := check(r); cause != nil {
			err = errors.Join(err, fmt.Errorf("seed %d: %w", r.Seed, cause))
		}
	}
	return err
}
