package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
)

func TestSourceReportsTheStateOfItsFormerSlots(t *testing.T) {
	type slots = map[int]committee.ShardSet
	all, tracker := committee.NewFullSet(5), completeness{partitions: make([]partitionCompleteness, 1)}
	// After a disk replacement, shards 0 and 4 are rebuilt, 1 lacks a missed write, 2 lacks older pairs, and 3 is unscanned.
	tracker.markDamaged(0, committee.NewShardSet(0, 1, 3))
	report := membership.NodeReport{
		IncompleteSlots: slots{0: committee.NewShardSet(1, 2, 3)}, BehindSlots: slots{0: committee.NewShardSet(1)},
		MissingSlots: slots{0: committee.NewShardSet(2)},
	}
	tracker.fillReport(&report, []assignment.PartitionRoles{{Owned: all}})
	require.Equal(t, slots{0: committee.NewShardSet(2, 3)}, report.MissingSlots)

	tracker.markDamaged(0, committee.NewShardSet(4))
	report = membership.NodeReport{HeldSlots: slots{0: all}}
	tracker.fillReport(&report, []assignment.PartitionRoles{{SourceShards: all}})
	require.Equal(t, slots{0: committee.NewShardSet(2, 3)}, report.PartialSlots)
	require.Equal(t, slots{0: committee.NewShardSet(3, 4)}, report.DamagedSlots)
}
