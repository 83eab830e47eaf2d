package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestScheduledRotationIsAnnouncedBesideADisconnectedSource(t *testing.T) {
	for name, isDisconnected := range map[string]bool{"disconnected": true, "still releasing": false} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 8, 2, setSchedule, func(t *testing.T, c *testCluster) {
				c.setProgress(progressCopied)
				slot, partition, shard := findMovedSlot(t, c.rotateEpoch(RotateRequest{}))
				heldSlots := map[int]committee.ShardSet{partition: committee.NewShardSet(shard)}
				c.processes[slot.Sources[0]].setHeartbeatEdit(func(heartbeat *membership.Heartbeat) {
					if heartbeat.Report.HeldSlots = heldSlots; isDisconnected {
						heartbeat.Report.DisconnectedSlots = heldSlots
					}
				})
				c.setProgress(progressReleased)
				time.Sleep(time.Until(*c.getStatus().NextRotation) - testInterval/12)
				require.Equal(t, isDisconnected, c.getStatus().IsRotationAnnounced)
			})
		})
	}
}
