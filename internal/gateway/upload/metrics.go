package upload

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	receivedBytes      prometheus.Counter
	encodedGroups      prometheus.Counter
	failedTransfers    prometheus.Counter
	abandonedTransfers prometheus.Counter
	pauseSeconds       prometheus.Counter
	backgroundWrites   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "gimbal_upload_" + name, Help: help})
	}
	return &metrics{
		receivedBytes:      newCounter("received_bytes_total", "Content bytes spooled."),
		encodedGroups:      newCounter("encoded_groups_total", "Groups encoded for sending, including repeats for slow nodes."),
		failedTransfers:    newCounter("failed_transfers_total", "Transfers of a blob's pairs to a node that failed."),
		abandonedTransfers: newCounter("abandoned_transfers_total", "Transfers to a slow node that were left to repair."),
		pauseSeconds:       newCounter("pause_seconds_total", "Time for which uploads paused to let slow nodes catch up."),
		backgroundWrites: factory.NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_upload_background_writes", Help: "Certified writes that are still sending to their last shards.",
		}),
	}
}
