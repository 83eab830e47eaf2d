package control

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestCleanRestartContinuesWithTheNextEpoch(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		c.processes["n3"].stop()
		c.restartController(c.store)
		start := time.Now()
		require.EqualValues(t, 2, c.rotateEpoch(RotateRequest{}).Epoch)
		require.Less(t, time.Since(start), recoveryGracePeriod, "a quorum of intact witnesses needs no grace period")
	})
}

// The accepted owner is down when the controller recovers, so only the checkpoint replicas know of its acceptance.
func TestRolledBackControllerRemembersAnAcceptance(t *testing.T) {
	for _, name := range []string{"wiped", "earlier epoch", "same epoch"} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
				disks := map[string]*controltest.MemoryStore{"wiped": {}, "earlier epoch": c.store.Clone()}
				c.setProgress(progressNone)
				slot, partition, shard := findMovedSlot(t, c.rotateEpoch(RotateRequest{}))
				disks["same epoch"] = c.store.Clone()
				c.setProgress(progressSynced)
				require.NotEmpty(t, c.processes[slot.Owner].agent.GetView().AcceptedPartitions)
				c.processes[slot.Owner].stop()

				c.restartController(disks[name])
				next := c.applyChange(Change{})
				require.EqualValues(t, 3, next.Epoch)
				require.Equal(t, slot.Owner, next.GetSlot(partition, shard).Voter)
			})
		})
	}
}

// crashingStore fails the write that stores the committee of epoch, after the controller has signed it.
type crashingStore struct {
	StateStore
	cluster *testCluster
	epoch   uint64
}

func (s crashingStore) CompareAndSwap(ctx context.Context, version int64, data []byte) (int64, error) {
	newVersion, err := s.StateStore.CompareAndSwap(ctx, version, data)
	s.cluster.mutex.Lock()
	isSigned := s.cluster.committees[s.epoch] != nil
	s.cluster.mutex.Unlock()
	if isSigned {
		<-ctx.Done()
		return 0, errors.New("crashed")
	}
	return newVersion, err
}

func TestSignedButUndeliveredEpochIsSkipped(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		backup := c.store.Clone()
		c.stopController()
		c.startControllerWithStore(crashingStore{recordingStore{c.store, c}, c, 2})
		_, err := c.controller.Load().Rotate(t.Context(), RotateRequest{})
		require.ErrorIs(t, err, ErrUnavailable)
		abandoned := c.getCommittee(2)
		require.NotNil(t, abandoned)

		c.restartController(backup)
		status := c.waitForStatus(func(s Status) bool { return s.IsRotationFinished(2) })
		require.EqualValues(t, 3, status.Epoch)
		require.Positive(t, findNode(status, "n8").SlotCount, "the interrupted rotation continues")
	})
}

// A restored copy of a controller recovers and is then cut off, while the original signs epoch 2.
// No compare-and-swap orders the two.
func TestRivalLeadersNeverShareAnEpoch(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		c.gateway.stop()
		originalStore := c.store.Clone()
		restored, stopRestored := c.controller.Load(), c.stopController
		defer stopRestored()
		c.startControllerWithStore(crashingStore{recordingStore{originalStore, c}, c, 2})
		_, err := retryCall(c, (*Controller).Rotate, RotateRequest{RequestID: 1})
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotNil(t, c.getCommittee(2))
		c.stopController()

		// A higher revision lets the copy replace the original's checkpoints.
		for index := range byte(9) {
			_, err := restored.ChangePolicy(t.Context(), PolicyChange{Block: []blob.ID{{index}}})
			require.NoError(t, err)
		}
		requestRotation(t, restored)
		c.controller.Store(restored)
		require.Greater(t, c.waitForStatus(func(s Status) bool { return s.Epoch > 1 }).Epoch, uint64(2))
	})
}

func TestWipedFormerWitnessesDoNotFoundANewCluster(t *testing.T) {
	runClusterTest(t, 4, 4, nil, func(t *testing.T, c *testCluster) {
		backup := c.store.Clone()
		c.rotateEpoch(RotateRequest{Fraction: 1})
		epoch := c.waitForHandover().Epoch
		for _, disk := range []*controltest.MemoryStore{backup, {}} {
			c.stopController()
			c.gateway.restart(vfs.NewMem())
			for index := range 4 {
				c.processes[committeetest.GetNodeID(index)].restart(vfs.NewMem())
				c.processes[committeetest.GetNodeID(4+index)].isCutOff.Store(true)
			}
			c.restartController(disk)
			time.Sleep(DefaultEvictionTimeout)
			require.Nil(t, c.processes["n0"].agent.GetView())
			// A gateway that has been asleep forwards the first committee.
			for index := range 4 {
				require.NoError(t, c.processes[committeetest.GetNodeID(index)].agent.InstallCommittee(c.getCommittee(1).Bytes()))
			}
			requestRotation(t, c.controller.Load())
			time.Sleep(time.Minute)
			require.EqualValues(t, 1, c.processes["n0"].agent.GetView().Committee.Epoch)
			for _, process := range c.processes {
				process.isCutOff.Store(false)
			}
			require.Equal(t, epoch, c.waitForHandover().Epoch)
		}
	})
}

// Epoch 2 is signed while n0 to n4 (f shards) are cut off. The controller and n5 to n8 are then rolled
// back, so a majority knows only of epoch 1, and it is all that the controller reaches.
func TestMajorityDoesNotCompleteARecovery(t *testing.T) {
	runClusterTest(t, 16, 0, nil, func(t *testing.T, c *testCluster) {
		getProcess := func(index int) *testProcess { return c.processes[committeetest.GetNodeID(index)] }
		c.gateway.stop()
		backup, oldDisks := c.store.Clone(), map[int]vfs.FS{}
		for index := range 9 {
			getProcess(index).isCutOff.Store(index < 5)
			oldDisks[index] = vfs.NewMem()
			_, err := vfs.Clone(getProcess(index).fs, oldDisks[index], "/", "/")
			require.NoError(t, err)
		}
		require.EqualValues(t, 2, c.applyChange(Change{}).Epoch)

		c.stopController()
		for index := range 16 {
			if getProcess(index).isCutOff.Store(index >= 9); index < 9 {
				getProcess(index).restart(oldDisks[index])
			}
		}
		c.restartController(backup)
		_, err := retryCall(c, (*Controller).Rotate, RotateRequest{})
		require.ErrorIs(t, err, ErrUnavailable)
		time.Sleep(time.Minute)
		require.True(t, c.getStatus().IsStalled)

		getProcess(9).isCutOff.Store(false)
		getProcess(10).isCutOff.Store(false)
		require.EqualValues(t, 3, c.applyChange(Change{}).Epoch)
	})
}

// A checkpoint replica that is up but does not store a checkpoint is waited for, however long it takes.
func TestSlowWitnessesDoNotLowerTheQuorum(t *testing.T) {
	runClusterTest(t, 16, 0, nil, func(t *testing.T, c *testCluster) {
		writeErrors := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
		for index := range testParams.GetMaxFaulty() + 1 {
			process := c.processes[committeetest.GetNodeID(index)]
			process.restart(errorfs.Wrap(process.fs, writeErrors))
		}
		writeErrors.On()
		requestRotation(t, c.controller.Load())
		time.Sleep(time.Minute)
		require.Nil(t, c.getCommittee(2))
		writeErrors.Off()
		c.waitForStatus(func(s Status) bool { return s.Epoch == 2 })
	})
}

func TestLostNodesUnblockAClusterWithoutAMajority(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		lost := []committee.NodeID{"n0", "n1", "n2", "n3", "n4"}
		for _, node := range lost {
			c.processes[node].stop()
		}
		c.restartController(c.store)
		_, err := retryCall(c, (*Controller).Rotate, RotateRequest{})
		require.ErrorIs(t, err, ErrUnavailable)
		require.Contains(t, fmt.Sprint(c.getStatus().Warnings), "too few nodes")

		_, err = retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: []committee.NodeID{"n5"}})
		require.ErrorContains(t, err, "is up")
		c.applyChange(Change{DeclareLost: lost})
		status := c.waitForStatus(func(s Status) bool { return s.HandoverComplete })
		require.Equal(t, []string{"lost"}, findNode(status, "n0").Flags)
		require.Zero(t, findNode(status, "n0").SlotCount)
	})
}

func TestFirstEpochWaitsForEveryNodeThatIsNotDeclaredLost(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		// Emptying every disk and the checker's history gives a cluster that has never run.
		c.stopController()
		c.gateway.restart(vfs.NewMem())
		for _, process := range c.processes {
			process.restart(vfs.NewMem())
		}
		c.processes["n3"].stop()
		c.mutex.Lock()
		clear(c.committees)
		clear(c.acceptances)
		clear(c.sentEpochs)
		c.mutex.Unlock()
		c.restartController(&controltest.MemoryStore{})
		time.Sleep(time.Minute)
		_, err := c.controller.Load().GetStatus(t.Context())
		require.ErrorContains(t, err, "such as [n3]")

		require.Zero(t, c.applyChange(Change{DeclareLost: []committee.NodeID{"n3"}}).GetSlotCount("n3"))
		c.waitForStatus(func(s Status) bool { return s.HandoverComplete })
	})
}

func TestNodeCannotForgeState(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		forged := membership.SignDocument(committeetest.GetSigningKey("n0"), membership.Checkpoint{Revision: 99, Epoch: 1, ReservedEpoch: 99})
		for _, collected := range []membership.Documents{{}, {Checkpoint: forged}} {
			_, err := c.controller.Load().ServeHeartbeat(t.Context(), c.processes["n0"].peer,
				membership.Heartbeat{Incarnation: 2, Sequence: 1, IsPoll: true, Epoch: 50, Collected: &collected, Format: 2})
			require.ErrorIs(t, err, ErrInvalid)
		}
		require.EqualValues(t, 2, c.rotateEpoch(RotateRequest{}).Epoch)
	})
}

func TestRestoringAnOldBackupChangesNothing(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		backup, err := c.controller.Load().GetBackup(t.Context())
		require.NoError(t, err)
		c.rotateEpoch(RotateRequest{})
		_, err = c.controller.Load().ChangePolicy(t.Context(), PolicyChange{RevokeTokens: []string{"initial"}})
		require.NoError(t, err)

		c.restartController(&controltest.MemoryStore{})
		_, err = c.controller.Load().RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		require.EqualValues(t, 2, c.waitForHandover().Epoch)
		_, err = c.controller.Load().RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		listing, err := c.controller.Load().ChangePolicy(t.Context(), PolicyChange{})
		require.NoError(t, err)
		require.Empty(t, listing.Tokens)
	})
}

// runSeededTests runs test on a new cluster for each seed. GIMBAL_CONTROL_SEEDS sets their number.
func runSeededTests(t *testing.T, test func(*testing.T, *testCluster, *rand.Rand)) {
	seedCount, err := strconv.Atoi(os.Getenv("GIMBAL_CONTROL_SEEDS"))
	if err != nil {
		seedCount = 20
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runClusterTest(t, 8, 2, nil, func(t *testing.T, c *testCluster) {
				c.latency.Store(int64(20 * time.Millisecond))
				test(t, c, rand.New(rand.NewPCG(seed, 0)))
			})
		})
	}
}

// requestRotation returns without learning whether the request was queued.
func requestRotation(t *testing.T, controller *Controller) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, _ = controller.Rotate(ctx, RotateRequest{RequestID: rand.Uint64(), Fraction: 0.2})
}

// Random earlier disks of the controller are restored while epochs turn and two nodes are cut
// off. recordCommittee and recordAcceptance check the invariants.
func TestRandomRollbacks(t *testing.T) {
	runSeededTests(t, runRandomRollbacks)
}

func runRandomRollbacks(t *testing.T, c *testCluster, random *rand.Rand) {
	disks := []*controltest.MemoryStore{{}}
	pickNode := func() *testProcess { return c.processes[committeetest.GetNodeID(random.IntN(len(c.processes)))] }
	cutOff := []*testProcess{pickNode(), pickNode()}
	for range 60 {
		switch random.IntN(6) {
		case 0, 1:
			requestRotation(t, c.controller.Load())
		case 2:
			disks = append(disks, c.store.Clone())
		case 3:
			c.restartController(disks[max(0, len(disks)-1-random.IntN(3))].Clone())
		case 4:
			index := random.IntN(len(cutOff))
			cutOff[index].isCutOff.Store(false)
			cutOff[index] = pickNode()
			cutOff[index].isCutOff.Store(true)
		case 5:
			node := pickNode()
			node.restart(node.fs)
		}
		time.Sleep(time.Millisecond << random.IntN(13))
	}
	for _, node := range cutOff {
		node.isCutOff.Store(false)
	}
	time.Sleep(2 * time.Second)
	epoch := c.rotateEpoch(RotateRequest{}).Epoch
	c.waitForStatus(func(s Status) bool { return s.Epoch >= epoch && s.HandoverComplete })
}
