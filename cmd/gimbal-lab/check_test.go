package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/network/networktest"
)

// The test is not parallel: its 23 processes would starve the other labs on a small machine.
func TestCheckFindsNoViolationUnderFaults(t *testing.T) {
	networktest.RequireNamespaces(t)
	requireProgram(t, "nft")
	directory := t.TempDir()
	output := runLab(t, directory, "check", "--seed=1", "--duration=12s", "--skip-deletion-wait")
	t.Log(output)
	require.Contains(t, output, "violations: 0\n")
	require.Regexp(t, `faults: map\[\w+:[1-9]`, output)
	require.Regexp(t, `certificates: [1-9]`, output)
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
