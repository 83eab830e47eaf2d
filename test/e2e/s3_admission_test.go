package e2e_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// With smallHeapMiB, gimbal-s3 has fewer than excessUploadCount handlers, and 256 connections.
const smallHeapMiB, excessUploadCount = 32, 20

func (s *s3Server) restartWithHeapSize(t *testing.T, heapMiB int) {
	s.process.stopWithSignal(t, syscall.SIGTERM)
	s.executablePath, s.catalogFlags = "/usr/bin/env", append([]string{fmt.Sprintf("GOMEMLIMIT=%dMiB", heapMiB), s.executablePath}, s.catalogFlags...)
	s.startProcess(t)
}

// sendOnNewConnection writes request to a connection that stays open until the end of the test.
func (s *s3Server) sendOnNewConnection(t *testing.T, request string) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = io.WriteString(connection, request)
	require.NoError(t, err)
	return connection
}

// formatPresignedUpload returns a PutObject of declaredSize bytes that ends after sentSize of them.
func (b s3Bucket) formatPresignedUpload(t *testing.T, key string, declaredSize, sentSize int) string {
	presigned, err := s3.NewPresignClient(b.Client).PresignPutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: &key})
	require.NoError(t, err)
	target, err := url.Parse(presigned.URL)
	require.NoError(t, err)
	return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s",
		target.RequestURI(), target.Host, declaredSize, make([]byte, sentSize))
}

func readRawResponse(t *testing.T, connection net.Conn) *http.Response {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	return response
}

// requireAnonymousReads reads /bucket/key for 3 s.
func (s *s3Server) requireAnonymousReads(t *testing.T) {
	for range 30 {
		time.Sleep(100 * time.Millisecond)
		newAnonymousS3Client(s).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
	}
}

func TestS3ServesReadsBesideSlowUploads(t *testing.T) {
	t.Parallel()
	_, server, b := startS3BehindLink(t, []byte("content"), false)
	server.restartWithHeapSize(t, smallHeapMiB)
	for index := range excessUploadCount {
		server.sendOnNewConnection(t, b.formatPresignedUpload(t, strconv.Itoa(index), 100_000, 50_000))
	}
	server.requireAnonymousReads(t)
}

func TestS3ServesReadsBesideUploadsThatTheClusterRefuses(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	server.restartWithHeapSize(t, smallHeapMiB)
	var isOutageOver atomic.Bool
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || isOutageOver.Load() {
			link.gateway.ServeHTTP(w, r)
		} else {
			writeUnavailable(w)
		}
	})
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer isOutageOver.Store(true)
	for index := range excessUploadCount {
		uploads.Go(func() { _ = b.putObject(strconv.Itoa(index), []byte{byte(index)}) })
	}
	server.requireAnonymousReads(t)
}

func TestS3AcceptsANewClientBesideIdleConnections(t *testing.T) {
	t.Parallel()
	_, server, _ := startS3BehindLink(t, []byte("content"), false)
	server.restartWithHeapSize(t, smallHeapMiB)
	for idleCount := range 300 {
		connection := server.sendOnNewConnection(t, "GET /_healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, "beside %d idle connections", idleCount)
	}
}

// The pause stands for a queue that outlasts the clients' timeout. Serving such reads keeps that queue from shrinking.
func TestS3DropsReadsWhoseClientsHaveLeft(t *testing.T) {
	t.Parallel()
	const abandonedCount = 50
	link, server, _ := startS3BehindLink(t, []byte("content"), false)
	var gatewayReadCount atomic.Int32
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/blobs/"+computeID([]byte("content"))) {
			gatewayReadCount.Add(1)
		}
		link.gateway.ServeHTTP(w, r)
	})
	process := server.process.command.Process
	require.NoError(t, process.Signal(syscall.SIGSTOP))
	for range abandonedCount {
		assert.NoError(t, server.sendOnNewConnection(t, "GET /bucket/key HTTP/1.1\r\nHost: localhost\r\n\r\n").Close())
	}
	require.NoError(t, process.Signal(syscall.SIGCONT))
	assert.Never(t, func() bool { return gatewayReadCount.Load() > abandonedCount/2 }, 5*time.Second, 100*time.Millisecond,
		"most of %d abandoned reads have reached the gateway", abandonedCount)
}

func TestS3RefusesOversizedPartListsWithinItsMemoryLimit(t *testing.T) {
	t.Parallel()
	// The heap is two thirds of the container.
	const containerMiB, requestCount = 192, 12
	_, server, b := startS3BehindLink(t, []byte("content"), false)
	server.restartWithHeapSize(t, containerMiB*2/3)
	upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: aws.String("parts")})
	require.NoError(t, err)
	var completions sync.WaitGroup
	for range requestCount {
		completions.Go(func() {
			_, err := b.CompleteMultipartUpload(b.ctx, &s3.CompleteMultipartUploadInput{
				Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: make([]types.CompletedPart, 200_000)},
			})
			assert.Error(t, err)
		})
	}
	completions.Wait()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", server.process.command.Process.Pid))
	if err != nil {
		t.Skipf("the peak memory is unknown: %v", err)
	}
	peakKiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	require.LessOrEqual(t, peakKiB>>10, containerMiB, "the peak memory in MiB")
}

func TestS3LimitsTheElementsOfAList(t *testing.T) {
	t.Parallel()
	_, _, b := startS3BehindLink(t, []byte("content"), false)
	_, err := b.DeleteObjects(b.ctx, &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{
		Objects: slices.Repeat([]types.ObjectIdentifier{{Key: new("k")}}, 60_000),
	}})
	require.ErrorContains(t, err, "MalformedXML: The XML has over 100000 elements.")

	upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("parts")})
	require.NoError(t, err)
	parts := make([]types.CompletedPart, 10_000)
	for index := range parts {
		parts[index] = types.CompletedPart{PartNumber: new(int32(index + 1)), ETag: new(`"` + strings.Repeat("0", 32) + `"`), ChecksumCRC32: new("AAAAAA==")}
	}
	_, err = b.CompleteMultipartUpload(b.ctx, &s3.CompleteMultipartUploadInput{
		Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.ErrorContains(t, err, "InvalidPart:", "the longest valid list reaches the check of its parts")
}

// The forms exceed the handlers, and then the connections.
func TestS3ServesOthersBesideUnfinishedAnonymousForms(t *testing.T) {
	t.Parallel()
	_, server, b := startS3BehindLink(t, []byte("content"), false)
	server.restartWithHeapSize(t, smallHeapMiB)
	form := "POST /bucket HTTP/1.1\r\nHost: localhost\r\nContent-Type: multipart/form-data; boundary=b\r\nContent-Length: 100000\r\n\r\n" +
		"--b\r\nContent-Disposition: form-data; name=\"key\"\r\n\r\n" + strings.Repeat("k", 10_000)
	for range 300 {
		connection, err := net.Dial("tcp", strings.TrimPrefix(server.url, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		_, _ = io.WriteString(connection, form) // The server closes a connection for which it has no room.
		time.Sleep(5 * time.Millisecond)
	}
	// The forms would time out after a minute.
	require.Eventually(t, func() bool { return b.putObject("other", []byte("other")) == nil }, 40*time.Second, 100*time.Millisecond)
}

func TestS3RefusesExcessUploadsOfAnOwnerAndAdmitsAnother(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the second client needs the address 127.0.0.2")
	}
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	heavy, light := createS3Bucket(t, s.server.url, s.alice, "heavy", "private"), createS3Bucket(t, s.server.url, s.bob, "light", "private")
	s.server.restartWithHeapSize(t, smallHeapMiB)
	refusals := make(chan *http.Response, excessUploadCount)
	for index := range excessUploadCount {
		connection := s.server.sendOnNewConnection(t, heavy.formatPresignedUpload(t, strconv.Itoa(index), 100_000, 50_000))
		go func() {
			response, _ := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // The test closes the connection.
			refusals <- response
		}()
	}
	for range excessUploadCount / 2 {
		refusal := <-refusals
		require.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode)
		require.Equal(t, "1", refusal.Header.Get("Retry-After"))
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	connection, err := dialer.Dial("tcp", strings.TrimPrefix(s.server.url, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, light.formatPresignedUpload(t, "key", 10, 10))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, readRawResponse(t, connection).StatusCode) //nolint:bodyclose // It is closed.
}

func TestS3StoresNoUploadWhoseClientHasLeft(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	var writeCount atomic.Int32
	s.proxy.setHandler(func(_ *http.Request, forward func() int) {
		writeCount.Add(1)
		forward()
	})
	s.server.waitForLogLine(t, "operation=s3_PutObject ", func() {
		s.abandonWhileStopped(t, s.signRequest(t, http.MethodPut, "/bucket/key", "abandoned"))
	})
	require.Zero(t, writeCount.Load())
}

func TestS3EndsAReadWhoseClientHasLeft(t *testing.T) {
	t.Parallel()
	link, server, _ := startS3BehindLink(t, []byte("content"), false)
	server.serveFlags = append(server.serveFlags, "--access-log")
	server.process.stopWithSignal(t, syscall.SIGTERM)
	server.startProcess(t)
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/blobs/"+computeID([]byte("content"))) {
			ignoreRequest(w, r)
		} else {
			link.gateway.ServeHTTP(w, r)
		}
	})
	// On a slow machine, a read may end for another reason first.
	waitUntil(t, func(collect *assert.CollectT) {
		connection := server.sendOnNewConnection(t, "GET /bucket/key HTTP/1.1\r\nHost: localhost\r\n\r\n")
		time.Sleep(100 * time.Millisecond)
		assert.NoError(collect, connection.Close())
		assert.Contains(collect, server.process.getOutput(), "operation=s3_GetObject path=/bucket/key code=ClientDisconnected")
	})
}

func TestS3AnswersAClientThatHasClosedOnlyItsSendingSide(t *testing.T) {
	t.Parallel()
	_, server, b := startS3BehindLink(t, []byte("content"), false)
	for _, request := range []string{"GET /bucket/key HTTP/1.1\r\nHost: localhost\r\n\r\n", b.formatPresignedUpload(t, "other", 10, 10)} {
		process := server.process.command.Process
		require.NoError(t, process.Signal(syscall.SIGSTOP))
		connection := server.sendOnNewConnection(t, request)
		require.NoError(t, errors.Join(connection.(*net.TCPConn).CloseWrite(), process.Signal(syscall.SIGCONT)))
		require.Equal(t, http.StatusOK, readRawResponse(t, connection).StatusCode) //nolint:bodyclose // It is closed.
	}
}

func TestS3RefusesUploadsAfterMostHaveTimedOut(t *testing.T) {
	t.Parallel()
	requireRefusalAfterTimeouts(t, "content")
}

func TestS3RefusesLargeUploadsAfterMostHaveTimedOut(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8220)
	requireRefusalAfterTimeouts(t, strings.Repeat("x", 600_000))
}

// Each round holds its uploads of content at the gateway until their clients have timed out.
func requireRefusalAfterTimeouts(t *testing.T, content string) {
	const uploadCount, maxRoundCount = 48, 10
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	countLines := func(text string) int { return strings.Count(s.server.process.getOutput(), text) }
	for round := 0; countLines("code=SlowDown") == 0; round++ {
		require.Less(t, round, maxRoundCount, "no upload was refused")
		released := make(chan struct{})
		s.proxy.setHandler(func(_ *http.Request, forward func() int) {
			<-released
			forward()
		})
		var connections []*net.TCPConn
		for index := range uploadCount {
			request := s.signRequest(t, http.MethodPut, fmt.Sprintf("/bucket/%d-%d", round, index), content)
			connections = append(connections, s.server.sendBytes(t, encodeRequest(t, request)))
		}
		time.Sleep(2 * time.Second)
		for _, connection := range connections {
			closeSocket(t, connection)
		}
		close(released)
		waitUntil(t, func(collect *assert.CollectT) {
			assert.True(collect, countLines("code=SlowDown") > 0 || countLines("operation=s3_PutObject ") >= (round+1)*uploadCount)
		})
	}
}
