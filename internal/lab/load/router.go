package load

import (
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

// router sends each read to the owner of its blob, as a routing client does, but without hedging. All reads of a
// generator share what it learns of the gateways. It judges them by their open reads, and not by latency, of which a client
// cannot tell the nodes' part: see journal/design/lab-scenarios.md.
type router struct {
	selector       route.Selector
	gateways       []*route.Gateway
	openCounts     []atomic.Int32
	totalOpenCount atomic.Int32
}

// newRouter names the gateways as cluster.NewSpec does, so that it agrees with them on each owner.
func newRouter(gatewayCount int) *router {
	r := &router{openCounts: make([]atomic.Int32, gatewayCount)}
	for index := range gatewayCount {
		r.gateways = append(r.gateways, route.NewGateway("g"+strconv.Itoa(index)))
	}
	return r
}

func (r *router) selectGateway(request *workload.Request) int {
	key := route.NewKey(request.Blob.ID, int(request.Offset/route.ChunkSize))
	index, _ := r.selector.SelectGateway(key, r.gateways, nil)
	return index
}

// sendRead calls send with the index of the selected gateway. It suspends one that is overloaded or unreachable.
func (r *router) sendRead(request *workload.Request, send func(index int) outcome) outcome {
	index := r.selectGateway(request)
	if route.IsOverloaded(int(r.openCounts[index].Add(1)), int(r.totalOpenCount.Add(1)), len(r.gateways)) {
		r.selector.SuspendGateway(r.gateways[index])
	}
	result := send(index)
	r.openCounts[index].Add(-1)
	r.totalOpenCount.Add(-1)
	if errors.Is(result.err, errConnection) {
		r.selector.SuspendGateway(r.gateways[index])
	}
	return result
}
