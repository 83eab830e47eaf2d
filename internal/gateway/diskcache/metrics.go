package diskcache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type errorCause string

const (
	causeCorrupt errorCause = "corrupt"
	causeTimeout errorCause = "timeout"
	causeIO      errorCause = "io"
)

type removalCause string

const (
	causeEvicted   removalCause = "evicted"
	causeRevoked   removalCause = "revoked"
	causeUnchecked removalCause = "unchecked"
	causeInvalid   removalCause = "invalid"
)

type metrics struct {
	readBytes, writtenBytes, droppedWrites, sweeps prometheus.Counter
	errors, removedFiles                           *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, c *Cache) *metrics {
	const prefix = "gimbal_disk_cache_"
	factory := promauto.With(registerer)
	getOptions := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: prefix + name + "_total", Help: help}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "bytes", Help: "Size of the files; an estimate after a start."},
		func() float64 { return float64(c.getSize()) })
	m := &metrics{
		readBytes:     factory.NewCounter(getOptions("read_bytes", "Content that was read and verified.")),
		writtenBytes:  factory.NewCounter(getOptions("written_bytes", "Size of the files that were written.")),
		droppedWrites: factory.NewCounter(getOptions("dropped_writes", "Stripes that were not written, because the disk was slow or full.")),
		sweeps:        factory.NewCounter(getOptions("sweeps", "Completed checks of all cached blobs.")),
		errors:        factory.NewCounterVec(getOptions("errors", "Failed operations."), []string{"cause"}),
		removedFiles:  factory.NewCounterVec(getOptions("removed_files", "Files that were removed."), []string{"cause"}),
	}
	for _, cause := range []errorCause{causeCorrupt, causeTimeout, causeIO} {
		m.errors.WithLabelValues(string(cause))
	}
	for _, cause := range []removalCause{causeEvicted, causeRevoked, causeUnchecked, causeInvalid} {
		m.removedFiles.WithLabelValues(string(cause))
	}
	return m
}
