package store

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
)

var testParams = blob.Params{ShardCount: 4, PartitionCount: 3, StripeSize: 1 << 10}

type testBlob struct {
	id         blob.ID
	metadata   *blob.Metadata
	pairGroups [][][]byte // by group and sliver index
}

func newTestBlob(t require.TestingT, params blob.Params, seed, size int) testBlob {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content)
	codec, err := erasure.NewCodec(params)
	require.NoError(t, err)
	metadata, pairGroups, err := codec.EncodeBlob(content)
	require.NoError(t, err)
	return testBlob{metadata.GetID(), metadata, pairGroups}
}

func (b testBlob) getPairGroup(group, shard int) []byte {
	return b.pairGroups[group][b.metadata.GetLayout().GetSliverIndex(b.id, shard)]
}

// storePair writes and commits one pair, last group first.
func (b testBlob) storePair(s *Store, shard int, generation uint32) error {
	writer, err := s.CreatePair(b.metadata, shard, generation)
	if err != nil {
		return err
	}
	defer writer.Abort()
	for group := len(b.pairGroups) - 1; group >= 0; group-- {
		if err := writer.WriteGroup(group, b.getPairGroup(group, shard)); err != nil {
			return err
		}
	}
	return writer.Commit()
}

// readPair reads the whole pair. It fails the test if a read succeeds with wrong bytes.
func (b testBlob) readPair(t require.TestingT, s *Store, shard int) error {
	entry, err := s.GetEntry(b.id)
	if err != nil {
		return err
	}
	reader, err := s.OpenPair(entry, shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	metadata, err := reader.ReadMetadata()
	if err != nil {
		return err
	}
	require.Equal(t, b.metadata.Bytes(), metadata)
	for group := range b.pairGroups {
		pairGroup, err := reader.ReadGroup(group, true)
		if err != nil {
			return err
		}
		require.True(t, string(b.getPairGroup(group, shard)) == string(pairGroup), "content of group %d", group)
	}
	return nil
}

// newTestRecord returns an unsigned record whose signature bytes depend on all arguments.
func newTestRecord(id blob.ID, generation uint32, expiresAt int64) blob.Record {
	record := blob.Record{ID: id, Generation: generation, ExpiresAt: expiresAt}
	hash := blob.Sum(record.Bytes())
	copy(record.Signature[:], hash[:])
	return record
}

// fixture is a running store on a crashable disk with error injection. It must run in a synctest bubble.
type fixture struct {
	*Store
	t    *testing.T
	disk *vfs.MemFS
	// counterFS, unless nil, holds the copy of the counters.
	counterFS         vfs.FS
	controllerCounter Counter
	injector          atomic.Pointer[errorfs.InjectorFunc]
	availableBytes    atomic.Int64        // zero: unknown
	wrapFS            func(vfs.FS) vfs.FS // may be nil
	slotCount         int                 // zero: too many for segments by slot
	partitionCount    int                 // zero: that of testParams
	lostPairs         sync.Map            // blob.ID to shard
	stopStore         func()
	runResult         chan error
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, disk: vfs.NewCrashableMem()}
		f.startStore()
		defer func() { f.stopStore() }()
		test(t, f)
	})
}

type limitedFS struct {
	vfs.FS
	availableBytes *atomic.Int64
}

func (l limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if available := l.availableBytes.Load(); available > 0 {
		return vfs.DiskUsage{AvailBytes: uint64(available), TotalBytes: 20 << 20}, nil
	}
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

func (f *fixture) getConfig() Config {
	var fs vfs.FS = errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if injector := f.injector.Load(); injector != nil {
			return (*injector)(op)
		}
		return nil
	}))
	fs = limitedFS{fs, &f.availableBytes}
	if f.wrapFS != nil {
		fs = f.wrapFS(fs)
	}
	params := testParams
	params.PartitionCount = cmp.Or(f.partitionCount, params.PartitionCount)
	return Config{
		FS: fs, Directory: "/data", Params: params,
		Owner: "n0", CounterFS: f.counterFS, CounterPath: "/counters", ControllerCounter: f.controllerCounter,
		OnPairLost:   func(id blob.ID, shard int) { f.lostPairs.Store(id, shard) },
		GetSlotCount: func() int { return cmp.Or(f.slotCount, maxGroupedSlotCount+1) }, MaxOpenSegments: 4,
	}
}

func (f *fixture) startStore() {
	s, err := Open(f.getConfig())
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result, done := make(chan error, 1), make(chan struct{})
	go func() { defer close(done); result <- s.Run(ctx) }()
	f.Store, f.runResult = s, result
	f.stopStore = func() { cancel(); <-done; _ = s.Close() }
}

// crashStore loses what is not synced and leaves the store stopped.
func (f *fixture) crashStore() {
	clone := f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.stopStore()
	f.disk = clone
}

func (f *fixture) setInjector(injector errorfs.InjectorFunc) {
	if injector == nil {
		f.injector.Store(nil)
	} else {
		f.injector.Store(&injector)
	}
}

// failWrites makes every operation fail with err that needs free space.
func (f *fixture) failWrites(err error) {
	f.setInjector(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove && op.Kind != errorfs.OpLock {
			return err
		}
		return nil
	})
}

func (f *fixture) storeBlobs(count, size int) []testBlob {
	blobs := make([]testBlob, count)
	for i := range blobs {
		blobs[i] = newTestBlob(f.t, testParams, i, size)
		require.NoError(f.t, blobs[i].storePair(f.Store, 0, 0))
	}
	return blobs
}

func (f *fixture) listFiles(directory, suffix string) (paths []string) {
	names, err := f.disk.List(directory)
	require.NoError(f.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, f.disk.PathJoin(directory, name))
		}
	}
	return paths
}

func (f *fixture) getSegmentFileBytes() (total int64) {
	for _, path := range f.listFiles("/data/segments", segmentSuffix) {
		info, err := f.disk.Stat(path)
		require.NoError(f.t, err)
		total += info.Size()
	}
	return total
}

// editFile changes a file in place, or replaces it if edit shortens it.
func (f *fixture) editFile(path string, edit func([]byte) []byte) {
	file, err := f.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	original, err := io.ReadAll(file)
	require.NoError(f.t, err)
	edited := edit(original)
	if len(edited) < len(original) {
		require.NoError(f.t, file.Close())
		file, err = f.disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(f.t, err)
	}
	_, err = file.WriteAt(edited, 0)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
}

// DeletePair removes one pair, if it exists.
func (s *Store) DeletePair(id blob.ID, shard int) error {
	return s.DeletePairs([]blob.ID{id}, func(_ int, _ *blob.Record, pair Pair) bool { return pair.Shard == shard })
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// runWithReopens advances the time by duration, and reopens the store after ErrReopen as a node does.
func (f *fixture) runWithReopens(duration time.Duration) (reopenCount int) {
	for range duration / time.Second {
		if advanceTime(time.Second); f.getFailure() != nil {
			require.ErrorIs(f.t, f.getFailure(), ErrReopen)
			f.stopStore()
			f.startStore()
			reopenCount++
		}
	}
	return reopenCount
}

// restartWithoutFirstSegment returns the content of the removed file.
func (f *fixture) restartWithoutFirstSegment() []byte {
	content := f.readFirstSegment()
	f.stopStore()
	require.NoError(f.t, f.disk.Remove(f.segments.getPath(1)))
	f.startStore()
	return content
}

func (f *fixture) writeFirstSegmentAt(data []byte, offset int) {
	file, err := f.disk.OpenReadWrite(f.segments.getPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.WriteAt(bytes.Clone(data), int64(offset))
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
}
