package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// listSpoolFiles returns paths that open the server's unlinked spool files.
func (s *s3Server) listSpoolFiles(t require.TestingT) (paths []string) {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", s.process.command.Process.Pid))
	require.NoError(t, err)
	require.NotEmpty(t, descriptors)
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); strings.Contains(target, "/spool/") {
			paths = append(paths, descriptor)
		}
	}
	return paths
}

// restartWithPrefix restarts the server as the arguments of the shell command prefix.
func (s s3Server) restartWithPrefix(t *testing.T, prefix string) {
	s.process.stopWithSignal(t, syscall.SIGTERM)
	script := fmt.Sprintf("#!/bin/sh\n%s '%s' \"$@\"\n", prefix, s.executablePath)
	s.executablePath = filepath.Join(t.TempDir(), "gimbal-s3")
	require.NoError(t, os.WriteFile(s.executablePath, []byte(script), 0o700))
	s.startProcess(t)
}

func TestS3PartCacheChangesNoOutcome(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("listing the open files of a process needs /proc")
	}
	t.Parallel()
	c, location := startCluster(t, t.TempDir(), smallClusterFlags...), catalogtest.NewSQLiteLocation(t)
	other := startS3Server(t, c, c.Gateways[0].URL, location)
	key := other.createKey(t, c.Token)
	otherBucket := createS3Bucket(t, other.url, key, "bucket", "")
	startInstance := func(t *testing.T) (*s3Server, s3Bucket) {
		server := startS3Server(t, c, c.Gateways[0].URL, location)
		return server, newS3Bucket(t, server.url, key, "bucket")
	}
	uploadParts := func(t *testing.T, b s3Bucket) (*s3.CompleteMultipartUploadInput, []byte) {
		content := append([]byte(t.Name()), testBlob{size: minPartSize + 600_000}.getContent()...)
		completion, err := b.uploadParts(t.Name(), content)
		require.NoError(t, err)
		return completion, content
	}

	t.Run("blocked part", func(t *testing.T) {
		_, b := startInstance(t)
		completion, content := uploadParts(t, b)
		c.runOperatorCommand(t, "block", computeID(content[:minPartSize]))
		waitUntil(t, func(collect *assert.CollectT) {
			c.getGateway(0).sendRequest(collect, http.MethodHead, "/v1/blobs/"+computeID(content[:minPartSize]), nil).requireStatus(collect, http.StatusUnavailableForLegalReasons)
		})
		_, err := b.CompleteMultipartUpload(b.ctx, completion)
		require.Equal(t, "BlobBlocked", getErrorCode(err))
	})
	t.Run("deleted part", func(t *testing.T) {
		_, b := startInstance(t)
		completion, content := uploadParts(t, b)
		requireSuccess(t, "", "delete", computeID(content[:minPartSize]), "--all", "--force", "--gateway", c.Gateways[0].URL, "--token", c.Token)
		_, err := b.CompleteMultipartUpload(b.ctx, completion)
		require.Equal(t, "InvalidPart", getErrorCode(err))
	})
	t.Run("truncated file", func(t *testing.T) {
		server, b := startInstance(t)
		completion, content := uploadParts(t, b)
		require.NoError(t, os.Truncate(server.listSpoolFiles(t)[0], 1000))
		_, err := b.CompleteMultipartUpload(b.ctx, completion)
		require.NoError(t, err)
		require.Equal(t, computeID(content), b.getContentID(t, t.Name()))
	})
	t.Run("uploads that another instance ends", func(t *testing.T) {
		server, b := startInstance(t)
		completed, _ := uploadParts(t, b)
		aborted, _ := uploadParts(t, b)
		uploadParts(t, b)
		require.Len(t, server.listSpoolFiles(t), 6)
		_, err := otherBucket.CompleteMultipartUpload(b.ctx, completed)
		require.NoError(t, err)
		_, err = otherBucket.AbortMultipartUpload(b.ctx, &s3.AbortMultipartUploadInput{Bucket: b.name, Key: aborted.Key, UploadId: aborted.UploadId})
		require.NoError(t, err)
		waitUntil(t, func(collect *assert.CollectT) { require.Len(collect, server.listSpoolFiles(collect), 2) })
	})
	t.Run("low limit of open files", func(t *testing.T) {
		const descriptorLimit = 64
		server, b := startInstance(t)
		server.restartWithPrefix(t, fmt.Sprintf("ulimit -n %d && exec", descriptorLimit))
		completion, content := uploadParts(t, b)
		for range descriptorLimit {
			_, err := b.UploadPart(b.ctx, &s3.UploadPartInput{
				Bucket: b.name, Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(2)), Body: bytes.NewReader(content[minPartSize:]),
			})
			require.NoError(t, err)
		}
	})
	t.Run("object that needs the space of the cache", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("mounting a tmpfs needs root")
		}
		server, b := startInstance(t)
		server.restartWithPrefix(t, fmt.Sprintf(`exec unshare --mount sh -c 'mount -t tmpfs -o size=24m tmpfs "$0" && exec "$@"' '%s'`, server.catalogFlags[1]))
		uploadParts(t, b)
		require.NoError(t, b.putObject("large", testBlob{size: 20 << 20}.getContent()))
	})
}
