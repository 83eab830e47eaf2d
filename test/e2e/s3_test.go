package e2e_test

import (
	"bytes"
	"debug/buildinfo"
	"fmt"
	"mime/multipart"
	"net"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// s3Setup is a cluster with S3 and the keys of two owners.
type s3Setup struct {
	*localCluster
	server     *s3Server
	proxy      *interceptor
	alice, bob s3Key
	// byKey and byID send anonymous requests to S3 and to the gateway.
	byKey, byID gatewayClient
}

func startS3Setup(t *testing.T, catalogLocation string, flags ...string) s3Setup {
	s := s3Setup{localCluster: startCluster(t, t.TempDir(), smallClusterFlags...)}
	s.proxy = startInterceptor(t, s.localCluster)
	s.server = startS3Server(t, s.localCluster, s.proxy.url, catalogLocation, flags...)
	s.alice = s.server.createKey(t, s.createToken(t, "alice", "--allow-delete"))
	s.bob = s.server.createKey(t, s.createToken(t, "bob", "--allow-delete"))
	s.byKey, s.byID = newGatewayClient(s.server.url, ""), newGatewayClient(s.Gateways[0].URL, "")
	s.byKey.client.Transport = readRetryTransport{http.DefaultTransport}
	return s
}

func (s s3Setup) requireAnonymousStatuses(t require.TestingT, path string, content []byte, byKey, byID int) {
	s.byKey.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, byKey)
	s.byID.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID(content), nil).requireStatus(t, byID)
}

func TestS3Interface(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		s := startS3Setup(t, newLocation(t), "--max-object-size=16MiB")
		t.Run("visibility", s.checkVisibility)
		t.Run("other owners", s.checkOtherOwners)
		t.Run("reads", s.checkReads)
		t.Run("refused writes", s.checkRefusedWrites)
		t.Run("presigned requests", s.checkPresignedRequests)
		t.Run("copies", s.checkCopies)
		t.Run("takedown", s.checkTakedown)
		t.Run("keys", s.checkKeys)
	})
}

func (s s3Setup) checkVisibility(t *testing.T) {
	private := createS3Bucket(t, s.server.url, s.alice, "private", "")
	public := createS3Bucket(t, s.server.url, s.alice, "public", types.BucketCannedACLPublicRead)
	content := []byte("draft")
	require.NoError(t, private.putObject("key", content))
	s.requireAnonymousStatuses(t, "/private/key", content, http.StatusForbidden, http.StatusNotFound)
	s.requireAnonymousStatuses(t, "/private/absent", content, http.StatusForbidden, http.StatusNotFound)

	require.NoError(t, private.setACL("key", types.ObjectCannedACLPublicRead))
	s.requireAnonymousStatuses(t, "/private/key", content, http.StatusOK, http.StatusOK)
	s.requireAnonymousStatuses(t, "/private", content, http.StatusForbidden, http.StatusOK)
	acl, err := private.GetObjectAcl(t.Context(), &s3.GetObjectAclInput{Bucket: private.name, Key: new("key")})
	require.NoError(t, err)
	require.Equal(t, types.TypeGroup, acl.Grants[1].Grantee.Type)
	require.NoError(t, private.copyObject("copy", private, "key"))
	require.Equal(t, "NoSuchKey", getErrorCode(private.setACL("absent", types.ObjectCannedACLPublicRead)))
	require.NoError(t, private.setACL("key", types.ObjectCannedACLPrivate))
	waitUntil(t, func(c *assert.CollectT) {
		s.requireAnonymousStatuses(c, "/private/copy", content, http.StatusForbidden, http.StatusNotFound)
	})

	_, err = public.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: public.name, Key: new("key"), Body: bytes.NewReader(content), ACL: types.ObjectCannedACLPrivate,
	})
	require.NoError(t, err)
	s.requireAnonymousStatuses(t, "/public/key", content, http.StatusForbidden, http.StatusNotFound)
	require.NoError(t, public.setACL("key", types.ObjectCannedACLPublicRead))
	s.requireAnonymousStatuses(t, "/public/key", content, http.StatusOK, http.StatusOK)
	s.requireAnonymousStatuses(t, "/public?list-type=2", content, http.StatusOK, http.StatusOK)
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		s.byKey.sendRequest(t, method, "/public/key", nil).requireStatus(t, http.StatusForbidden)
	}
	require.NoError(t, public.deleteObject("key"))
	waitUntil(t, func(c *assert.CollectT) {
		s.requireAnonymousStatuses(c, "/public/key", content, http.StatusNotFound, http.StatusNotFound)
	})
	require.Equal(t, computeID(content), private.getContentID(t, "key"))
}

func (s s3Setup) checkOtherOwners(t *testing.T) {
	owned, content := createS3Bucket(t, s.server.url, s.alice, "alice", ""), []byte("equal")
	foreign, own := newS3Bucket(t, s.server.url, s.bob, "alice"), createS3Bucket(t, s.server.url, s.bob, "bob", "")
	require.NoError(t, owned.putObject("key", content))
	completion, err := owned.uploadParts("upload", content)
	require.NoError(t, err)
	ctx, name, key := t.Context(), owned.name, new("key")
	getError := func(_ any, err error) error { return err }
	for i, err := range []error{
		foreign.putObject("key", nil), foreign.deleteObject("key"), own.copyObject("key", foreign, "key"),
		foreign.setACL("key", types.ObjectCannedACLPublicRead),
		getError(foreign.GetObject(ctx, &s3.GetObjectInput{Bucket: name, Key: key})),
		getError(foreign.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: name, Key: key})),
		getError(foreign.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: name})),
		getError(foreign.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: name})),
		getError(foreign.CompleteMultipartUpload(ctx, completion)),
		getError(foreign.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: name})),
		getError(foreign.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: name})),
		getError(foreign.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: name})),
	} {
		require.Equal(t, "AccessDenied", getErrorCode(err), "request %d", i)
	}
	_, err = foreign.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: name})
	require.Equal(t, "BucketAlreadyExists", getErrorCode(err))
	buckets, err := own.ListBuckets(ctx, &s3.ListBucketsInput{})
	require.NoError(t, err)
	require.Len(t, buckets.Buckets, 1)

	require.NoError(t, own.putObject("key", content))
	require.NoError(t, own.deleteObject("key"))
	s.server.waitUntilCollected(t)
	require.Equal(t, computeID(content), owned.getContentID(t, "key"))
}

func (s s3Setup) checkReads(t *testing.T) {
	const page, path = "<script>alert(1)</script>", "/reads/a%20b/../%C3%A9+.html"
	b := createS3Bucket(t, s.server.url, s.alice, "reads", types.BucketCannedACLPublicRead)
	stored, err := b.PutObject(b.ctx, &s3.PutObjectInput{
		Bucket: b.name, Key: new("a b/../é+.html"), Body: strings.NewReader(page), ContentType: new("text/html"),
		CacheControl: new("max-age=5"), Metadata: map[string]string{"Author": "a"},
	})
	require.NoError(t, err)
	require.Equal(t, computeID([]byte(page)), getBlobIDHeader(stored.ResultMetadata))
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		response := s.byKey.sendRequest(t, method, path, nil).requireStatus(t, http.StatusOK)
		for name, expected := range map[string]string{
			"Content-Type": "text/html", "Cache-Control": "max-age=5, s-maxage=5, stale-while-revalidate=0", "X-Amz-Meta-Author": "a", "Content-Length": "25",
			"Content-Security-Policy": "sandbox", "X-Content-Type-Options": "nosniff",
			"X-Gimbal-Blob-Id": computeID([]byte(page)), "ETag": *stored.ETag,
		} {
			require.Equal(t, []string{expected}, response.header.Values(name), name)
		}
	}
	for validator, expected := range map[string]string{*stored.ETag: "script", `"stale"`: page} {
		response := s.byKey.sendRequest(t, http.MethodGet, path, nil, "Range", "bytes=1-6", "If-Range", validator)
		require.Equal(t, expected, string(response.body))
	}
	s.byKey.sendRequest(t, http.MethodGet, path, nil, "If-None-Match", *stored.ETag).
		requireStatus(t, http.StatusNotModified)
	s.byKey.sendRequest(t, http.MethodGet, path, nil, "Range", "bytes=25-").
		requireStatus(t, http.StatusRequestedRangeNotSatisfiable)
}

func (s s3Setup) checkRefusedWrites(t *testing.T) {
	b := createS3Bucket(t, s.server.url, s.alice, "refused", "")
	require.NoError(t, b.putObject("key", []byte("previous")))
	for _, refusal := range []struct {
		code  string
		input s3.PutObjectInput
	}{
		{"BadDigest", s3.PutObjectInput{ChecksumCRC32: new("AAAAAA==")}},
		{"BadDigest", s3.PutObjectInput{ContentMD5: new("AAAAAAAAAAAAAAAAAAAAAA==")}},
		{"PreconditionFailed", s3.PutObjectInput{IfNoneMatch: new("*")}},
		{"PreconditionFailed", s3.PutObjectInput{IfMatch: new(`"other"`)}},
		{"NotImplemented", s3.PutObjectInput{ServerSideEncryption: types.ServerSideEncryptionAes256}},
		{"NotImplemented", s3.PutObjectInput{Tagging: new("a=b")}},
		{"NotImplemented", s3.PutObjectInput{StorageClass: types.StorageClassGlacier}},
		{"NotImplemented", s3.PutObjectInput{ACL: types.ObjectCannedACLAuthenticatedRead}},
		{"NotImplemented", s3.PutObjectInput{GrantRead: new("id=bob")}},
	} {
		refusal.input.Bucket, refusal.input.Key, refusal.input.Body = b.name, new("key"), strings.NewReader("next")
		_, err := b.PutObject(b.ctx, &refusal.input)
		require.Equal(t, refusal.code, getErrorCode(err), "%+v", refusal.input)
	}
	_, err := b.RenameObject(b.ctx, &s3.RenameObjectInput{Bucket: b.name, Key: new("key"), RenameSource: new("other")})
	require.Equal(t, "NotImplemented", getErrorCode(err))
	require.Equal(t, "KeyTooLongError", getErrorCode(b.putObject(strings.Repeat("k", 1025), nil)))
	require.Equal(t, "InvalidURI", getErrorCode(b.putObject("\xff", nil)))
	_, err = b.uploadParts("key", testBlob{size: 16<<20 + 1}.getContent())
	require.Equal(t, "EntityTooLarge", getErrorCode(err))

	// The connection ends after half of the body.
	input := &s3.PutObjectInput{Bucket: b.name, Key: new("key")}
	presigned, err := s3.NewPresignClient(b.Client).PresignPutObject(b.ctx, input)
	require.NoError(t, err)
	target, err := url.Parse(presigned.URL)
	require.NoError(t, err)
	for declaredSize, expected := range map[int]string{1 << 17: "IncompleteBody", 16<<20 + 1: "EntityTooLarge"} {
		connection, err := net.Dial("tcp", target.Host)
		require.NoError(t, err)
		fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s",
			target.RequestURI(), target.Host, declaredSize, strings.Repeat("x", 1<<16))
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		var response bytes.Buffer
		_, _ = response.ReadFrom(connection)
		require.Contains(t, response.String(), expected)
		require.NoError(t, connection.Close())
	}
	require.Equal(t, computeID([]byte("previous")), b.getContentID(t, "key"))
}

func (s s3Setup) checkPresignedRequests(t *testing.T) {
	b, content := createS3Bucket(t, s.server.url, s.alice, "presigned", ""), []byte("from a page")
	signer, input := s3.NewPresignClient(b.Client), &s3.PutObjectInput{Bucket: b.name, Key: new("key")}
	put, err := signer.PresignPutObject(b.ctx, input)
	require.NoError(t, err)
	path := strings.TrimPrefix(put.URL, s.server.url)
	s.byKey.sendRequest(t, http.MethodPut, path, bytes.NewReader(content), "X-Amz-Acl", "public-read").
		requireStatus(t, http.StatusForbidden)
	s.byKey.sendRequest(t, http.MethodPut, path+"&x-amz-acl=public-read", bytes.NewReader(content)).
		requireStatus(t, http.StatusForbidden)
	s.byKey.sendRequest(t, http.MethodPut, path, bytes.NewReader(content)).requireStatus(t, http.StatusOK)
	require.Equal(t, computeID(content), b.getContentID(t, "key"))

	// The signature of a form does not cover its headers, so they must have no effect.
	post, err := signer.PresignPostObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: new("form")})
	require.NoError(t, err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range post.Values {
		require.NoError(t, form.WriteField(name, value))
	}
	require.NoError(t, form.WriteField("file", string(content)))
	require.NoError(t, form.Close())
	s.byKey.sendRequest(t, http.MethodPost, "/presigned", &body,
		"Content-Type", form.FormDataContentType(), "X-Amz-Acl", "public-read").requireStatus(t, http.StatusNoContent)
	require.Equal(t, computeID(content), b.getContentID(t, "form"))
	s.requireAnonymousStatuses(t, "/presigned/form", content, http.StatusForbidden, http.StatusNotFound)
}

func (s s3Setup) checkCopies(t *testing.T) {
	b, content := createS3Bucket(t, s.server.url, s.alice, "copies", ""), testBlob{size: 2*minPartSize + 7}
	completion, err := b.uploadParts("source", content.getContent())
	require.NoError(t, err)
	_, err = b.CompleteMultipartUpload(b.ctx, completion)
	require.NoError(t, err)
	for maxParts, isTruncated := range map[int32]bool{2: true, 3: false} {
		attributes, err := b.GetObjectAttributes(b.ctx, &s3.GetObjectAttributesInput{
			Bucket: b.name, Key: new("source"), ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts}, MaxParts: &maxParts,
		})
		require.NoError(t, err)
		require.Equal(t, &isTruncated, attributes.ObjectParts.IsTruncated)
	}
	copyRanges := func(key string, ranges ...string) {
		upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key})
		require.NoError(t, err)
		completion.Key, completion.UploadId, completion.MultipartUpload.Parts = &key, upload.UploadId, nil
		for i, byteRange := range ranges {
			part, err := b.UploadPartCopy(b.ctx, &s3.UploadPartCopyInput{
				Bucket: b.name, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(i + 1)),
				CopySource: new("copies/source"), CopySourceRange: new("bytes=" + byteRange),
			})
			require.NoError(t, err)
			completion.MultipartUpload.Parts = append(completion.MultipartUpload.Parts,
				types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: part.CopyPartResult.ETag})
		}
		_, err = b.CompleteMultipartUpload(b.ctx, completion)
		require.NoError(t, err)
	}
	copyRanges("reordered", "5242887-", "0-9")
	require.Equal(t, computeID(append(content.getContent()[5242887:], content.getContent()[:10]...)),
		b.getContentID(t, "reordered"))

	defer s.proxy.setHandler(nil)
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		assert.NotEqual(t, http.MethodPut, r.Method, "a whole copy stores no bytes")
		forward()
	})
	require.NoError(t, b.copyObject("plain", b, "source"))
	copyRanges("in parts", "0-5242879", "5242880-")
	require.NoError(t, b.deleteObject("source"))
	s.server.waitUntilCollected(t)
	require.Equal(t, content.getID(), b.getContentID(t, "plain"))
	require.Equal(t, content.getID(), b.getContentID(t, "in parts"))
}

func (s s3Setup) checkTakedown(t *testing.T) {
	b := createS3Bucket(t, s.server.url, s.alice, "takedown", "")
	for command, expected := range map[string]string{"block": "BlobBlocked", "delete --all --force": "BlobDeleted"} {
		require.NoError(t, b.putObject("key", []byte(command)))
		require.Equal(t, computeID([]byte(command)), b.getContentID(t, "key"))
		s.runOperatorCommand(t, append(strings.Fields(command), computeID([]byte(command)))...)
		waitUntil(t, func(c *assert.CollectT) { require.Equal(c, expected, b.getContentID(c, "key")) })
		require.NoError(t, b.deleteObject("key"))
	}
	s.server.waitUntilCollected(t)
}

func (s s3Setup) checkKeys(t *testing.T) {
	b := createS3Bucket(t, s.server.url, s.alice, "keys", "")
	require.NoError(t, b.putObject("key", []byte("content")))
	readOnlyToken := s.createToken(t, "no-delete")
	second := s.server.createKey(t, s.createToken(t, "alice-2", "--owner=alice", "--allow-delete"))
	output, err := s.server.runCommand("key", "create", "--token", readOnlyToken, "--gateway", s.proxy.url)
	require.Error(t, err)
	require.Contains(t, output, "lacks --allow-delete")

	s.runOperatorCommand(t, "token", "revoke", "alice")
	output, err = s.server.runCommand("key", "delete", s.bob.AccessKey)
	require.NoError(t, err, output)
	for _, key := range []s3Key{s.alice, s.bob} {
		waitUntil(t, func(c *assert.CollectT) {
			_, err := newS3Bucket(t, s.server.url, key, "keys").ListBuckets(t.Context(), &s3.ListBucketsInput{})
			require.Equal(c, "InvalidAccessKeyId", getErrorCode(err))
		})
	}
	b = newS3Bucket(t, s.server.url, second, "keys")
	require.Equal(t, computeID([]byte("content")), b.getContentID(t, "key"))
	require.NoError(t, b.deleteObject("key"))
	s.server.waitUntilCollected(t)
}

func TestS3SurvivesSIGHUP(t *testing.T) {
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	require.NoError(t, s.server.process.command.Process.Signal(syscall.SIGHUP))
	bucket := createS3Bucket(t, s.server.url, s.alice, "hangup", types.BucketCannedACLPrivate)
	require.NoError(t, bucket.putObject("key", []byte("after SIGHUP")))
}

func TestUpStartsS3AndKeepsItsKey(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var firstKey s3Key
	for run := range 2 {
		up, server := startClusterWithS3(t, directory)
		b := createS3Bucket(t, server.URL, server.s3Key, "bucket", "")
		if run == 0 {
			firstKey = server.s3Key
			require.NoError(t, b.putObject("key", []byte("content")))
		}
		require.Equal(t, firstKey, server.s3Key)
		require.Equal(t, computeID([]byte("content")), b.getContentID(t, "key"))
		require.Zero(t, up.stopWithSignal(t, syscall.SIGTERM))
		require.False(t, isRunning(server.PID))
	}
}

func TestGimbalDoesNotLinkTheDependenciesOfS3(t *testing.T) {
	t.Parallel()
	require.NoError(t, buildExecutable())
	info, err := buildinfo.ReadFile(executablePath)
	require.NoError(t, err)
	for _, module := range info.Deps {
		require.NotRegexp(t, "versity|aws|fiber|pgx|sqlite|goose", module.Path)
	}
}
