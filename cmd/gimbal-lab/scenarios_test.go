package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/network/networktest"
)

func TestLostZoneIsRestoredAndItsBytesAreCounted(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	decoded := decodeReport(t, runLab(t, t.TempDir(), "bench", "testdata/loss.yaml", "--json", "--skip-control"))
	for _, expected := range []string{"lose_zone", "complete again, on 4 owners", "pause on g1"} {
		require.Contains(t, fmt.Sprint(decoded.Events), expected)
	}
	require.EqualValues(t, 0, decoded.Metrics["lost_blobs"])
	require.Greater(t, decoded.Metrics["restored_mb"], 0.15*decoded.Metrics["stored_mb"].(float64), "a zone is a fifth")
	require.Greater(t, decoded.Metrics["moved_bytes_per_restored_byte"], 0.5)
	require.Greater(t, decoded.Metrics["miss_p50_ms"], 20.0)
}

func TestAgingRotatesBetweenTwoRunsOfTheSameLoad(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	directory, output := t.TempDir(), t.TempDir()
	decoded := decodeReport(t, runLab(t, directory, "bench", "testdata/faults.yaml", "--json", "--output", output, "--duration=2s",
		"--set=events=[]", "--set=aging={rotations: 2, share: 0.15}", "--set=crowd={requests_per_second: 20, fresh_blobs: 2}"))
	require.Len(t, decoded.Runs, 2)
	for _, run := range decoded.Runs {
		require.Contains(t, fmt.Sprint(run.Latency), "crowd")
	}
	metrics, err := os.ReadFile(filepath.Join(output, "metrics", "n7.txt"))
	require.NoError(t, err)
	require.Regexp(t, `gimbal_reconcile_restored_bytes_total\S* [1-9]`, string(metrics), "the standby node has taken over")
	require.Positive(t, decoded.Metrics["control_cpu_ms_per_read"])
	require.Positive(t, decoded.Metrics["cpu_ms_per_read"])
}

func TestPeersUploadsAndReadsThroughEachInterface(t *testing.T) {
	t.Parallel()
	networktest.RequireNamespaces(t)
	var comparison struct {
		Transfers []struct {
			Work, Interface string
			BlobsPerSecond  float64  `json:"blobs_per_second"`
			FailureCount    int      `json:"failure_count"`
			FsyncsPerBlob   *float64 `json:"fsyncs_per_blob"`
		}
	}
	output := runLab(t, t.TempDir(), "peers", "--json", "--systems=gimbal", "--work=upload-single,read-small", "--interfaces=private,put,s3",
		"--scale=0.01", "--duration=1s", "--set=cluster={nodes: 9, shards: 10, partitions: 4}")
	require.NoError(t, json.Unmarshal([]byte(output), &comparison))
	var names []string
	for _, row := range comparison.Transfers {
		names = append(names, row.Work+" "+row.Interface)
		require.Positive(t, row.BlobsPerSecond)
		require.Zero(t, row.FailureCount)
		if row.FsyncsPerBlob != nil {
			require.GreaterOrEqual(t, *row.FsyncsPerBlob, 6.0, "7 of 10 shards, on 9 nodes, sync before an upload succeeds")
		}
	}
	require.Equal(t, []string{"upload-single put", "upload-single s3", "read-small private", "read-small s3"}, names)
}
