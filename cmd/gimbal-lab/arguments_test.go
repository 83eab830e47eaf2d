package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabArgumentsKeepInvalidUTF8(t *testing.T) {
	path := filepath.Join(t.TempDir(), "caf\xe9")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	requireLabFailure(t, t.TempDir(), path+"/absent: ", "merge", path+"/absent")
	requireLabFailure(t, t.TempDir(), path+"/absent: ", "bench", "launch", "--nginx-edge", path+"/absent")
	requireLabFailure(t, t.TempDir(), `caf\xe9" is not a directory`, "density", "--profile", path)
}
