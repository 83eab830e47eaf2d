package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestReplacementHasALaterDateAfterTheClockStepsBack(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8687)
	f, firstDate := openFixture(t, catalogtest.NewSQLiteLocation(t)), time.Unix(1000, 0)
	for _, date := range []time.Time{firstDate, firstDate.Add(-17 * time.Second)} {
		upload := f.beginUpload(t, "key")
		upload.ModifiedAt = date
		require.NoError(t, f.commitUpload(t.Context(), upload))
	}
	object, err := f.FindObject(t.Context(), f.bucket, "key")
	require.NoError(t, err)
	require.Greater(t, object.ModifiedAt.Unix(), firstDate.Unix())
}
