package control

import (
	"testing"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestDrainOfANodeWithAFailedDiskEnds(t *testing.T) {
	for name, report := range map[string]membership.NodeReport{
		"before the drain": {Epoch: 1},
		"during the drain": {Epoch: 2, HeldSlots: map[int]committee.ShardSet{0: committee.NewShardSet(0)}},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 6, 0, nil, func(_ *testing.T, c *testCluster) {
				c.setProgress(progressCopied)
				c.applyChange(Change{Drain: getNodeIDs(0, 1)})
				report.Disk = membership.DiskFailed
				c.processes["n0"].editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) { heartbeat.Report = &report }))
				c.setProgress(progressReleased)
				c.waitForStatus(func(status Status) bool { return findNode(status, "n0").State == NodeStandby })
			})
		})
	}
}

func TestShardsOnUnreadableDisksAreNeitherReadableNorComplete(t *testing.T) {
	runClusterTest(t, 6, 0, nil, func(_ *testing.T, c *testCluster) {
		c.waitForStatus(func(status Status) bool {
			return status.Health != health.ReadsUnavailable && status.IncompleteSlotCount == 0
		})
		for _, id := range getNodeIDs(0, 6) {
			c.processes[id].editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) {
				heartbeat.Report = &membership.NodeReport{
					Epoch: 1, DiskReport: membership.DiskReport{Disk: membership.DiskFailed, IsDiskUnreadable: true},
				}
			}))
		}
		c.waitForStatus(func(status Status) bool {
			return status.Health == health.ReadsUnavailable && status.IncompleteSlotCount == status.SlotCount
		})
	})
}
