package assignment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait/waittest"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestFreshnessExpiresDuringASuspend(t *testing.T) {
	for suspendDuration, isFresh := range map[time.Duration]bool{0: true, wire.FreshnessWindow: false} {
		node := Node{partitions: make([]partitionState, 1)}
		node.SetSyncTime(0, new(waittest.GetPastTime(t, suspendDuration, 0)))
		require.Equal(t, isFresh, node.IsFresh(0), "freshness after a suspend of %s", suspendDuration)
	}
}
