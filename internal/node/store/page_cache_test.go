package store

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// pageCacheFS serves the buffered descriptors of segments, which are opened with an option, from cachedFS.
type pageCacheFS struct {
	vfs.FS
	cachedFS vfs.FS
}

func (p pageCacheFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, segmentSuffix) && len(options) > 0 {
		return p.cachedFS.Open(name)
	}
	return p.FS.Open(name, options...)
}

func TestScrubDropsAPairThatIsIntactOnlyInThePageCache(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeBlobs(1, 3000)[0]
		f.stopStore()
		cachedFS := f.disk.CrashClone(vfs.CrashCloneCfg{})
		f.wrapFS = func(base vfs.FS) vfs.FS { return pageCacheFS{base, cachedFS} }
		f.editFile(f.segments.getPath(1), func(data []byte) []byte { data[100]++; return data })
		f.startStore()
		require.NoError(t, b.readPair(t, f.Store, 0))
		advanceTime(scrubStartDelay + time.Second)
		require.ErrorIs(t, b.readPair(t, f.Store, 0), ErrNotFound)
	})
}
