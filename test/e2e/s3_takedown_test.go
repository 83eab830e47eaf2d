package e2e_test

import (
	"bufio"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3WithdrawsABlockedObject(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, requireUnchanged := s.createBucketWithObject(t, "bucket")
	require.NoError(t, b.setACL("key", types.ObjectCannedACLPublicRead))
	s.runOperatorCommand(t, "block", computeID([]byte("bucket")))
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "BlobBlocked", b.getContentID(c, "key")) })
	require.NoError(t, b.setACL("key", types.ObjectCannedACLPrivate))
	require.Equal(t, "BlobBlocked", b.getContentID(t, "key"))
	require.Equal(t, "BlobBlocked", getErrorCode(b.setACL("key", types.ObjectCannedACLPublicRead)))
	s.server.waitUntilCollected(t)
	s.runOperatorCommand(t, "unblock", computeID([]byte("bucket")))
	waitUntil(t, func(c *assert.CollectT) { require.NotEqual(c, "BlobBlocked", b.getContentID(c, "key")) })
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("bucket"), http.StatusForbidden, http.StatusNotFound)
	requireUnchanged()
}

func TestS3PublicationSucceedsIfABlockFollowsItsCommit(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	isHeld, release := s.proxy.holdWrites(t, isGrantAddition)
	publication := s.startSigned(t, http.MethodPut, "/bucket/key?acl", "X-Amz-Acl", "public-read")
	<-isHeld
	s.runOperatorCommand(t, "block", computeID([]byte("bucket")))
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "BlobBlocked", b.getContentID(c, "key")) })
	release()
	receiveResponse(t, publication).requireStatus(t, http.StatusOK)
	s.server.waitUntilCollected(t)
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("bucket"), http.StatusUnavailableForLegalReasons, http.StatusUnavailableForLegalReasons)
	s.runOperatorCommand(t, "unblock", computeID([]byte("bucket")))
	waitUntil(t, func(c *assert.CollectT) { require.NotEqual(c, "BlobBlocked", b.getContentID(c, "key")) })
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("bucket"), http.StatusOK, http.StatusOK)
}

func TestS3ResetsASlowDownloadOfADeletedObject(t *testing.T) {
	t.Parallel()
	requireDownloadReset(t, "", func(_ s3Setup, b s3Bucket) { require.NoError(t, b.deleteObject("key")) })
}

func TestS3ResetsADeletedObjectsDownloadThatIsInTheSendBuffer(t *testing.T) {
	t.Parallel()
	requireDownloadOfSizeReset(t, "", 512<<10, func(_ s3Setup, b s3Bucket) { require.NoError(t, b.deleteObject("key")) })
}

func TestS3ResetsADownloadThatIsInTheSendBufferAfterSIGTERM(t *testing.T) {
	t.Parallel()
	requireDownloadOfSizeReset(t, "", 512<<10, func(s s3Setup, _ s3Bucket) {
		time.Sleep(time.Second) // The server writes the rest of the object to its socket.
		require.NoError(t, s.server.process.command.Process.Signal(syscall.SIGTERM))
		s.runOperatorCommand(t, "block", testBlob{size: 512 << 10}.getID())
	})
}

func TestS3ResetsADownloadThatIsInTheSendBufferAfterSIGKILL(t *testing.T) {
	t.Parallel()
	requireDownloadOfSizeReset(t, "", 512<<10, func(s s3Setup, _ s3Bucket) {
		time.Sleep(time.Second) // The server writes the rest of the object to its socket.
		require.NoError(t, s.server.process.command.Process.Kill())
		s.runOperatorCommand(t, "block", testBlob{size: 512 << 10}.getID())
	})
}

func TestS3ResetsAPrivateDownloadOfADeletedAccessKey(t *testing.T) {
	t.Parallel()
	requireDownloadReset(t, "", func(s s3Setup, _ s3Bucket) {
		output, err := s.server.runCommand("key", "delete", s.alice.AccessKey)
		require.NoError(t, err, output)
	})
}

func TestS3ResetsAWithdrawnDownloadOfADeletedAccessKey(t *testing.T) {
	t.Parallel()
	requireDownloadReset(t, types.BucketCannedACLPublicRead, func(s s3Setup, b s3Bucket) {
		require.NoError(t, b.setACL("key", privateACL))
		output, err := s.server.runCommand("key", "delete", s.alice.AccessKey)
		require.NoError(t, err, output)
	})
}

// requireDownloadReset calls endAccess during a stalled, signed download from a bucket with acl.
func requireDownloadReset(t *testing.T, acl types.BucketCannedACL, endAccess func(s3Setup, s3Bucket)) {
	// The object exceeds what the sockets between S3 and the client can hold.
	requireDownloadOfSizeReset(t, acl, 24<<20, endAccess)
}

func requireDownloadOfSizeReset(t *testing.T, acl types.BucketCannedACL, size int, endAccess func(s3Setup, s3Bucket)) {
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--retention=1h")
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", acl)
	require.NoError(t, b.putObject("key", testBlob{size: size}.getContent()))
	var connection *net.TCPConn
	waitUntil(t, func(c *assert.CollectT) {
		connection = s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodGet, "/bucket/key", "")))
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(c, err)
		require.Contains(c, statusLine, "200 OK")
	})
	endAccess(s, b)
	socket, err := connection.SyscallConn()
	require.NoError(t, err)
	// A reset makes getpeername fail. The wait ends before the server's timeout of 60 s for a stalled client.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.NoError(c, socket.Control(func(descriptor uintptr) {
			_, err := syscall.Getpeername(int(descriptor))
			assert.Error(c, err)
		}))
	}, 55*time.Second, 50*time.Millisecond)
}

func TestS3TakedownAppliesToAnEmptyObject(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	require.NoError(t, b.putObject("key", nil))
	require.Equal(t, computeID(nil), b.getContentID(t, "key"))
	s.runOperatorCommand(t, "delete", "--all", "--force", computeID(nil))
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "BlobDeleted", b.getContentID(c, "key")) })
	s.runOperatorCommand(t, "block", computeID(nil))
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "BlobBlocked", b.getContentID(c, "key")) })
}
