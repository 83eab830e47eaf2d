package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
)

func TestRemovalWaitsOnlyIfItCanEndWithoutTheOperator(t *testing.T) {
	status := control.Status{Nodes: []control.NodeStatus{
		{ID: "pending", Flags: []string{"removed"}},
		{ID: "blocked", Flags: []string{"removed"}, IsRemovalBlocked: true},
		{ID: "activated"},
	}}
	pending, err := findPendingRemovals(status, []committee.NodeID{"pending", "unregistered"})
	require.NoError(t, err)
	require.Equal(t, []committee.NodeID{"pending"}, pending)
	_, err = findPendingRemovals(status, []committee.NodeID{"pending", "blocked"})
	require.ErrorContains(t, err, "node blocked is still needed")
	_, err = findPendingRemovals(status, []committee.NodeID{"activated"})
	require.ErrorContains(t, err, "was cancelled")
}
