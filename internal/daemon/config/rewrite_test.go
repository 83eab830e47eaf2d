package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 8280.
func TestRewriteKeepsTheDigitsOfAnInteger(t *testing.T) {
	directory := t.TempDir()
	path, content := filepath.Join(directory, FileName), "count: 0100\nname: text\n"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	values, err := Read(directory)
	require.NoError(t, err)
	require.NoError(t, Write(directory, values))
	rewritten, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, string(rewritten))
}
