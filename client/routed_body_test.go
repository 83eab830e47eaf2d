package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/route"
)

func (c *routedCluster) setAllFaults(fault gatewayFault) {
	for index := range routedGatewayCount {
		c.setFault(index, fault)
	}
}

// Bug 6160.
func TestDownloadProgressesWhileEveryGatewayLooksSilent(t *testing.T) {
	for name, setFaults := range map[string]func(context.Context, *routedCluster){
		"late probes": func(_ context.Context, c *routedCluster) {
			c.setAllFaults(gatewayFault{bodyDelay: 500 * time.Millisecond, probeDelay: 100 * time.Millisecond})
		},
		"periodic pauses": func(ctx context.Context, c *routedCluster) {
			for isPaused := true; ctx.Err() == nil; isPaused = !isPaused {
				c.setAllFaults(gatewayFault{bodyDelay: 150 * time.Millisecond, isPaused: isPaused})
				time.Sleep(100 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRoutedCluster(t, true, func(c *routedCluster) {
				c.warmUp(t)
				id, _ := c.addBlob(200_000)
				ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
				defer cancel()
				go setFaults(ctx, c)
				time.Sleep(time.Millisecond)
				_, err := c.Get(ctx, id)
				require.NoError(t, err)
				require.LessOrEqual(t, len(c.takeRequests()), 10)
			})
		})
	}
}

// Bug 6160.
func TestDownloadPrefersItsGatewayToOnesWithLateProbes(t *testing.T) {
	runWithRoutedCluster(t, true, func(c *routedCluster) {
		c.warmUp(t)
		id, ranks := c.addBlob(200_000)
		c.setAllFaults(gatewayFault{probeDelay: 100 * time.Millisecond})
		for _, g := range c.router.gateways {
			g.setState(route.StateSuspended)
		}
		c.setFault(ranks[0], gatewayFault{bodyDelay: 300 * time.Millisecond, probeDelay: 100 * time.Millisecond})
		indexes, _ := c.readBlob(t, id)
		require.Equal(t, ranks[:1], indexes)

		c.setFault(ranks[0], gatewayFault{bodyDelay: time.Hour, probeDelay: time.Hour})
		indexes, duration := c.readBlob(t, id)
		require.Equal(t, ranks[:2], indexes)
		require.Less(t, duration, 2*lateSubstituteDelay)
	})
}

// Bug 6161.
func TestReadLeavesAPausedGatewayOnceAnotherHasRestarted(t *testing.T) {
	for name, pauseDelay := range map[string]time.Duration{"before the response": 0, "in the body": 5 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runWithRoutedCluster(t, true, func(c *routedCluster) {
				c.warmUp(t)
				id, ranks := c.addBlob(1 << 20)
				c.setAllFaults(gatewayFault{isDead: true})
				_, err := c.Get(context.Background(), id)
				require.Error(t, err)
				c.setFault(ranks[0], gatewayFault{bodyDelay: time.Millisecond, isPaused: pauseDelay == 0})
				time.AfterFunc(pauseDelay, func() { c.setFault(ranks[0], gatewayFault{isPaused: true}) })
				time.AfterFunc(time.Second, func() { c.setFault(ranks[1], gatewayFault{}) })
				_, duration := c.readBlob(t, id)
				require.Less(t, duration, 2*time.Second)
			})
		})
	}
}

// Bug 6162.
func TestIdleReaderDoesNotProlongTheProbationOfItsGateway(t *testing.T) {
	runWithRoutedCluster(t, true, func(c *routedCluster) {
		c.warmUp(t)
		id, ranks := c.addBlob(200_000)
		idleReader, err := c.OpenRange(context.Background(), id, 0, ToEnd)
		require.NoError(t, err)
		defer idleReader.Close()
		c.setFault(ranks[0], gatewayFault{bodyDelay: 15 * time.Millisecond})
		for range 20 {
			c.readBlob(t, id)
		}
		indexes, _ := c.readBlob(t, id)
		require.Equal(t, ranks[1:2], indexes)
		c.setFault(ranks[0], gatewayFault{})
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			indexes, _ = c.readBlob(t, id)
		}
		require.Equal(t, ranks[:1], indexes)
	})
}
