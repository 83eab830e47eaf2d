package client_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/vanterra/gimbal/client"
)

// createFiles changes to a new directory, and creates files there that each contain their own path.
func createFiles(t *testing.T, paths ...string) {
	t.Chdir(t.TempDir())
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(path), 0o600))
	}
}

func TestPutFilesResolvesTheParentOfASymbolicLink(t *testing.T) {
	createFiles(t, "releases/5/file", "releases/assets/file", "assets/file")
	require.NoError(t, os.Symlink("releases/5", "current"))
	files, _ := client.ListFiles("current/../assets")
	files = slices.Collect(startFakeGateway(t).newClient(t).PutFiles(t.Context(), files, 1))
	require.Len(t, files, 1)
	require.NoError(t, files[0].Err)
	require.EqualValues(t, blake3.Sum256([]byte("releases/assets/file")), files[0].Certificate.ID)
}

func TestPutFilesFollowsNoLinkCreatedAfterTheListing(t *testing.T) {
	createFiles(t, "tree/file", "tree/nested/file", "outside/file")
	files, _ := client.ListFiles("tree")
	require.Len(t, files, 2)
	for path, target := range map[string]string{"tree/file": "../outside/file", "tree/nested": "../outside"} {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Symlink(target, path))
	}
	g := startFakeGateway(t)
	for file := range g.newClient(t).PutFiles(t.Context(), files, 1) {
		require.ErrorAs(t, file.Err, new(*os.PathError))
	}
	require.Empty(t, g.takeRequestLines())
}

func TestTruncationDuringAnUploadIsAPathError(t *testing.T) {
	g, path := startFakeGateway(t), filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, newContent(100_000), 0o600))
	g.addFaults(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_ = os.Truncate(path, 0)
		refuseRequest(w, r)
	})
	_, err := g.newClient(t).PutFile(t.Context(), path)
	require.ErrorAs(t, err, new(*os.PathError))
}
