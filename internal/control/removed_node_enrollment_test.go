package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/knownbug"
)

func TestOnlyNodeEnrollsAgainAfterItsRevocation(t *testing.T) {
	knownbug.ExpectFailure(t, 3006)
	runClusterTest(t, 1, 0, nil, func(t *testing.T, c *testCluster) {
		nodes := getNodeIDs(0, 1)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Revoke: []identity.Peer{c.processes["n0"].peer}, Remove: nodes, IsForced: true})
		if err != nil {
			// A refusal also keeps the cluster usable.
			require.ErrorIs(t, err, ErrInvalid)
		}
		c.stopNodes(nodes)
		time.Sleep(time.Minute)
		requireCall(c, (*Controller).ApplyChange, Change{AddNodes: c.config.Genesis.Members})
	})
}

func TestNodeEnrollsWithoutAnEpochDuringItsRemoval(t *testing.T) {
	knownbug.ExpectFailure(t, 3007)
	runClusterTest(t, 4, 0, nil, func(_ *testing.T, c *testCluster) {
		c.setProgress(progressNone)
		c.applyChange(Change{Remove: getNodeIDs(0, 1)})
		requireCall(c, (*Controller).ApplyChange, c.stopWitnessMajority())
	})
}
