package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNodesThatRestartOnFullDisksServeDeletions(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a tmpfs needs root")
	}
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	gateway := c.getGateway(0)
	stored := gateway.putBlobs(t, 1)[0]
	waitUntilSettled(t, c.directory)
	for _, node := range c.Nodes[:2] {
		killProcess(t, node)
		// The node gets a copy of its data on a full file system, in a mount namespace that ends with it.
		const script = `cp -a "$1/." "$2" && mount -t tmpfs -o size=64m tmpfs "$1" && cp -a "$2/." "$1" &&
			! cp /dev/zero "$1/filler" && touch "$2/is-full" && shift 2 && exec "$@"`
		copyDirectory := t.TempDir()
		startProcess(t, append([]string{"unshare", "--mount", "sh", "-c", script, "sh", node.DataDirectory, copyDirectory}, node.Command...)...)
		waitUntil(t, func(collect *assert.CollectT) { require.FileExists(collect, filepath.Join(copyDirectory, "is-full")) })
	}
	status := 0
	for deadline := time.Now().Add(20 * time.Second); status != http.StatusNoContent && time.Now().Before(deadline); time.Sleep(time.Second) {
		status = gateway.sendRequest(t, http.MethodDelete, "/v1/blobs/"+stored.getID(), nil).status
	}
	require.Equal(t, http.StatusNoContent, status)
}
