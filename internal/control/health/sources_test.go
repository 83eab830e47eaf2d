package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestSourceWithoutAllDataCountsAsFailed(t *testing.T) {
	slots := newSlotSet(0)
	for name, source := range map[string]Node{
		"partial":                    {Epoch: 2, HeldSlots: slots, PartialSlots: slots},
		"damaged":                    {Epoch: 2, HeldSlots: slots, DamagedSlots: slots},
		"damaged without any pair":   {Epoch: 2, DamagedSlots: slots},
		"empty disk":                 {Epoch: 2, HeldSlots: slots, Disk: membership.DiskEmpty},
		"report of an earlier epoch": {Epoch: 1, MissingSlots: slots},
	} {
		input := newInput(t, committeetest.MoveShards("n10", 0))
		input.Nodes["n0"], input.Nodes["n10"] = source, Node{Epoch: 2, AwaitedSlots: slots}
		verdict := Evaluate(input)
		require.Equal(t, 2, verdict.SpareShardCount, name)
		require.False(t, verdict.Partitions[0].Readable.Has(0), name)
		input.Nodes["n10"] = Node{Epoch: 2}
		require.Equal(t, Healthy, Evaluate(input).Health, name)
	}
}

func TestPartialSourceBesideACompleteOneIsNoFailure(t *testing.T) {
	input, slots := newInput(t, committeetest.MoveShards("n10", 0), committeetest.MoveShards("n11", 0)), newSlotSet(0)
	input.Nodes["n0"] = Node{Epoch: 2, HeldSlots: slots}
	input.Nodes["n10"] = Node{Epoch: 2, HeldSlots: slots, PartialSlots: slots}
	input.Nodes["n11"] = Node{Epoch: 2, AwaitedSlots: slots, MissingSlots: slots}
	requireVerdict(t, input, Healthy, 3)
}

func TestNewOwnerOnAReplacedDiskFailsWithoutGracePeriod(t *testing.T) {
	for _, disk := range []membership.DiskState{membership.DiskEmpty, membership.DiskOld} {
		input, slots := newInput(t, committeetest.MoveShards("n10", 0)), newSlotSet(0)
		input.EpochAge, input.Nodes["n10"] = 0, Node{Epoch: 2, Disk: disk, UnsyncedSlots: slots, AwaitedSlots: slots}
		partition := Evaluate(input).Partitions[0]
		require.True(t, partition.Failed.Has(0))
		require.False(t, partition.Readable.Has(0) || partition.Writable.Has(0))
	}
}
