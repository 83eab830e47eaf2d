package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 7266.
func TestRetryOfARoutedReadAsksAnotherSubstitute(t *testing.T) {
	runWithRoutedCluster(t, true, func(c *routedCluster) {
		c.config.RetryBudget = DefaultRetryBudget
		id, ranks := c.addBlob(1000)
		for _, index := range ranks[:3] {
			c.setFault(index, gatewayFault{refusalCode: "unavailable"})
		}
		indexes, _ := c.readBlob(t, id)
		require.Equal(t, []int{ranks[0], ranks[1], ranks[0], ranks[2], ranks[0], ranks[3]}, indexes)
	})
}

// Bug 7267.
func TestRequestsPassSeveralSilentGateways(t *testing.T) {
	runBesideSilentGateways := func(run func(*routedCluster, ID)) {
		runWithRoutedCluster(t, false, func(c *routedCluster) {
			c.config.RetryBudget, c.config.Token = DefaultRetryBudget, "token"
			id, _ := c.addBlob(1000)
			for index := range 3 {
				c.setFault(index, gatewayFault{isPaused: true})
			}
			run(c, id)
		})
	}
	runBesideSilentGateways(func(c *routedCluster, id ID) {
		indexes, duration := c.readBlob(t, id)
		require.Equal(t, []int{0, 1, 2, 3}, indexes)
		require.Less(t, duration, DefaultStallTimeout)
	})
	runBesideSilentGateways(func(c *routedCluster, id ID) {
		require.ErrorContains(t, c.Delete(context.Background(), id), "status is 200") // The answer of the gateway that runs.
		require.Equal(t, []int{0, 3}, c.takeIndexes())
	})
}
