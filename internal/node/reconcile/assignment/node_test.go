package assignment_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait/waittest"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestFreshnessExpiresDuringASuspend(t *testing.T) {
	for suspendDuration, isFresh := range map[time.Duration]bool{0: true, wire.FreshnessWindow: false} {
		cluster := committeetest.New(t, blob.GetDefaultParams(), 4)
		node := assignmenttest.NewNode(t, cluster, cluster.Committee.Members[0].ID, assignmenttest.OpenStore(t, cluster.Committee.Params))
		node.SetSyncTime(0, new(waittest.GetPastTime(t, suspendDuration, 0)))
		require.Equal(t, isFresh, node.IsFresh(0), "freshness after a suspend of %s", suspendDuration)
	}
}
