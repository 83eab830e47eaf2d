package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDensityMovesEveryPairThereAndBack(t *testing.T) {
	t.Parallel()
	output := runLab(t, t.TempDir(), "density", "--blobs=300", "--median-bytes=20000", "--missed=10", "--expiring=0",
		"--window=500ms", "--replacements=2", "--reads=20", "--standby-dir", t.TempDir())
	require.Regexp(t, `(?s)empty_epoch_scanned_entries +0\n.*replace_pairs +300\n.*replace_pairs +300\n`, output)
	require.Regexp(t, `replace_read_p99_ms +\d`, output)
}

func TestDensityDeletesBlobsUnderReads(t *testing.T) {
	t.Parallel()
	output := runLab(t, t.TempDir(), "density", "--blobs=300", "--missed=0", "--expiring=100", "--deleters=2",
		"--window=500ms", "--replacements=0")
	require.Contains(t, output, "deletion_worst_p99_ms")
}
