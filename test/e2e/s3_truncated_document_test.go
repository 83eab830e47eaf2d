package e2e_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3DeleteObjectsWithATruncatedChunkDeletesNothing(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8781)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	_, requireUnchanged := s.createBucketWithObject(t, "bucket")
	const document = "<Delete><Object><Key>key</Key></Object></Delete>"
	digest := md5.Sum([]byte(document))
	request := s.signRequest(t, http.MethodPost, "/bucket?delete", "", "Content-Md5", base64.StdEncoding.EncodeToString(digest[:]),
		"X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256([]byte(document))))
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader([]byte(document))), -1
	header, _, _ := bytes.Cut(encodeRequest(t, request), []byte("\r\n\r\n"))
	connection := s.server.sendBytes(t, fmt.Appendf(header, "\r\n\r\n%x\r\n%s", len(document)+1, document))
	require.NoError(t, connection.CloseWrite())
	response, _ := io.ReadAll(connection) // A refusal may reset the connection.
	require.NotContains(t, string(response), "<Deleted>")
	requireUnchanged()
}
