package e2e_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 7921.
func TestS3KeyCreateCreatesOnlyACatalogThatIsNamed(t *testing.T) {
	t.Parallel()
	c, workingDirectory := startCluster(t, t.TempDir(), smallClusterFlags...), t.TempDir()
	executablePath, err := buildS3Executable()
	require.NoError(t, err)
	createKey := func(flags ...string) (string, error) {
		command := exec.Command(executablePath, append([]string{"key", "create", "--token", c.Token, "--gateway", c.Gateways[0].URL}, flags...)...)
		command.Dir, command.Env = workingDirectory, []string{}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := createKey()
	require.Error(t, err, output)
	require.Contains(t, output, "pass the --dir or --catalog")
	require.NoDirExists(t, filepath.Join(workingDirectory, "gimbal-data"))
	for _, flags := range [][]string{{"--dir", "gimbal-data/s3"}, nil} {
		output, err = createKey(flags...)
		require.NoError(t, err, output)
	}
}
