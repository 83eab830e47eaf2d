package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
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
		presigned, err := s3.NewPresignClient(b.Client).PresignPutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: new(strconv.Itoa(index))})
		require.NoError(t, err)
		target, err := url.Parse(presigned.URL)
		require.NoError(t, err)
		server.sendOnNewConnection(t, fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: 100000\r\n\r\n%s",
			target.RequestURI(), target.Host, make([]byte, 50_000)))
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
