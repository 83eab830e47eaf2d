package memorysize

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThrottleLimitIsTheLowestOfTheCgroups(t *testing.T) {
	directories := []string{t.TempDir()}
	require.Greater(t, readThrottleLimit(directories), uint64(GetAvailable()), "without memory.high")
	for _, content := range []string{"max\n", "1048576\n", "2097152\n"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "memory.high"), []byte(content), 0o644))
		directories = append(directories, directory)
	}
	require.EqualValues(t, 1<<20, readThrottleLimit(directories))
}
