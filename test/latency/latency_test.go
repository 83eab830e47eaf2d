// Package latency has the expected failures of the latency promise. Each runs a scenario of gimbal-lab at a quarter of its size,
// and needs the cores to itself, so they run only with GIMBAL_TEST_LATENCY=1.
package latency

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

const maxRatio = 3

type checkResult struct {
	Metric, Window string
	Value          any
}

// requireLatencyPromise runs a scenario, and requires each p99 ratio that it checks to be below maxRatio. It returns the checks.
func requireLatencyPromise(t *testing.T, bugNumber int, arguments ...string) []checkResult {
	if os.Getenv("GIMBAL_TEST_LATENCY") == "" {
		t.Skip("GIMBAL_TEST_LATENCY is not set")
	}
	t.Parallel()
	knownbug.AllowFailure(t, bugNumber)
	directory := t.TempDir()
	output, err := exec.Command("go", "build", "-o", directory, "../../cmd/gimbal", "../../cmd/gimbal-lab").CombinedOutput()
	require.NoError(t, err, "%s", output)
	command := exec.CommandContext(t.Context(), filepath.Join(directory, "gimbal-lab"),
		slices.Concat([]string{"--dir", directory, "bench", "--json", "--scale=0.25", "--set=settle=0s"}, arguments)...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err = command.Output()
	require.NoError(t, err, "%s", &errorOutput)

	var report struct{ Checks []checkResult }
	require.NoError(t, json.Unmarshal(output, &report))
	ratioCount := 0
	for _, check := range report.Checks {
		if slices.Contains([]string{"background_ratio", "cold_ratio", "crowd_ratio"}, check.Metric) && check.Value != nil {
			ratioCount++
			ratio, isFinite := check.Value.(float64)
			assert.True(t, isFinite && ratio < maxRatio, "%s is %v, expected less than %d",
				strings.TrimSpace(check.Metric+" "+check.Window), check.Value, maxRatio)
		}
	}
	require.Positive(t, ratioCount)
	return report.Checks
}

func TestLaunchOnLimitedGatewayLinksKeepsItsLatency(t *testing.T) {
	requireLatencyPromise(t, 508, "gateways", "--duration=12s", "--seed=7304")
}

// The scenario fleet needs several machines. This has its mechanism: each of many gateways must find each slow node.
func TestLaunchOnManyNodesAndGatewaysKeepsItsLatency(t *testing.T) {
	requireLatencyPromise(t, 509, "launch-1000", "--duration=12s", "--seed=9521", "--set=cluster.gateways=12", "--set=cluster.cache_mb=20")
}

func TestNoisyClientsDoNotRaiseTheLatencyOfOthers(t *testing.T) {
	requireLatencyPromise(t, 510, "noisy-clients", "--duration=39s", "--seed=2102")
}

func TestLaunchThatExceedsTheCachesKeepsItsLatency(t *testing.T) {
	requireLatencyPromise(t, 513, "launch", "--duration=20s", "--seed=13", "--set=corpus.median_kb=3000")
}

func TestLaunchThroughEdgesKeepsItsLatency(t *testing.T) {
	requireLatencyPromise(t, 522, "gateways-edge", "--edge", "--duration=12s", "--seed=5112")
}

func TestRebuildOfAZoneKeepsTheLatency(t *testing.T) {
	requireLatencyPromise(t, 5622, "rebuild", "--duration=40s", "--seed=5623", "--set=read_back=false")
}

func TestLeanRebuildOfANodeKeepsTheLatency(t *testing.T) {
	requireLatencyPromise(t, 5782, "rebuild-node", "--duration=20s", "--seed=5784", "--set=read_back=false")
}

func TestLaunchOnBusyCoresKeepsItsLatency(t *testing.T) {
	requireLatencyPromise(t, 5740, "busy-cores", "--duration=20s", "--seed=5743")
}

// A scale of 0.25 would round 3.5 cores up to 4.
func TestUploadsBesideALaunchAreStoredAndKeepItsLatency(t *testing.T) {
	for _, check := range requireLatencyPromise(t, 8042,
		"uploads", "--scale=0.3", "--duration=20s", "--seed=4", "--set=corpus.size_mb=2000", "--set=read_back=false") {
		switch check.Metric {
		case "uploaded_percent":
			assert.GreaterOrEqual(t, check.Value, 50.0, "uploaded_percent %s", check.Window)
		case "upload_error_percent":
			assert.LessOrEqual(t, check.Value, 1.0, "upload_error_percent")
		}
	}
}
