package backup

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// Bug 7007.
func TestInstancesOfOneCatalogChangeItsBackupsOneAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "catalog.db")
	openCatalog := func() *catalog.Catalog {
		opened, err := catalog.Open(t.Context(), path)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		return opened
	}
	lock, err := openCatalog().LockBackups(t.Context())
	require.NoError(t, err)
	scheduler := &Scheduler{config: Config{Catalog: openCatalog()}}
	for _, changeBackups := range []func(context.Context) error{scheduler.deleteOldBackups, scheduler.storeChanges} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		require.ErrorContains(t, changeBackups(ctx), "another instance")
		cancel()
	}
	require.NoError(t, lock.Close())
	require.NoError(t, scheduler.deleteOldBackups(t.Context()))
}

// Bug 7006.
func TestBackupWithoutItsMarkerIsListedOnlyIfItIsWhole(t *testing.T) {
	for _, test := range []struct {
		sizes    map[int]int64
		isListed bool
	}{
		{sizes: map[int]int64{0: partSize, 1: 5}, isListed: true},
		{sizes: map[int]int64{0: partSize, 1: partSize}},
		{sizes: map[int]int64{0: partSize, 1: partSize, 2: 0}, isListed: true},
		{sizes: map[int]int64{1: 5}},
		{sizes: map[int]int64{1: 5, 2: 0}},
	} {
		var records []client.ListedReference
		for index, size := range test.sizes {
			records = append(records, client.ListedReference{Reference: listParts(time.Unix(0, 0), index)[0].Name, Owner: catalog.RecordOwner, Size: size})
		}
		backups := selectCompleteBackups(records)
		require.Equal(t, test.isListed, len(backups) == 1, "%v", test.sizes)
		if test.isListed {
			require.Equal(t, 3, backups[0].partCount)
		}
	}
}
