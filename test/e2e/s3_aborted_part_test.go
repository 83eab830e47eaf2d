package e2e_test

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8540.
func TestS3PartThatArrivesAfterItsAbortKeepsNoContent(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	upload, err := b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("aborted")})
	require.NoError(t, err)
	s.server.waitUntilCollected(t)
	isHeld, release := s.proxy.holdNextWrite(t, "")
	request := s.signRequest(t, http.MethodPut, "/bucket/aborted?partNumber=1&uploadId="+*upload.UploadId, "late part")
	connection := s.server.sendBytes(t, encodeRequest(t, request))
	<-isHeld
	closeSocket(t, connection)
	_, err = b.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(t, err)
	s.server.waitUntilCollected(t)
	s.server.waitForLogLine(t, "operation=s3_UploadPart ", release)
	s.server.waitUntilCollected(t)
	owner := newGatewayClient(s.Gateways[0].URL, s.createToken(t, "reader", "--owner", "alice"))
	owner.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("late part")), nil).requireStatus(t, http.StatusNotFound)
}
