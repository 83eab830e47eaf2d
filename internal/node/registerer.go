package node

import "github.com/prometheus/client_golang/prometheus"

// scopedRegisterer remembers the collectors of one service, so that the next can register its own.
// With a nil parent it registers nothing.
type scopedRegisterer struct {
	parent     prometheus.Registerer
	collectors []prometheus.Collector
}

func (r *scopedRegisterer) Register(collector prometheus.Collector) error {
	if r.parent == nil {
		return nil
	}
	r.collectors = append(r.collectors, collector)
	return r.parent.Register(collector)
}

func (r *scopedRegisterer) MustRegister(collectors ...prometheus.Collector) {
	for _, collector := range collectors {
		if err := r.Register(collector); err != nil {
			panic(err)
		}
	}
}

func (r *scopedRegisterer) Unregister(collector prometheus.Collector) bool {
	return r.parent != nil && r.parent.Unregister(collector)
}

func (r *scopedRegisterer) unregisterAll() {
	for _, collector := range r.collectors {
		r.Unregister(collector)
	}
}
