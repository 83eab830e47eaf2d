package e2e_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	minPartSize           = 5 << 20
	publicACL, privateACL = types.ObjectCannedACLPublicRead, types.ObjectCannedACLPrivate
)

// buildS3Executable puts gimbal-s3 in a directory of its own, so that gimbal up does not start it in other tests.
var buildS3Executable = sync.OnceValues(func() (string, error) {
	path := filepath.Join(filepath.Dir(executablePath), "with-s3", "gimbal-s3")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "../../cmd/gimbal-s3").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return path, errors.Join(buildExecutable(), os.Link(executablePath, filepath.Join(filepath.Dir(path), "gimbal")))
})

// s3Server is gimbal-s3 on a fixed address.
type s3Server struct {
	executablePath, url, metricsURL, tokenName string
	// catalogFlags and gatewayFlags are shared by its commands.
	catalogFlags, gatewayFlags, serveFlags []string
	process                                *backgroundProcess
}

// createServiceToken returns the path of a file with a new service token called name, once the gateways accept it.
func (c *localCluster) createServiceToken(t *testing.T, name string) string {
	token, path := c.createToken(t, name, "--s3-service"), filepath.Join(t.TempDir(), "service-token")
	require.NoError(t, os.WriteFile(path, []byte(token), 0o600))
	for _, gateway := range c.Gateways {
		waitUntil(t, func(c *assert.CollectT) {
			newGatewayClient(gateway.URL, token).sendRequest(c, http.MethodGet, "/v1/token", nil).requireStatus(c, http.StatusOK)
		})
	}
	return path
}

// startS3Server gives the server a service token of its own, and no retention period unless flags do.
func startS3Server(t *testing.T, c *localCluster, gatewayURL, catalogLocation string, flags ...string) *s3Server {
	tokenName := "s3-" + strings.ToLower(rand.Text())
	flags = append([]string{"--retention=0s", "--backup-interval=0s", "--token-file", c.createServiceToken(t, tokenName)}, flags...)
	path, err := buildS3Executable()
	require.NoError(t, err)
	if errors.Is(catalog.CheckExists(t.Context(), catalogLocation), catalog.ErrNoCatalog) {
		created, err := catalog.Open(t.Context(), catalogLocation)
		require.NoError(t, err)
		require.NoError(t, created.Close())
	}
	address, metricsAddress := porttest.ReserveAddress(t, "127.0.0.1"), porttest.ReserveAddress(t, "127.0.0.1")
	s := &s3Server{
		executablePath: path, url: "http://" + address, metricsURL: "http://" + metricsAddress, tokenName: tokenName,
		catalogFlags: []string{"--dir", t.TempDir(), "--catalog", catalogLocation},
		gatewayFlags: []string{"--gateway", gatewayURL},
		serveFlags:   append([]string{"serve", "--listen", address, "--metrics-listen", metricsAddress}, flags...),
	}
	s.startProcess(t)
	return s
}

func (s *s3Server) startProcess(t *testing.T) {
	command := append([]string{s.executablePath}, s.catalogFlags...)
	s.process = startProcess(t, append(append(command, s.serveFlags...), s.gatewayFlags...)...)
	waitUntil(t, func(c *assert.CollectT) {
		newGatewayClient(s.metricsURL, "").sendRequest(c, http.MethodGet, "/readyz", nil).requireStatus(c, http.StatusOK)
	})
}

func (s *s3Server) runCommand(arguments ...string) (string, error) {
	command := exec.Command(s.executablePath, append(arguments, s.catalogFlags...)...)
	command.Env = []string{}
	output, err := command.CombinedOutput()
	return string(output), err
}

func (s *s3Server) restartWithFlag(t *testing.T, flag string) {
	s.process.stopWithSignal(t, syscall.SIGTERM)
	s.serveFlags = append(s.serveFlags, flag)
	s.startProcess(t)
}

func newAnonymousS3Client(server *s3Server) gatewayClient {
	anonymous := newGatewayClient(server.url, "")
	anonymous.client.Transport = readRetryTransport{http.DefaultTransport}
	return anonymous
}

// waitUntilCollected returns once the outbox is empty and no garbage is due.
func (s *s3Server) waitUntilCollected(t *testing.T) {
	waitUntil(t, func(c *assert.CollectT) {
		metrics := newGatewayClient(s.metricsURL, "").sendRequest(c, http.MethodGet, "/metrics", nil).body
		require.True(c, bytes.Contains(metrics, []byte("\ngimbal_s3_unused_references 0\n")))
		require.True(c, bytes.Contains(metrics, []byte("\ngimbal_s3_outbox_entries 0\n")))
	})
}

type s3Key struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// createKey waits until the gateway knows token.
func (s *s3Server) createKey(t *testing.T, token string) (key s3Key) {
	waitUntil(t, func(c *assert.CollectT) {
		output, err := s.runCommand(append([]string{"key", "create", "--token", token}, s.gatewayFlags...)...)
		require.NoError(c, err, output)
		require.NoError(c, json.Unmarshal([]byte(output), &key))
	})
	return key
}

func (c *localCluster) createToken(t *testing.T, name string, flags ...string) string {
	return strings.TrimSpace(c.runOperatorCommand(t, append([]string{"token", "create", name}, flags...)...))
}

type listedReference struct {
	BlobID     string  `json:"blob_id"`
	Name       string  `json:"reference"`
	ExpiresAt  *string `json:"expires_at"`
	Visibility string  `json:"visibility"`
}

func (c *localCluster) listReferences(t *testing.T, collect require.TestingT) (references []listedReference) {
	result := runCommand(t, "", "list", "--by=reference", "--json", "--dir", c.directory)
	require.NoError(collect, result.err, result.stderr)
	for line := range strings.Lines(result.stdout) {
		references = append(references, listedReference{})
		require.NoError(collect, json.Unmarshal([]byte(line), &references[len(references)-1]))
	}
	return references
}

// listObjectReferences omits the records and backups that a catalog keeps in the cluster.
func (c *localCluster) listObjectReferences(t *testing.T, collect require.TestingT) []listedReference {
	return slices.DeleteFunc(c.listReferences(t, collect), func(reference listedReference) bool {
		_, isOfObject := catalog.ParseName(reference.Name)
		return !isOfObject && !strings.HasPrefix(reference.Name, "s3-part/")
	})
}

// readRetryTimeout is how long a starved cluster may refuse one read.
const readRetryTimeout = 30 * time.Second

// readRetryTransport repeats a GET for readRetryTimeout while gimbal-s3 reports an unavailable cluster, with Retry-After.
// Any other answer is final, including any other 503.
type readRetryTransport struct{ http.RoundTripper }

func (t readRetryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for deadline := time.Now().Add(readRetryTimeout); ; time.Sleep(time.Second) {
		response, err := t.RoundTripper.RoundTrip(request)
		if err != nil || request.Method != http.MethodGet || response.StatusCode != http.StatusServiceUnavailable ||
			response.Header.Get("Retry-After") == "" || time.Now().After(deadline) {
			return response, err
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil {
			return nil, err
		}
		if !bytes.Contains(body, []byte("The cluster is unavailable.")) {
			response.Body = io.NopCloser(bytes.NewReader(body))
			return response, nil
		}
	}
}

func newS3HTTPClient() *http.Client {
	return &http.Client{Transport: readRetryTransport{&http.Transport{DisableKeepAlives: true}}, Timeout: testTimeout}
}

// s3Bucket sends requests for one bucket, and repeats no write.
type s3Bucket struct {
	*s3.Client
	ctx  context.Context
	name *string
}

func newS3Bucket(t *testing.T, serverURL string, key s3Key, name string) s3Bucket {
	return s3Bucket{ctx: t.Context(), name: &name, Client: s3.New(s3.Options{
		BaseEndpoint: &serverURL, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, ""),
		HTTPClient:  newS3HTTPClient(),
	})}
}

func createS3Bucket(t *testing.T, serverURL string, key s3Key, name string, acl types.BucketCannedACL) s3Bucket {
	b := newS3Bucket(t, serverURL, key, name)
	var err error
	waitUntil(t, func(c *assert.CollectT) {
		_, err = b.CreateBucket(b.ctx, &s3.CreateBucketInput{Bucket: b.name, ACL: acl})
		require.False(c, isRefusal(getErrorCode(err)), err)
	})
	require.NoError(t, err)
	return b
}

// isRefusal reports whether errorCode is that of a 503.
func isRefusal(errorCode string) bool {
	return errorCode == "ServiceUnavailable" || errorCode == "SlowDown"
}

func getErrorCode(err error) string {
	if response, isResponse := errors.AsType[smithy.APIError](err); isResponse {
		return response.ErrorCode()
	}
	return fmt.Sprint(err)
}

func getBlobIDHeader(metadata middleware.Metadata) string {
	return awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response).Header.Get("X-Gimbal-Blob-Id")
}

func (b s3Bucket) putObject(key string, content []byte) error {
	_, err := b.PutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: &key, Body: bytes.NewReader(content)})
	return err
}

func (b s3Bucket) copyObject(key string, source s3Bucket, sourceKey string) error {
	copySource := *source.name + "/" + url.PathEscape(sourceKey)
	_, err := b.CopyObject(b.ctx, &s3.CopyObjectInput{Bucket: b.name, Key: &key, CopySource: &copySource})
	return err
}

func (b s3Bucket) deleteObject(key string) error {
	_, err := b.DeleteObject(b.ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: &key})
	return err
}

func (b s3Bucket) setACL(key string, acl types.ObjectCannedACL) error {
	_, err := b.PutObjectAcl(b.ctx, &s3.PutObjectAclInput{Bucket: b.name, Key: &key, ACL: acl})
	return err
}

// getContentID returns the hash of the object's content, or else the error code.
func (b s3Bucket) getContentID(t require.TestingT, key string) string {
	output, err := b.GetObject(b.ctx, &s3.GetObjectInput{Bucket: b.name, Key: &key})
	if err != nil {
		return getErrorCode(err)
	}
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	require.Equal(t, computeID(content), getBlobIDHeader(output.ResultMetadata))
	return computeID(content)
}

// uploadParts starts an upload of content, and returns the request that completes it.
func (b s3Bucket) uploadParts(key string, content []byte) (*s3.CompleteMultipartUploadInput, error) {
	upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key})
	if err != nil {
		return nil, err
	}
	var parts []types.CompletedPart
	for offset := 0; offset < len(content); offset += minPartSize {
		number := new(int32(len(parts) + 1))
		part, err := b.UploadPart(b.ctx, &s3.UploadPartInput{
			Bucket: b.name, Key: &key, UploadId: upload.UploadId, PartNumber: number,
			Body: bytes.NewReader(content[offset:min(offset+minPartSize, len(content))]),
		})
		if err != nil {
			return nil, err
		}
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	return &s3.CompleteMultipartUploadInput{
		Bucket: b.name, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}, nil
}

// isCheckpointRequest reports whether r is one of those that an instance sends periodically, which no fault is meant for.
func isCheckpointRequest(r *http.Request) bool {
	record, _ := catalog.ParseRecord(catalog.Reference{Name: r.URL.Query().Get("reference"), Owner: r.Header.Get("X-Owner")})
	return record.Kind == catalog.CheckpointRecord
}

// interceptor is a proxy in front of a gateway, which passes each write to a replaceable function.
type interceptor struct {
	url         string
	mutex       sync.Mutex
	handleWrite func(r *http.Request, forward func() int)
}

// startInterceptor sends the client a gateway's answer only after handleWrite has returned. forward returns its status.
func startInterceptor(t *testing.T, c *localCluster) *interceptor {
	p, proxy := &interceptor{}, newGatewayProxy(t, c)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.mutex.Lock()
		handleWrite := p.handleWrite
		p.mutex.Unlock()
		if handleWrite == nil || r.Method == http.MethodGet || isCheckpointRequest(r) {
			proxy.ServeHTTP(w, r)
			return
		}
		content, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		response := httptest.NewRecorder()
		response.Code = http.StatusBadGateway
		handleWrite(r, func() int {
			request := r.Clone(t.Context())
			request.Body = io.NopCloser(bytes.NewReader(content))
			request.Header.Del("Expect")
			proxy.ServeHTTP(response, request)
			return response.Code
		})
		maps.Copy(w.Header(), response.Header())
		w.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(w)
	}))
	t.Cleanup(server.Close)
	p.url = server.URL
	return p
}

func (p *interceptor) setHandler(handleWrite func(r *http.Request, forward func() int)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handleWrite = handleWrite
}
