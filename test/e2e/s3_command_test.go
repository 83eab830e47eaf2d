package e2e_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3ArgumentsKeepInvalidUTF8(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the file system may refuse names that are not UTF-8")
	}
	server := startS3Setup(t, catalogtest.NewSQLiteLocation(t)).server
	path := filepath.Join(t.TempDir(), "caf\xe9.db")
	output, err := server.runCommand("backup", path)
	require.NoError(t, err, output)
	_, err = os.Stat(path)
	require.NoError(t, err)
}

func TestS3ConfirmsItsClientsOverHTTPS(t *testing.T) {
	t.Parallel()
	certificatePath, keyPath := filepath.Join(t.TempDir(), "public.crt"), filepath.Join(t.TempDir(), "public.key")
	httpClient := writeServerCertificate(t, certificatePath, keyPath)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--tls-cert", certificatePath, "--tls-key", keyPath)
	b := newS3Bucket(t, strings.Replace(s.server.url, "http:", "https:", 1), s.alice, "bucket")
	b.Client = s3.New(b.Options(), func(options *s3.Options) { options.HTTPClient = httpClient })
	_, err := b.CreateBucket(b.ctx, &s3.CreateBucketInput{Bucket: b.name})
	require.NoError(t, err)
	require.NoError(t, b.putObject("key", []byte("first")))
	completion, err := b.uploadParts("key", []byte("second"))
	require.NoError(t, err)
	output, err := b.CompleteMultipartUpload(b.ctx, completion)
	require.NoError(t, err)
	require.Regexp(t, "^https://", *output.Location)
	require.Equal(t, computeID([]byte("second")), b.getContentID(t, "key"))
	require.NoError(t, b.deleteObject("key"))
}

func TestS3RecreatesARemovedSpoolDirectory(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	require.NoError(t, os.Remove(filepath.Join(s.server.catalogFlags[1], "spool")))
	b, blob := createS3Bucket(t, s.server.url, s.alice, "bucket", ""), testBlob{size: 600_000}
	require.NoError(t, b.putObject("key", blob.getContent()))
	require.Equal(t, blob.getID(), b.getContentID(t, "key"))
}
