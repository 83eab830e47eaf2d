package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestConversionToFullCountsTheOmittedSliversAsUsed(t *testing.T) {
	newNode := func(storedBytes, omittedBytes int64) *nodeObservation {
		return &nodeObservation{report: membership.NodeReport{
			StoredBytes: storedBytes, FreeBytes: 1000 - storedBytes, Conversion: membership.LayoutReport{OmittedBytes: omittedBytes},
		}}
	}
	observed := observation{snapshot: &snapshot{}, nodes: map[committee.NodeID]*nodeObservation{
		"fits": newNode(580, 290), "exceeds the limit": newNode(600, 300), "exceeds the disk": newNode(800, 400), "no lean pair": newNode(950, 0),
	}}
	require.Equal(t, []committee.NodeID{"exceeds the disk", "exceeds the limit"}, observed.findNodesWithoutRoom(nil))

	observed.policy.Layout = membership.LayoutFull
	require.EqualValues(t, 290, observed.getPendingGrowth(observed.nodes["fits"]))
	require.EqualValues(t, 200, observed.getPendingGrowth(observed.nodes["exceeds the disk"]))
	observed.policy.Layout = membership.LayoutLean
	require.Zero(t, observed.getPendingGrowth(observed.nodes["fits"]))
}
