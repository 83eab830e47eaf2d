package download

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// A gateway that finds a node late reports it to the other gateways, which would otherwise each lose a read's hedge
// delay to it. They suspect the node until they have probed it. A report thus decides nothing, and a wrong one costs
// each of them one probe. See journal/design/shared-suspicion.md.
const (
	// suspicionTimeout ends a suspicion that no probe has tested.
	suspicionTimeout = 10 * time.Second
	// All gateways together report at most reportedSharePerSecond of the nodes, so that an overload, in which any node
	// may be late, causes few messages. Each may exceed its part of that by reportBurstCount reports.
	reportedSharePerSecond = 0.05
	reportBurstCount       = 8
	reportTimeout          = time.Second
)

// reportLateNode tells the other gateways of target, unless they have been told.
func (d *Downloader) reportLateNode(target *peer, now time.Time) {
	view := d.config.Agent.GetView()
	addresses := view.RoutingState.FillAddresses
	if len(addresses) < 2 || target.isDown || !target.node.startSuspicion(now) {
		return
	}
	d.reportLimiter.SetLimitAt(now, rate.Limit(reportedSharePerSecond*float64(len(view.Committee.Members))/float64(len(addresses))))
	if !d.reportLimiter.AllowN(now, 1) {
		return
	}
	d.metrics.sentReports.Inc()
	request := rpc.Request{Method: wire.MethodReportLateNode, Class: rpc.ClassRead, Header: []byte(target.member.ID)}
	time.AfterFunc(0, func() { // The caller's read does not wait for the sends.
		for id, address := range addresses {
			if id != d.config.SelfID {
				call := d.config.Client.Endpoint.Start(rpc.Target{Role: identity.RoleGateway, ID: id, Address: address}, request, discardingReceiver{})
				time.AfterFunc(reportTimeout, call.Cancel)
			}
		}
	})
}

// WrapHandler returns a handler that accepts the reports of other gateways, and passes other calls to next.
func (d *Downloader) WrapHandler(next rpc.Handler) rpc.Handler {
	return func(ctx context.Context, call *rpc.Call) error {
		if call.Method != wire.MethodReportLateNode || call.Peer.Role != identity.RoleGateway {
			return next(ctx, call)
		}
		if target := d.routes.Load().nodes[committee.NodeID(call.Header)]; target != nil {
			target.startSuspicion(time.Now())
		}
		return nil
	}
}

// startSuspicion reports whether the node was not suspected before.
func (n *node) startSuspicion(now time.Time) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isNew := !now.Before(n.suspicionEnd)
	n.suspicionEnd = now.Add(suspicionTimeout)
	return isNew
}

type discardingReceiver struct{}

// OnPart implements rpc.Receiver.
func (discardingReceiver) OnPart(part rpc.Part) { part.Release() }

// OnDone implements rpc.Receiver.
func (discardingReceiver) OnDone(error) {}
