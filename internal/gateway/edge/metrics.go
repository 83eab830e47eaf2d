package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/internal/base/route"
)

type metrics struct{ hedges *prometheus.CounterVec }

func newMetrics(registerer prometheus.Registerer, u *Upstream) *metrics {
	const prefix = "gimbal_edge_"
	factory := promauto.With(registerer)
	for state, name := range []string{route.StateHealthy: "healthy", route.StateSuspended: "suspended", route.StateUnreachable: "unreachable"} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: prefix + "gateways", Help: "Known gateways by state.", ConstLabels: prometheus.Labels{"state": name},
		}, func() (count float64) {
			for _, member := range u.gateways.Load().members {
				if u.selector.GetState(member.route) == route.State(state) {
					count++
				}
			}
			return count
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "ready", Help: "1 while a gateway has confirmed the blocklist."}, func() float64 {
		if u.CheckReadiness() != nil {
			return 0
		}
		return 1
	})
	return &metrics{hedges: factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "hedges_total", Help: "Requests for a fetch to a further gateway, by the fault of the previous one.",
	}, []string{"cause"})}
}
