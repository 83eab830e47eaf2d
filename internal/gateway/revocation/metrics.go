package revocation

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// markActive records since when the tables should have been current. The zero time means that nobody needs them.
func (f *Feed) markActive(startTime time.Time) { f.activeTime.Store(&startTime) }

// RegisterMetrics exports the state of the worst partition. registerer may be nil, and getCommittee may return nil.
func (f *Feed) RegisterMetrics(registerer prometheus.Registerer, getCommittee func() *committee.Committee) {
	addGauge := func(name, help string, getValue func(*lease.Table) float64) {
		options := prometheus.GaugeOpts{Name: "gimbal_revocation_feed_" + name, Help: help}
		promauto.With(registerer).NewGaugeFunc(options, func() (highest float64) {
			if current := getCommittee(); current != nil {
				for partition := range current.Params.PartitionCount {
					highest = max(highest, getValue(&f.tables[partition]))
				}
			}
			return highest
		})
	}
	addGauge("age_seconds", "Time since the deletions of the most outdated partition were checked; 0 while no read needs them.",
		func(table *lease.Table) float64 {
			if activeTime := *f.activeTime.Load(); !activeTime.IsZero() {
				return wait.GetAge(wait.GetLaterTime(activeTime, table.GetCheckTime())).Seconds()
			}
			return 0
		})
	addGauge("fill_ratio", "Deletions in the fullest partition's table, as a share of the limit beyond which leases end sooner.",
		func(table *lease.Table) float64 {
			return float64(table.GetRevocationCount()) / lease.MaxRevocationCount
		})
}
