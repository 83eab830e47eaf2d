package bench

import (
	"slices"

	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// listDelayedPaths returns the paths that add roundTrips. Packets to the router cannot be delayed, so one direction bears
// the whole round trip, unless both match the path.
func listDelayedPaths(roundTrips scenario.RoundTrips, config network.Config) []network.Path {
	nodes, router, gateways := config.GetHostPrefix(), config.GetRouterPrefix(), config.GetRouterPrefix()
	if config.GatewayCount > 0 {
		gateways = config.GetGatewayPrefix()
	}
	return slices.DeleteFunc([]network.Path{
		{Source: nodes, Destination: nodes, Delay: roundTrips.NodeToNode / 2},
		{Source: gateways, Destination: nodes, Delay: roundTrips.GatewayToNode, Spread: roundTrips.GatewayToNodeSpread},
		{Source: router, Destination: gateways, Delay: roundTrips.EdgeToGateway},
	}, func(path network.Path) bool { return path.Delay+path.Spread == 0 })
}
