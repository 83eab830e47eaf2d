package report

import (
	"cmp"
	"slices"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

// maxListedHostCount limits the hosts in the text; JSON has all of them.
const maxListedHostCount = 5

// HostRow is one host's part of the main run. P99 is not measured on a host without a load generator.
type HostRow struct {
	Index           int   `json:"index"`
	Failures        int64 `json:"failures"`
	P99             Value `json:"background_p99_ms"`
	IdlePercent     Value `json:"idle_percent"`
	StealPercent    Value `json:"steal_percent"`
	KernelPercent   Value `json:"kernel_percent"`
	DiskWaitPercent Value `json:"disk_wait_percent"`
}

// summarizeHosts returns the hosts of a distributed lab by descending failures, and then by descending p99.
func summarizeHosts(result *measure.Result) (rows []HostRow) {
	for index, total := range getMainRun(result).HostTotals {
		cpuSeconds := total.Counters[measure.HostCPUSeconds]
		rows = append(rows, HostRow{
			Index: index, Failures: total.SelectLatency(isRead).GetFailureCount(), P99: getP99(total, isBackground),
			IdlePercent:     100 * divide(total.Counters[measure.HostIdleSeconds], cpuSeconds),
			StealPercent:    100 * divide(total.Counters[measure.HostStealSeconds], cpuSeconds),
			KernelPercent:   100 * divide(total.Counters[measure.HostKernelSeconds], cpuSeconds),
			DiskWaitPercent: 100 * divide(total.Counters[measure.HostDiskWaitSeconds], cpuSeconds),
		})
	}
	slices.SortFunc(rows, func(a, b HostRow) int {
		return cmp.Or(cmp.Compare(b.Failures, a.Failures), cmp.Compare(b.P99, a.P99), cmp.Compare(a.Index, b.Index))
	})
	return rows
}

func (r *Report) addHosts(table Table) {
	if len(r.Hosts) > 0 {
		table.AddHeader("Slowest hosts", "Failed", "p99 ms", "Idle %", "Steal %", "Kernel %", "Disk wait %")
	}
	for _, row := range r.Hosts[:min(len(r.Hosts), maxListedHostCount)] {
		table.AddRow(row.Index, row.Failures, row.P99, row.IdlePercent, row.StealPercent, row.KernelPercent, row.DiskWaitPercent)
	}
}
