package rotation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

func TestRotationThatCannotBePlannedSaysWhy(t *testing.T) {
	m := newModel(t, blob.Params{ShardCount: 16, PartitionCount: 8, StripeSize: 64 << 10}, 20, 0.5)
	request := planner.Request{Mode: planner.ModeReshuffle, Fraction: 0.1}
	for _, member := range m.members {
		request.Drain = append(request.Drain, member.ID)
	}
	input := planner.PlanInput{Previous: m.current, Epoch: m.current.Epoch + 1, Members: m.members, Request: request}
	result, err := m.observeCluster().Plan(input, rotation.Options{IsScheduled: true})
	require.ErrorContains(t, err, "no available node")

	// The controller then starts an epoch that moves nothing, and keeps the earlier remainder.
	result.PlanResult = &planner.PlanResult{Remainder: &request}
	require.True(t, result.Summarize().IsShort)
	require.Contains(t, result.Summarize().Reasons, err.Error())
}
