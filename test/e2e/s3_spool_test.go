package e2e_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3RecreatesTheParentOfItsSpoolDirectory(t *testing.T) {
	t.Parallel()
	// This catalog is outside --dir, like a PostgreSQL catalog.
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	require.NoError(t, os.RemoveAll(s.server.catalogFlags[1]))
	b, blob := createS3Bucket(t, s.server.url, s.alice, "bucket", ""), testBlob{size: 600_000}
	require.NoError(t, b.putObject("key", blob.getContent()))
	require.Equal(t, blob.getID(), b.getContentID(t, "key"))
}
