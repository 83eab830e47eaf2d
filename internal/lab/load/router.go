package load

import (
	"errors"
	"strconv"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

// latencyUnitBytes is the content of which a router compares the gateways' latencies.
const latencyUnitBytes = 256 << 10

// router sends each read to the owner of its blob, as a routing client does, but without hedging. All reads of a
// generator share what it learns of the gateways.
type router struct {
	selector route.Selector
	gateways []*route.Gateway
}

// newRouter names the gateways as cluster.NewSpec does, so that it agrees with them on each owner.
func newRouter(gatewayCount int) *router {
	r := new(router)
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

// sendRead calls send with the index of the selected gateway, and records how that answered.
func (r *router) sendRead(request *workload.Request, send func(index int) outcome) outcome {
	index, startTime := r.selectGateway(request), time.Now()
	gateway := r.gateways[index]
	r.selector.BeginRequest(gateway)
	result := send(index)
	r.selector.EndRequest(gateway)
	if result.err == nil {
		r.selector.AddLatency(gateway, time.Since(startTime)/time.Duration(1+request.Length/latencyUnitBytes))
	} else if errors.Is(result.err, errConnection) || errors.Is(result.err, errTimeout) {
		r.selector.SuspendGateway(gateway)
	}
	return result
}
