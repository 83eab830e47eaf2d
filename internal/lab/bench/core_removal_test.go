package bench

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/lab/scenario"
)

func TestProcessAffinityIsSetUnlessTheProcessHasExited(t *testing.T) {
	cores, err := listCores(scenario.Cluster{Cores: 1})
	require.NoError(t, err)
	var expected, actual unix.CPUSet
	expected.Set(cores[0])
	command := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, command.Start())
	require.NoError(t, setProcessAffinity(command.Process.Pid, &expected))
	require.NoError(t, unix.SchedGetaffinity(command.Process.Pid, &actual))
	require.Equal(t, expected, actual)

	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	require.NoError(t, setProcessAffinity(command.Process.Pid, &expected))
}
