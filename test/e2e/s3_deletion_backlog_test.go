package e2e_test

import (
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3PublicDeletionsDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	// writeLatency makes objectCount deletions take as long as many thousands do on loopback.
	const objectCount, writeLatency = 400, 400 * time.Millisecond
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	site := createS3Bucket(t, s.server.url, s.alice, "site", "public-read")
	thumbnails := createS3Bucket(t, s.server.url, s.alice, "thumbnails", "public-read")
	require.NoError(t, site.putObject("key", []byte("cover")))
	var objects []types.ObjectIdentifier
	var uploads errgroup.Group
	uploads.SetLimit(8)
	for index := range objectCount {
		key := strconv.Itoa(index)
		objects = append(objects, types.ObjectIdentifier{Key: &key})
		uploads.Go(func() error { return thumbnails.putObject(key, []byte(key)) })
	}
	require.NoError(t, uploads.Wait())
	s.proxy.setHandler(func(_ *http.Request, forward func() int) {
		time.Sleep(writeLatency)
		forward()
	})
	_, err := thumbnails.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: thumbnails.name, Delete: &types.Delete{Objects: objects}})
	require.NoError(t, err)
	require.NoError(t, site.deleteObject("key"))
	s.byID.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("cover")), nil).requireStatus(t, http.StatusNotFound)
	for _, object := range slices.Backward(objects) {
		s.byID.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte(*object.Key)), nil).requireStatus(t, http.StatusNotFound)
	}
}
