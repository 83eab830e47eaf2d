package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vanterra/gimbal/internal/base/wait/waittest"
)

func TestLeaderContactExpiresDuringASuspend(t *testing.T) {
	for suspendDuration, isCurrent := range map[time.Duration]bool{0: true, heartbeatTimeout: false} {
		var agent Agent
		replyTime := waittest.GetPastTime(t, suspendDuration, 0)
		agent.contactTime.Store(&replyTime)
		agent.provisionalRoutingState.Store(&receivedRoutingState{RoutingState{Epoch: 1}, replyTime})
		assert.Equal(t, isCurrent, agent.HasControllerContact(), "contact after a suspend of %s", suspendDuration)
		_, isConfirmed := agent.GetConfirmedRoutingState(1)
		assert.Equal(t, isCurrent, isConfirmed, "provisional advice after a suspend of %s", suspendDuration)
	}
}
