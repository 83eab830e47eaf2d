package simulation

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

// The edge holds leases on all the blobs, and nobody reads them after the deletions (bug 5321).
func TestDeletedContentLeavesTheDiskCacheWithinMinutes(t *testing.T) {
	for _, role := range []string{"edge", "gateway"} {
		t.Run(role, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				server := s.gateways[1]
				start := server.start
				if role == "edge" {
					e := s.addEdge(1)
					server, start = e.gatewayHost, e.start
				}
				server.stop()
				server.diskCacheBytes, server.diskCacheDirectory = 1<<30, t.TempDir()
				start()
				s.advanceTime(10 * time.Second)
				countFiles := func() int {
					s.advanceTime(time.Second)
					paths, err := filepath.Glob(filepath.Join(server.diskCacheDirectory, "*", "*"))
					require.NoError(t, err)
					for _, path := range paths { // In virtual time, the kernel's timestamp would end a private file's lifetime.
						require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
					}
					return len(paths)
				}
				storePrivateBlob := func() *blobHistory { return s.storeReference(newPrivateOperation(history.Put, alice)) }
				public, private := s.storePublicBlob(), storePrivateBlob()
				shared, keptPrivate := s.storePublicBlob(), storePrivateBlob()
				s.requireSuccess(shared, newOperation(history.Put, bob))
				for _, b := range []*blobHistory{public, private, shared, keptPrivate} {
					require.Equal(t, http.StatusOK, server.readBlobAs(alice, b))
				}
				const stripeCount = 3
				require.Equal(t, 4*stripeCount, countFiles())
				s.advanceTime(time.Minute)

				for _, b := range []*blobHistory{public, private, shared} {
					s.requireSuccess(b, newOperation(history.Delete, alice))
				}
				s.advanceTime(3 * time.Minute)
				require.Equal(t, 2*stripeCount, countFiles())
				s.requireSuccess(shared, newOperation(history.Delete, bob))
				s.advanceTime(3 * time.Minute)
				require.Equal(t, stripeCount, countFiles())
			})
		})
	}
}
