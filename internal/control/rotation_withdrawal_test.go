package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 8440: the withdrawn rotation stayed queued under the ID of the one that it had replaced.
func TestWithdrawalCancelsARotationThatHasReplacedAnother(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		first, second := RotateRequest{RequestID: 1, Notice: time.Hour}, RotateRequest{RequestID: 2, Notice: time.Minute}
		requireCall(c, (*Controller).submitRotation, first)
		requireCall(c, (*Controller).submitRotation, second)
		require.Zero(t, requireCall(c, (*Controller).withdrawRotation, second))
		time.Sleep(2 * second.Notice)
		require.Nil(t, c.getStatus().LastRotation)
		_, err := retryCall(c, (*Controller).submitRotation, first)
		require.ErrorContains(t, err, "replaced by one that has failed")
	})
}

func TestWithdrawalOfAReplacedRotationKeepsItsReplacement(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		first, second := RotateRequest{RequestID: 1, Notice: time.Hour}, RotateRequest{RequestID: 2, Notice: time.Minute}
		requireCall(c, (*Controller).submitRotation, first)
		requireCall(c, (*Controller).submitRotation, second)
		require.Zero(t, requireCall(c, (*Controller).withdrawRotation, first))
		time.Sleep(2 * second.Notice)
		require.NotNil(t, c.getStatus().LastRotation)
	})
}
