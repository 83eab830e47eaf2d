package e2e_test

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

func (k s3Key) getCredentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: k.AccessKey, SecretAccessKey: k.SecretKey}
}

func computeContentMD5(content string) string {
	digest := md5.Sum([]byte(content))
	return base64.StdEncoding.EncodeToString(digest[:])
}

// signRequest returns a request of alice. headers alternate names and values.
func (s s3Setup) signRequest(t *testing.T, method, target, body string, headers ...string) *http.Request {
	return s.signRequestAt(t, time.Now(), method, target, body, headers...)
}

func (s s3Setup) signRequestAt(t *testing.T, signedAt time.Time, method, target, body string, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), method, s.server.url+target, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), s.alice.getCredentials(), request,
		request.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", signedAt))
	return request
}

func (s s3Setup) sendSigned(t *testing.T, method, target, body string, headers ...string) httpResponse {
	response, err := s.byKey.client.Do(s.signRequest(t, method, target, body, headers...))
	require.NoError(t, err)
	return readS3Response(t, response)
}

func readS3Response(t require.TestingT, response *http.Response) httpResponse {
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return httpResponse{response.StatusCode, response.Header, content}
}

func encodeRequest(t *testing.T, request *http.Request) []byte {
	var encoded bytes.Buffer
	require.NoError(t, request.Write(&encoded))
	return encoded.Bytes()
}

// sendBytes writes content to a new connection.
func (s *s3Server) sendBytes(t *testing.T, content []byte) *net.TCPConn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = connection.Write(content)
	require.NoError(t, err)
	return connection.(*net.TCPConn)
}

// closeSocket shuts connection down before it closes the descriptor. A child process of a parallel test holds a duplicate of
// that descriptor from fork to exec, so after Close alone the socket can still acknowledge data.
func closeSocket(t *testing.T, connection *net.TCPConn) {
	require.NoError(t, connection.CloseRead())
	require.NoError(t, connection.CloseWrite())
	require.NoError(t, connection.Close())
}

func receiveResponse(t *testing.T, connection net.Conn) httpResponse {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	return readS3Response(t, response)
}

// postForm sends a presigned form whose policy covers fields.
func (s s3Setup) postForm(t *testing.T, b s3Bucket, key, content string, fields map[string]string) httpResponse {
	post, err := s3.NewPresignClient(b.Client).PresignPostObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: &key},
		func(options *s3.PresignPostOptions) {
			for name, value := range fields {
				options.Conditions = append(options.Conditions, map[string]string{name: value})
			}
		})
	require.NoError(t, err)
	maps.Copy(post.Values, fields)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range post.Values {
		require.NoError(t, form.WriteField(name, value))
	}
	file, err := form.CreateFormFile("file", "name.txt")
	require.NoError(t, err)
	_, err = io.WriteString(file, content)
	require.NoError(t, err)
	require.NoError(t, form.Close())
	return s.byKey.sendRequest(t, http.MethodPost, "/"+*b.name, &body, "Content-Type", form.FormDataContentType())
}

// TestS3AppliesOrRefusesEachParameter covers the parts of a request that versitygw ignores or passes on unchecked.
func TestS3AppliesOrRefusesEachParameter(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	t.Run("unknown subresources", s.checkUnknownSubresources)
	t.Run("presigned conditions", s.checkPresignedConditions)
	t.Run("write headers", s.checkWriteHeaders)
	t.Run("ETag lists", s.checkETagLists)
	t.Run("filename variable", s.checkFilenameVariable)
	t.Run("form fields", s.checkFormFields)
	t.Run("form key in the log", s.checkFormKeyIsLogged)
	t.Run("truncated chunks", s.checkTruncatedChunks)
	t.Run("checksum algorithm case", s.checkChecksumAlgorithmCase)
	t.Run("owner ACLs", s.checkOwnerACLs)
	t.Run("header update", s.checkHeaderUpdateKeepsVisibility)
	t.Run("revalidation", s.checkRevalidationAfterTakedown)
	t.Run("select", s.checkSelect)
}

// createBucketWithObject returns a private bucket, and an assertion that its object "key" is unchanged.
func (s s3Setup) createBucketWithObject(t *testing.T, name string) (b s3Bucket, requireUnchanged func()) {
	b = createS3Bucket(t, s.server.url, s.alice, name, "")
	require.NoError(t, b.putObject("key", []byte(name)))
	return b, func() { require.Equal(t, computeID([]byte(name)), b.getContentID(t, "key")) }
}

func (s s3Setup) checkUnknownSubresources(t *testing.T) {
	_, requireUnchanged := s.createBucketWithObject(t, "subresources")
	createS3Bucket(t, s.server.url, s.alice, "empty", "")
	s.sendSigned(t, http.MethodPut, "/subresources/key?encryption", "<ObjectEncryption/>").
		requireStatus(t, http.StatusNotImplemented)
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		s.sendSigned(t, method, "/empty?metadataConfiguration", "").requireStatus(t, http.StatusNotImplemented)
	}
	requireUnchanged()
	s.sendSigned(t, http.MethodHead, "/empty", "").requireStatus(t, http.StatusOK)
	s.sendSigned(t, http.MethodGet, "/subresources/key?v=2", "").requireStatus(t, http.StatusOK)
}

func (s s3Setup) checkPresignedConditions(t *testing.T) {
	b, requireUnchanged := s.createBucketWithObject(t, "conditions")
	signer := s3.NewPresignClient(b.Client)
	deletion, err := signer.PresignDeleteObject(b.ctx,
		&s3.DeleteObjectInput{Bucket: b.name, Key: new("key"), IfMatchSize: new(int64(1))})
	require.NoError(t, err)
	put, err := signer.PresignPutObject(b.ctx,
		&s3.PutObjectInput{Bucket: b.name, Key: new("key"), ExpectedBucketOwner: new("bob")})
	require.NoError(t, err)
	for _, request := range []*v4.PresignedHTTPRequest{deletion, put} {
		s.byKey.sendRequest(t, request.Method, strings.TrimPrefix(request.URL, s.server.url), nil).
			requireStatus(t, http.StatusNotImplemented)
	}
	requireUnchanged()
}

func (s s3Setup) checkWriteHeaders(t *testing.T) {
	b, requireUnchanged := s.createBucketWithObject(t, "headers")
	completion, err := b.uploadParts("key", []byte("part"))
	require.NoError(t, err)
	for _, target := range []string{"/headers/key", "/headers/key?partNumber=1&uploadId=" + *completion.UploadId} {
		s.sendSigned(t, http.MethodPut, target, "tail", "Content-Range", "bytes 3-6/7").
			requireStatus(t, http.StatusNotImplemented)
		s.sendSigned(t, http.MethodPut, target, "", "X-Amz-Copy-Source", "").requireStatus(t, http.StatusBadRequest)
	}
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		s.sendSigned(t, method, "/headers/key", "", "If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT").
			requireStatus(t, http.StatusNotImplemented)
		for _, etag := range []string{`""`, ""} {
			s.sendSigned(t, method, "/headers/key", "", "If-Match", etag).requireStatus(t, http.StatusPreconditionFailed)
		}
	}
	s.sendSigned(t, http.MethodDelete, "/headers/key", "", "If-None-Match", "*").requireStatus(t, http.StatusNotImplemented)
	requireUnchanged()
}

func (s s3Setup) checkETagLists(t *testing.T) {
	_, requireUnchanged := s.createBucketWithObject(t, "lists")
	etags := fmt.Sprintf(`"other", "%x"`, md5.Sum([]byte("lists")))
	s.sendSigned(t, http.MethodPut, "/lists/key", "", "If-None-Match", etags).requireStatus(t, http.StatusNotImplemented)
	requireUnchanged()
}

func (s s3Setup) checkFilenameVariable(t *testing.T) {
	b := createS3Bucket(t, s.server.url, s.alice, "filename", "")
	s.postForm(t, b, "uploads/${filename}", "content", nil).requireStatus(t, http.StatusNotImplemented)
	s.postForm(t, b, "key", "content", map[string]string{"x-amz-meta-name": "${filename}"}).
		requireStatus(t, http.StatusNotImplemented)
	listing, err := b.ListObjectsV2(b.ctx, &s3.ListObjectsV2Input{Bucket: b.name})
	require.NoError(t, err)
	require.Empty(t, listing.Contents)
}

func (s s3Setup) checkFormFields(t *testing.T) {
	const content = "form fields"
	b := createS3Bucket(t, s.server.url, s.alice, "fields", types.BucketCannedACLPublicRead)
	for _, name := range []string{"acl", "x-amz-acl"} {
		s.postForm(t, b, name, content, map[string]string{name: "private"}).requireStatus(t, http.StatusNoContent)
		s.requireAnonymousStatuses(t, "/fields/"+name, []byte(content), http.StatusForbidden, http.StatusNotFound)
	}
	s.postForm(t, b, "key", content, map[string]string{"acl": "public-read", "x-amz-acl": "private"}).
		requireStatus(t, http.StatusBadRequest)
	fields := map[string]string{"Content-MD5": computeContentMD5(content)}
	require.Contains(t, string(s.postForm(t, b, "key", "corrupted", fields).body), "BadDigest")
	require.Equal(t, "NoSuchKey", b.getContentID(t, "key"))
	s.postForm(t, b, "key", content, fields).requireStatus(t, http.StatusNoContent)
}

func (s s3Setup) checkFormKeyIsLogged(t *testing.T) {
	b := createS3Bucket(t, s.server.url, s.alice, "log", "")
	s.postForm(t, b, "posted", "logged", nil).requireStatus(t, http.StatusNoContent)
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, s.server.process.getOutput(), computeID([]byte("logged")))
	})
	require.Regexp(t, "path=/log/posted .*blob_id="+computeID([]byte("logged")), s.server.process.getOutput())
}

func (s s3Setup) checkTruncatedChunks(t *testing.T) {
	b, requireUnchanged := s.createBucketWithObject(t, "chunks")
	content := bytes.Repeat([]byte("a"), 1<<16)
	// encodeUpload returns a request with one data chunk, and the size of what follows that chunk's data.
	encodeUpload := func(missingSize int) (encoded []byte, suffixSize int) {
		const chunkHeaderFormat = "%x;chunk-signature=%x\r\n"
		suffixSize = len(fmt.Sprintf("\r\n"+chunkHeaderFormat+"\r\n", 0, [sha256.Size]byte{}))
		bodySize := len(fmt.Sprintf(chunkHeaderFormat, len(content), [sha256.Size]byte{})) + len(content) + suffixSize
		request := s.signRequest(t, http.MethodPut, "/chunks/key", strings.Repeat(" ", bodySize+missingSize),
			"X-Amz-Content-Sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "Content-Encoding", "aws-chunked",
			"X-Amz-Decoded-Content-Length", strconv.Itoa(len(content)+missingSize))
		_, seedText, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
		seed, err := hex.DecodeString(seedText)
		require.NoError(t, err)
		date, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		require.NoError(t, err)
		signer := v4.NewStreamSigner(s.alice.getCredentials(), "s3", "us-east-1", seed)
		encoded = bytes.TrimRight(encodeRequest(t, request), " ")
		for _, chunk := range [][]byte{content, nil} {
			signature, err := signer.GetSignature(t.Context(), nil, chunk, date)
			require.NoError(t, err)
			encoded = fmt.Appendf(encoded, chunkHeaderFormat+"%s\r\n", len(chunk), signature, chunk)
		}
		return encoded, suffixSize
	}
	sendUpload := func(encoded []byte) httpResponse {
		connection := s.server.sendBytes(t, encoded)
		require.NoError(t, connection.CloseWrite())
		return receiveResponse(t, connection)
	}
	complete, suffixSize := encodeUpload(0)
	corrupted := bytes.Clone(complete[:len(complete)-suffixSize])
	corrupted[len(corrupted)-1] = 'b'
	short, _ := encodeUpload(1000)
	for name, encoded := range map[string][]byte{"corrupted": corrupted, "short": short} {
		assert.Equal(t, http.StatusBadRequest, sendUpload(encoded).status, name)
	}
	requireUnchanged()
	sendUpload(complete).requireStatus(t, http.StatusOK)
	require.Equal(t, computeID(content), b.getContentID(t, "key"))
}

func (s s3Setup) checkChecksumAlgorithmCase(t *testing.T) {
	s.createBucketWithObject(t, "algorithm")
	s.sendSigned(t, http.MethodPut, "/algorithm/key", "",
		"X-Amz-Copy-Source", "algorithm/key", "X-Amz-Checksum-Algorithm", "sha256").requireStatus(t, http.StatusOK)
	response := s.sendSigned(t, http.MethodGet, "/algorithm/key", "", "X-Amz-Checksum-Mode", "ENABLED")
	digest := sha256.Sum256([]byte("algorithm"))
	require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), response.header.Get("X-Amz-Checksum-Sha256"))
}

func (s s3Setup) checkOwnerACLs(t *testing.T) {
	createS3Bucket(t, s.server.url, s.alice, "owner", types.BucketCannedACLPublicRead)
	for _, acl := range []string{"bucket-owner-read", "bucket-owner-full-control"} {
		s.sendSigned(t, http.MethodPut, "/owner/key", acl, "X-Amz-Acl", acl).requireStatus(t, http.StatusOK)
		s.requireAnonymousStatuses(t, "/owner/key", []byte(acl), http.StatusForbidden, http.StatusNotFound)
	}
}

func (s s3Setup) checkHeaderUpdateKeepsVisibility(t *testing.T) {
	b := createS3Bucket(t, s.server.url, s.alice, "update", types.BucketCannedACLPublicRead)
	s.sendSigned(t, http.MethodPut, "/update/key", "update", "X-Amz-Acl", "private").requireStatus(t, http.StatusOK)
	s.sendSigned(t, http.MethodPut, "/update/key", "", "X-Amz-Copy-Source", "update/key",
		"X-Amz-Metadata-Directive", "REPLACE", "Cache-Control", "no-cache").requireStatus(t, http.StatusOK)
	s.requireAnonymousStatuses(t, "/update/key", []byte("update"), http.StatusForbidden, http.StatusNotFound)

	// Tools copy a large object in parts.
	target, body := uploadSinglePart(t, b, "update")
	s.sendSigned(t, http.MethodPut, target+"&partNumber=1", "", "X-Amz-Copy-Source", "update/key").requireStatus(t, http.StatusOK)
	s.sendSigned(t, http.MethodPost, target, body).requireStatus(t, http.StatusOK)
	s.requireAnonymousStatuses(t, "/update/key", []byte("update"), http.StatusForbidden, http.StatusNotFound)
}

func (s s3Setup) checkRevalidationAfterTakedown(t *testing.T) {
	b := createS3Bucket(t, s.server.url, s.alice, "revalidation", "")
	for command, expected := range map[string]int{"block": http.StatusUnavailableForLegalReasons, "delete --all --force": http.StatusGone} {
		require.NoError(t, b.putObject("key", []byte(command)))
		revalidate := func() httpResponse {
			return s.sendSigned(t, http.MethodGet, "/revalidation/key", "",
				"If-None-Match", fmt.Sprintf(`"%x"`, md5.Sum([]byte(command))))
		}
		revalidate().requireStatus(t, http.StatusNotModified)
		s.runOperatorCommand(t, append(strings.Fields(command), computeID([]byte(command)))...)
		waitUntil(t, func(c *assert.CollectT) { require.Contains(c, b.getContentID(c, "key"), "Blob") })
		revalidate().requireStatus(t, expected)
	}
}

func (s s3Setup) checkSelect(t *testing.T) {
	_, requireUnchanged := s.createBucketWithObject(t, "select")
	s.sendSigned(t, http.MethodPost, "/select/key?select&select-type=2",
		"<SelectObjectContentRequest><RequestProgress/></SelectObjectContentRequest>").
		requireStatus(t, http.StatusNotImplemented)
	requireUnchanged()
}
