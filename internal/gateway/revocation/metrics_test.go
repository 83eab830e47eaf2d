package revocation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

func TestMetricsShowTheWorstPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed, registry := NewFeed(), prometheus.NewRegistry()
		current := &committee.Committee{Epoch: 1, Params: blob.Params{PartitionCount: 2}}
		feed.RegisterMetrics(registry, func() *committee.Committee { return current })
		requireValues := func(expectedAge, expectedFillRatio float64) {
			t.Helper()
			families, err := registry.Gather()
			require.NoError(t, err)
			require.Equal(t, expectedAge, families[0].Metric[0].Gauge.GetValue())
			require.Equal(t, expectedFillRatio, families[1].Metric[0].Gauge.GetValue())
		}
		time.Sleep(time.Minute)
		feed.tables[0].AddCopiedPage(current, time.Now(), lease.Page{Revocations: []lease.Revocation{{BlobKey: 1, Epoch: 1}}})
		requireValues(60, 1.0/lease.MaxRevocationCount)
		feed.tables[1].AddCopiedPage(current, time.Now().Add(-3*time.Second), lease.Page{})
		requireValues(3, 1.0/lease.MaxRevocationCount)
		feed.markActive(time.Time{})
		requireValues(0, 1.0/lease.MaxRevocationCount)
	})
}
