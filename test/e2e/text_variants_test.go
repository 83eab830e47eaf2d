package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bugs 8281 and 8282.
func TestTextFromWindowsAndMacOSIsAccepted(t *testing.T) {
	t.Parallel()
	const byteOrderMark = "\ufeff"
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	certificate := requireSuccess(t, "content", "put", "-", "--json", "--dir", c.directory)

	t.Run("key and certificate", func(t *testing.T) {
		key, err := os.ReadFile(filepath.Join(c.directory, "identity", "cluster.pub"))
		require.NoError(t, err)
		keyPath := filepath.Join(writeTree(t, map[string]string{"key": byteOrderMark + string(key)}), "key")
		require.Contains(t, requireSuccess(t, byteOrderMark+certificate, "verify", "-", "--cluster-key", keyPath), "valid")
	})
	t.Run("request and grant", func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "admin")
		request := requireSuccess(t, "", "enroll", "request", "admin", "alice", "--dir", directory)
		grant := requireSuccess(t, byteOrderMark+request, "enroll", "approve", "--dir", c.directory)
		requireSuccess(t, byteOrderMark+grant, "enroll", "accept", "--dir", directory)
	})
	t.Run("manifest", func(t *testing.T) {
		manifest := fmt.Sprintf(`{"version": 1, "files": {"cafe\u0301": {"blob_id": %q, "size": 7}}}`, computeID([]byte("content")))
		id := requireSuccess(t, byteOrderMark+manifest+"\r\n", "put", "-", "--dir", c.directory)[:64]
		response := c.getGateway(0).sendRequest(t, http.MethodGet, "/v1/sites/"+id+"/caf%C3%A9", nil).requireStatus(t, http.StatusOK)
		require.Equal(t, "content", string(response.body))
	})
}
