package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestS3DeletionOfManyObjectsRefusesKeysWithLaterConditionalWrites(t *testing.T) {
	t.Parallel()
	requireReplacementsOutliveDeletion(t, new("*"), 9)
}

func TestS3DeletionOfManyObjectsKeepsLaterOverwrites(t *testing.T) {
	t.Parallel()
	requireReplacementsOutliveDeletion(t, nil, 0)
}

// requireReplacementsOutliveDeletion replaces objects with ifMatch during a DeleteObjects request that names them.
func requireReplacementsOutliveDeletion(t *testing.T, ifMatch *string, expectedErrorCount int) {
	s := startPostgresSetup(t)
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	var targets []types.ObjectIdentifier
	for i := range 10 {
		targets = append(targets, types.ObjectIdentifier{Key: new(fmt.Sprint(i))})
		require.NoError(t, b.putObject(*targets[i].Key, []byte("first")))
	}
	// The deletion waits at its first key while the others are replaced.
	lock := s.beginTransaction(t, "SELECT 1 FROM objects WHERE object_key = '0' FOR UPDATE")
	var output *s3.DeleteObjectsOutput
	result := make(chan error)
	go func() {
		var err error
		output, err = b.DeleteObjects(b.ctx, &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Objects: targets}})
		result <- err
	}()
	waitUntil(t, func(c *assert.CollectT) { require.Positive(c, s.countWaitingSessions(c, "transactionid")) })
	for _, target := range targets[1:] {
		_, err := b.PutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: target.Key, Body: strings.NewReader("second"), IfMatch: ifMatch})
		require.NoError(t, err)
	}
	require.NoError(t, lock.Rollback())
	require.NoError(t, <-result)
	require.Len(t, output.Errors, expectedErrorCount)
	for _, failure := range output.Errors {
		require.Equal(t, "ServiceUnavailable", *failure.Code)
	}
	require.Len(t, output.Deleted, len(targets)-expectedErrorCount)
	require.Equal(t, "NoSuchKey", b.getContentID(t, "0"))
	for _, target := range targets[1:] {
		require.Equal(t, computeID([]byte("second")), b.getContentID(t, *target.Key))
	}
}

func TestS3DeletesTheKeysOfALargeRequestConcurrently(t *testing.T) {
	t.Parallel()
	s := startPostgresSetup(t)
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	var targets []types.ObjectIdentifier
	for i := range 201 {
		targets = append(targets, types.ObjectIdentifier{Key: new(fmt.Sprint(i))})
	}
	targets[100].ETag = new("other")
	for _, key := range []string{"0", "100", "200"} {
		require.NoError(t, b.putObject(key, []byte("content")))
	}
	lock := s.beginTransaction(t, "SELECT 1 FROM objects WHERE object_key = '0' FOR UPDATE")
	defer lock.Rollback() //nolint:errcheck // It is needed only after a failure.
	var output *s3.DeleteObjectsOutput
	result := make(chan error, 1)
	go func() {
		var err error
		output, err = b.DeleteObjects(b.ctx, &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Objects: targets}})
		result <- err
	}()
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "NoSuchKey", b.getContentID(c, "200")) })
	require.NoError(t, lock.Rollback())
	require.NoError(t, <-result)
	require.Len(t, output.Deleted, len(targets)-1)
	require.Len(t, output.Errors, 1)
	require.Equal(t, "100", *output.Errors[0].Key)
	require.Equal(t, "NoSuchKey", b.getContentID(t, "0"))
}
