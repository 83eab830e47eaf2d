package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditLogHasACallOnceItTakesEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append([]string{"--gateways=2"}, smallClusterFlags...)...)
	// The call waits for the paused gateway.
	require.NoError(t, syscall.Kill(c.Gateways[1].PID, syscall.SIGSTOP))
	defer killProcess(t, c.Gateways[1])
	id := computeID([]byte("blocked"))
	startProcess(t, executablePath, "block", id, "--dir", c.directory)
	waitForStatusCode(t, c.getGateway(0), http.MethodGet, "/v1/blobs/"+id, http.StatusUnavailableForLegalReasons)
	killProcess(t, c.Controllers[0])
	content, err := os.ReadFile(filepath.Join(c.directory, "controllers", "c0", "audit.log"))
	require.NoError(t, err)
	require.Contains(t, string(content), id)
}
