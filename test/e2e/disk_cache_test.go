package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDiskCacheOutlastsACrashAndForgetsABlobDeletedMeanwhile(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t, "--cache-bytes=0", "--disk-cache-bytes=64MiB")
	e, gateway := c.getEdge(), c.getGateway(0)
	listFiles := func(namePrefix string) []string {
		paths, _ := filepath.Glob(filepath.Join(c.Edges[0].DataDirectory, "disk-cache", "*", namePrefix+"*"))
		return paths
	}
	blobs, large := gateway.putBlobs(t, 6), testBlob{seed: 9, size: 12 << 20}
	gateway.putBlob(t, large)
	e.checkBlobs(t, blobs)
	kept, damaged, deleted := blobs[1], blobs[2], blobs[3]
	waitUntil(t, func(collect *assert.CollectT) { assert.Len(collect, listFiles(""), 8) })

	e.checkBlob(t, large) // Its writes may still be running.
	killProcess(t, c.Edges[0])
	gateway.sendRequest(t, http.MethodDelete, "/v1/blobs/"+deleted.getID(), nil).requireStatus(t, http.StatusNoContent)
	path := listFiles(damaged.getID())[0]
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.Truncate(path, 4096))
	c.Edges[0].PID = startProcess(t, c.Edges[0].Command...).command.Process.Pid
	require.NotEmpty(t, listFiles(kept.getID()))
	waitUntil(t, func(collect *assert.CollectT) {
		assert.Empty(collect, listFiles(deleted.getID()))
	})
	e.sendRequest(t, http.MethodGet, "/v1/blobs/"+deleted.getID(), nil).requireStatus(t, http.StatusNotFound)
	waitUntil(t, func(collect *assert.CollectT) { // On a loaded machine, a read of the disk may time out.
		assert.Equal(collect, "HIT", e.sendRequest(collect, http.MethodGet, "/v1/blobs/"+kept.getID(), nil).header.Get("X-Cache"))
	})
	e.checkBlobs(t, []testBlob{kept, damaged, large})

	c.restartEdge(t, "--disk-cache-bytes=0")
	waitUntil(t, func(collect *assert.CollectT) { assert.Empty(collect, listFiles("")) })
}
