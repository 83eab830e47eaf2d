package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// crashOperation changes the object "key". The object "source" has the content next. Their bucket is public if
// the name ends with that word.
type crashOperation struct {
	name string
	// writeCount is the number of its requests that change the cluster, with those of the collector. A deletion takes two.
	writeCount int
	nextSize   int
	// start returns a function that can be repeated until it succeeds.
	start func(b s3Bucket, next []byte) func() error
}

var crashOperations = []crashOperation{
	{"put", 3, 100, func(b s3Bucket, next []byte) func() error {
		return func() error { return b.putObject("key", next) }
	}},
	{"copy", 3, 100, func(b s3Bucket, _ []byte) func() error {
		return func() error { return b.copyObject("key", b, "source") }
	}},
	{"publish", 1, 100, func(b s3Bucket, _ []byte) func() error {
		return func() error { return b.setACL("key", types.ObjectCannedACLPublicRead) }
	}},
	{"withdraw public", 2, 100, func(b s3Bucket, _ []byte) func() error {
		return func() error { return b.setACL("key", privateACL) }
	}},
	{"replace public", 6, 100, func(b s3Bucket, next []byte) func() error {
		return func() error { return b.putObject("key", next) }
	}},
	{"delete public", 4, 100, func(b s3Bucket, _ []byte) func() error {
		return func() error { return b.deleteObject("key") }
	}},
	{"delete", 2, 100, func(b s3Bucket, _ []byte) func() error {
		return func() error { return b.deleteObject("key") }
	}},
	{"multipart", 9, minPartSize + 100, func(b s3Bucket, next []byte) func() error {
		var completion *s3.CompleteMultipartUploadInput
		return func() (err error) {
			if completion == nil {
				completion, err = b.uploadParts("key", next)
			}
			if err == nil {
				_, err = b.CompleteMultipartUpload(b.ctx, completion)
			}
			return err
		}
	}},
}

// TestS3SurvivesACrashAtEveryWrite kills gimbal-s3 at each of its writes to the cluster. The write is then lost, has
// been applied, or arrives after the restarted process has finished its cleanup. The catalog's transactions are atomic
// and lie between those writes, so this reaches every state that a crash can leave.
func TestS3SurvivesACrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		c := startCluster(t, t.TempDir(), smallClusterFlags...)
		var (
			group    errgroup.Group
			mutex    sync.Mutex
			expected []string
			seed     int
		)
		group.SetLimit(10)
		for _, operation := range crashOperations {
			for writeNumber := 1; writeNumber <= operation.writeCount; writeNumber++ {
				for _, delivery := range []string{"lost", "applied", "late"} {
					seed += 2
					crash := s3Crash{operation, writeNumber, delivery, seed}
					group.Go(func() error {
						t.Run(fmt.Sprintf("%s %d %s", operation.name, writeNumber, delivery), func(t *testing.T) {
							references := crash.runOperation(t, c, newLocation(t))
							mutex.Lock()
							defer mutex.Unlock()
							expected = append(expected, references...)
						})
						return nil
					})
				}
			}
		}
		require.NoError(t, group.Wait())
		if t.Failed() {
			return
		}
		waitUntil(t, func(collect *assert.CollectT) {
			var actual []string
			for _, reference := range c.listObjectReferences(t, collect) {
				if reference.ExpiresAt == nil {
					actual = append(actual, reference.BlobID+" "+reference.Visibility)
				}
			}
			require.ElementsMatch(collect, expected, actual, "each object has one retention reference, a public one also a grant, and every other reference expires")
		})
	})
}

type s3Crash struct {
	crashOperation
	writeNumber int
	delivery    string
	seed        int
}

// runOperation returns the blob ID and visibility of each reference that must remain.
func (crash s3Crash) runOperation(t *testing.T, c *localCluster, catalogLocation string) []string {
	proxy := startInterceptor(t, c)
	server := startS3Server(t, c, proxy.url, catalogLocation)
	var acl types.BucketCannedACL
	if strings.HasSuffix(crash.name, " public") {
		acl = types.BucketCannedACLPublicRead
	}
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", acl)
	previous, next := testBlob{seed: crash.seed, size: 100}, testBlob{seed: crash.seed + 1, size: crash.nextSize}
	// A busy cluster can refuse a write.
	for key, content := range map[string]testBlob{"key": previous, "source": next} {
		var err error
		waitUntil(t, func(c *assert.CollectT) {
			err = b.putObject(key, content.getContent())
			require.False(c, isRefusal(getErrorCode(err)), err)
		})
		require.NoError(t, err)
	}
	server.waitUntilCollected(t)

	var writeCount atomic.Int32
	victim, hasCrashed, isCleanupDone := server.process, make(chan struct{}), make(chan struct{})
	finishCleanup, isDelivered := sync.OnceFunc(func() { close(isCleanupDone) }), make(chan struct{})
	defer finishCleanup()
	proxy.setHandler(func(_ *http.Request, forward func() int) {
		if int(writeCount.Add(1)) != crash.writeNumber {
			forward()
			return
		}
		defer close(isDelivered)
		if crash.delivery == "applied" {
			forward()
		}
		victim.stopWithSignal(t, syscall.SIGKILL)
		if close(hasCrashed); crash.delivery == "late" {
			<-isCleanupDone
			forward()
		}
	})
	sendOperation := crash.start(b, next.getContent())
	var err error
	require.Eventually(t, func() bool {
		err = sendOperation()
		return err == nil || !isRunning(victim.command.Process.Pid)
	}, testTimeout, time.Millisecond)
	select {
	case <-hasCrashed:
	case <-time.After(testTimeout):
		t.Fatalf("the operation made %d writes, expected at least %d", writeCount.Load(), crash.writeNumber)
	}
	server.startProcess(t)

	expectedID, isPublic := next.getID(), acl != ""
	switch verb, _, _ := strings.Cut(crash.name, " "); verb {
	case "publish", "withdraw":
		expectedID, isPublic = previous.getID(), verb == "publish"
	case "delete":
		expectedID = "NoSuchKey"
	}
	if err != nil {
		server.waitUntilCollected(t)
		require.Contains(t, []string{previous.getID(), expectedID}, b.waitForContentID(t, "key"))
		waitUntil(t, func(c *assert.CollectT) { require.NoError(c, sendOperation()) })
	}
	server.waitUntilCollected(t)
	finishCleanup()
	<-isDelivered
	var expectedGrants, actualGrants []string
	references := []string{next.getID() + " private"}
	if acl != "" {
		expectedGrants = append(expectedGrants, next.getID()+" public")
	}
	if expectedID != "NoSuchKey" {
		if references = append(references, expectedID+" private"); isPublic {
			expectedGrants = append(expectedGrants, expectedID+" public")
		}
	}
	for _, reference := range c.listObjectReferences(t, t) {
		if reference.Visibility == "public" && (reference.BlobID == previous.getID() || reference.BlobID == next.getID()) {
			actualGrants = append(actualGrants, reference.BlobID+" public")
		}
	}
	require.ElementsMatch(t, expectedGrants, actualGrants, "the grants need no prune")
	server.pruneReferences(t)
	require.Equal(t, expectedID, b.waitForContentID(t, "key"))
	require.Equal(t, next.getID(), b.waitForContentID(t, "source"))
	return append(references, expectedGrants...)
}

// waitForContentID is getContentID that repeats a read after a 503, which says nothing of the object. Any other answer is final.
func (b s3Bucket) waitForContentID(t *testing.T, key string) (result string) {
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if result = b.getContentID(t, key); !isRefusal(result) {
			break
		}
	}
	return result
}

func TestS3WriteThatOutlastsAPruneFails(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		c, location := startCluster(t, t.TempDir(), smallClusterFlags...), newLocation(t)
		proxy := startInterceptor(t, c)
		slow := startS3Server(t, c, proxy.url, location)
		other := startS3Server(t, c, c.Gateways[0].URL, location)
		key := other.createKey(t, c.Token)
		b := createS3Bucket(t, other.url, key, "bucket", "")
		require.NoError(t, b.putObject("key", []byte("previous")))

		proxy.setHandler(func(r *http.Request, forward func() int) {
			if forward(); r.Method == http.MethodPut {
				other.pruneReferences(t)
			}
		})
		require.Error(t, newS3Bucket(t, slow.url, key, "bucket").putObject("key", []byte("next")))
		require.Equal(t, computeID([]byte("previous")), b.getContentID(t, "key"))
		waitUntil(t, func(collect *assert.CollectT) { require.Len(collect, c.listObjectReferences(t, collect), 1) })
	})
}

func TestS3PartsExpireWithoutTheFrontEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	server := startS3Server(t, c, c.Gateways[0].URL, catalogtest.NewSQLiteLocation(t), "--upload-expiry=5s")
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "")
	var completion *s3.CompleteMultipartUploadInput
	waitUntil(t, func(collect *assert.CollectT) {
		var err error
		completion, err = b.uploadParts("key", []byte("part"))
		require.NoError(collect, err)
		require.NotEmpty(collect, c.listObjectReferences(t, collect))
	})
	server.process.stopWithSignal(t, syscall.SIGKILL)
	waitUntil(t, func(collect *assert.CollectT) { require.Empty(collect, c.listObjectReferences(t, collect)) })
	server.startProcess(t)
	_, err := b.CompleteMultipartUpload(b.ctx, completion)
	require.Equal(t, "NoSuchUpload", getErrorCode(err))
}

func TestS3SlowCompletionKeepsItsClientsAndRunsOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	proxy := startInterceptor(t, c)
	server := startS3Server(t, c, proxy.url, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "")
	content := testBlob{size: minPartSize + 1}
	completion, err := b.uploadParts("key", content.getContent())
	require.NoError(t, err)
	completion.IfNoneMatch = new("*")

	// The blob is stored only once both clients have their status line.
	var headers, clients sync.WaitGroup
	var putCount atomic.Int32
	headers.Add(2)
	proxy.setHandler(func(r *http.Request, forward func() int) {
		if r.Method != http.MethodHead { // That reads the state of a cached part.
			headers.Wait()
		}
		if r.Method == http.MethodPut {
			putCount.Add(1)
		}
		forward()
	})
	for range 2 {
		clients.Go(func() {
			output, err := b.CompleteMultipartUpload(b.ctx, new(*completion), func(options *s3.Options) {
				options.HTTPClient = signallingClient{options.HTTPClient, &headers}
			})
			if assert.NoError(t, err) {
				assert.Equal(t, content.getID(), getBlobIDHeader(output.ResultMetadata))
				assert.Regexp(t, `^"[0-9a-f]{32}-2"$`, *output.ETag)
			}
		})
	}
	clients.Wait()
	require.EqualValues(t, 1, putCount.Load())
	require.NoError(t, b.putObject("key", []byte("later")))
	repeated, err := b.CompleteMultipartUpload(b.ctx, completion)
	require.NoError(t, err)
	require.Equal(t, content.getID(), getBlobIDHeader(repeated.ResultMetadata))
	require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))
}

func TestS3CompletionReportsAFailureAfterItsStatusLine(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	completion, err := b.uploadParts("key", []byte("slow"))
	require.NoError(t, err)
	completion.IfNoneMatch = new("*")
	var headers sync.WaitGroup
	headers.Add(1)
	s.proxy.setHandler(func(_ *http.Request, forward func() int) {
		s.proxy.setHandler(nil)
		headers.Wait()
		assert.NoError(t, b.putObject("key", []byte("fast")))
		forward()
	})
	_, err = b.CompleteMultipartUpload(b.ctx, completion, func(options *s3.Options) {
		options.HTTPClient = signallingClient{options.HTTPClient, &headers}
	})
	require.Equal(t, "PreconditionFailed", getErrorCode(err))
	require.Equal(t, computeID([]byte("fast")), b.getContentID(t, "key"))
}

func TestS3DownloadThatLosesItsBlobEndsWithAnError(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	// The object exceeds what the sockets between the gateway and the client can hold.
	b, content := createS3Bucket(t, s.server.url, s.alice, "bucket", ""), testBlob{size: 100 << 20}.getContent()
	require.NoError(t, b.putObject("key", content))
	output, err := b.GetObject(b.ctx, &s3.GetObjectInput{Bucket: b.name, Key: new("key")})
	require.NoError(t, err)
	defer output.Body.Close()
	require.NoError(t, b.deleteObject("key"))
	s.server.waitUntilCollected(t)
	received, err := io.ReadAll(output.Body)
	require.True(t, errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET), err)
	require.True(t, bytes.HasPrefix(content, received))
}

type signallingClient struct {
	s3.HTTPClient
	headers *sync.WaitGroup
}

func (c signallingClient) Do(request *http.Request) (*http.Response, error) {
	defer c.headers.Done()
	return c.HTTPClient.Do(request)
}
