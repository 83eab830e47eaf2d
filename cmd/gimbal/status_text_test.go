package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
)

func TestStatusSeparatesUncheckedSlotsAndNamesFillingDisks(t *testing.T) {
	status := control.Status{SlotCount: 64, IncompleteSlotCount: 64, UncheckedSlotCount: 64, Nodes: []control.NodeStatus{
		{ID: "n0", FreeBytes: 20, TotalBytes: 100}, {ID: "n1", FreeBytes: 12, TotalBytes: 100}, {ID: "n2"},
	}}
	var output strings.Builder
	require.NoError(t, printStatus(&output, status))
	require.Contains(t, output.String(), "node n1: the disk is over 85% full")
	require.Contains(t, output.String(), "yet to check 64 of all 64 slots")
	require.NotContains(t, output.String(), "incomplete")
	status.UncheckedSlotCount = 48
	require.Contains(t, describeHandover(status), "16 of all 64 slots incomplete")
}
