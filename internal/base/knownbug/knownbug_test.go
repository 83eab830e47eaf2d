package knownbug

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The environment of TestMarkedSubject: what its body does, and the file to which each run appends a byte.
const (
	behaviorVariable = "GIMBAL_TEST_BEHAVIOR"
	logVariable      = "GIMBAL_TEST_RUN_LOG"
)

func TestMarkedSubject(t *testing.T) {
	behavior, logPath := os.Getenv(behaviorVariable), os.Getenv(logVariable)
	if behavior == "" {
		t.Skip("only TestMarkedTestFailsOnlyIfItPassesEveryRun runs it")
	}
	if behavior == "allowed pass" {
		AllowFailure(t, 1)
	} else {
		ExpectFailure(t, 1)
	}
	earlierRuns, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(logPath, append(earlierRuns, '.'), 0o600))
	switch {
	case behavior == "panic":
		panic("bug")
	case behavior == "panic with a descendant":
		descendant := exec.Command("sh", "-c", `sleep 0.5; printf . >>"$0"`, logPath)
		descendant.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		require.NoError(t, descendant.Start())
		panic("bug")
	case behavior == "skip":
		t.Skip("a tool is missing")
	case behavior == "intermittent failure" && len(earlierRuns) == 2:
		t.Fatal("bug")
	}
}

func TestMarkedTestFailsOnlyIfItPassesEveryRun(t *testing.T) {
	for behavior, expected := range map[string]struct {
		runCount  int
		message   string
		isFailure bool
	}{
		"panic": {1, "expected failure of bug 1", false},
		// The descendant appends the second byte.
		"panic with a descendant": {2, "expected failure of bug 1", false},
		"intermittent failure":    {3, "expected failure of bug 1", false},
		"skip":                    {1, "a tool is missing", false},
		"allowed pass":            {1, "did not occur in this run", false},
		"pass":                    {maxRunCount, "remove ExpectFailure", true},
	} {
		t.Run(behavior, func(t *testing.T) {
			logPath := filepath.Join(t.TempDir(), "runs")
			require.NoError(t, os.WriteFile(logPath, nil, 0o600))
			command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^TestMarkedSubject$")
			command.Env = append(os.Environ(), strictVariable+"=", SkipVariable+"=", behaviorVariable+"="+behavior, logVariable+"="+logPath)
			output, err := command.CombinedOutput()
			require.Equal(t, expected.isFailure, err != nil, "%s", output)
			require.Contains(t, string(output), expected.message)
			runs, err := os.ReadFile(logPath)
			require.NoError(t, err)
			require.Len(t, runs, expected.runCount)
		})
	}
}
