package e2e_test

import (
	"context"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3ServesOnlyAnExistingCatalog(t *testing.T) {
	t.Parallel()
	path, err := buildS3Executable()
	require.NoError(t, err)
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		for _, location := range []string{"", newLocation(t)} {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			command := exec.CommandContext(ctx, path, "serve", "--catalog", location, "--listen=127.0.0.1:0",
				"--metrics-listen=127.0.0.1:0", "--backup-interval=0s", "--gateway=http://"+porttest.ReserveAddress(t, "127.0.0.1"))
			command.Dir, command.Env = t.TempDir(), []string{}
			output, err := command.CombinedOutput()
			cancel()
			require.Error(t, err)
			require.Contains(t, string(output), "no catalog exists")
			require.NoDirExists(t, filepath.Join(command.Dir, "gimbal-data"))
		}
	})
}

func TestS3ListsPrivateObjectsOnlyToTheirOwner(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		s := startS3Setup(t, newLocation(t))
		b := createS3Bucket(t, s.server.url, s.alice, "gallery", types.BucketCannedACLPublicRead)
		for _, key := range []string{"a-private", "b-public", "c-private/key", "d-public/a-private", "d-public/key", "e-private"} {
			require.NoError(t, b.putObject(key, []byte(key)))
			if strings.Contains(key, "private") {
				require.NoError(t, b.setACL(key, types.ObjectCannedACLPrivate))
			}
		}
		for _, query := range []string{"", "list-type=2", "delimiter=/", "max-keys=1", "list-type=2&prefix=d", "marker=b-public"} {
			listing := string(s.byKey.sendRequest(t, http.MethodGet, "/gallery?"+query, nil).requireStatus(t, http.StatusOK).body)
			require.NotContains(t, listing, "private", query)
			require.Contains(t, listing, "-public", query)
		}
		listPages := func(b s3Bucket) (keys []string) {
			pages := s3.NewListObjectsV2Paginator(b, &s3.ListObjectsV2Input{Bucket: b.name, MaxKeys: new(int32(1))})
			for pages.HasMorePages() {
				page, err := pages.NextPage(b.ctx)
				require.NoError(t, err)
				require.Len(t, page.Contents, 1)
				keys = append(keys, *page.Contents[0].Key)
			}
			return keys
		}
		require.Equal(t, []string{"b-public", "d-public/key"}, listPages(newS3Bucket(t, s.server.url, s.bob, "gallery")))
		require.Len(t, listPages(b), 6)
	})
}

// A listing that skips private objects reads all of them, so anybody can start a slow query. A lock stands for those rows.
func TestS3SlowAnonymousListingsLeaveConnectionsForOtherReads(t *testing.T) {
	t.Parallel()
	const listingCount = 10 // The size of the catalog's pool.
	s := startPostgresSetup(t)
	createS3Bucket(t, s.server.url, s.alice, "gallery", types.BucketCannedACLPublicRead)
	lock := s.beginTransaction(t, "LOCK TABLE objects")
	bodies := make(chan string, listingCount)
	for range listingCount {
		go func() {
			var body []byte
			if response, err := http.Get(s.server.url + "/gallery"); assert.NoError(t, err) {
				body, _ = io.ReadAll(response.Body)
				response.Body.Close()
			}
			bodies <- string(body)
		}()
	}
	var refusalCount int
	for range listingCount {
		if strings.Contains(<-bodies, "SlowDown") {
			refusalCount++
			_ = lock.Rollback() // Only the first call has an effect.
		}
	}
	require.Positive(t, refusalCount)
	s.byKey.sendRequest(t, http.MethodGet, "/gallery", nil).requireStatus(t, http.StatusOK)
}
