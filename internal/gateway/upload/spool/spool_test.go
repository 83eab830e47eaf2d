package spool

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
)

func newSpooler(t *testing.T, fs vfs.FS) *Spooler {
	spooler, err := New(Config{
		FS: fs, Directory: "/", EncodingBudget: semaphore.NewWeighted(EncodingMemory),
		ReceivedBytes: prometheus.NewCounter(prometheus.CounterOpts{}), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return spooler
}

func TestCorruptSpoolIsNotEncoded(t *testing.T) {
	spooler, params := newSpooler(t, vfs.NewMem()), blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}
	content, err := spooler.ReadBody(t.Context(), params, "", strings.NewReader(strings.Repeat("c", params.StripeSize+1)), 0)
	require.NoError(t, err)
	defer content.Release()
	_, err = content.file.file.WriteAt([]byte("C"), 0)
	require.NoError(t, err)
	_, err = spooler.BuildMetadata(t.Context(), content)
	require.ErrorIs(t, err, ErrUnavailable)
	require.True(t, spooler.config.EncodingBudget.TryAcquire(EncodingMemory))
}

func TestNewRemovesOnlySpoolFiles(t *testing.T) {
	fs := vfs.NewMem()
	for _, name := range []string{filePrefix + "left", "other"} {
		file, err := fs.Create("/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	newSpooler(t, fs)
	names, err := fs.List("/")
	require.NoError(t, err)
	require.Equal(t, []string{"other"}, names)
}

func TestRefusedUploadLosesItsSpoolChargeAtOnce(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 10 << 20})
	space, first, second := newSpooler(t, fs).space, &Content{}, &Content{}
	require.NoError(t, space.raiseCharge(first, 3<<20, false))
	require.NoError(t, space.raiseCharge(second, 3<<20, false))
	require.ErrorIs(t, space.raiseCharge(first, 6<<20, false), ErrOverloaded)
	require.NoError(t, space.raiseCharge(second, 6<<20, false))
	space.releaseCharge(first)
	space.releaseCharge(second)
	require.Empty(t, space.sizes)
}

// A client changes its gateway after any refusal except ErrOverloaded.
func TestUploadThatCannotFitTheSpoolIsNoOverload(t *testing.T) {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20})
	err := newSpooler(t, fs).space.raiseCharge(&Content{}, 2<<20, false)
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotErrorIs(t, err, ErrOverloaded)
}

func TestOnlyGroupIsEncodedOnceAndKeptForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spooler, params := newSpooler(t, vfs.NewMem()), blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}
		content, err := spooler.ReadBody(t.Context(), params, "", strings.NewReader("content"), 0)
		require.NoError(t, err)
		defer content.Release()
		metadata, err := spooler.BuildMetadata(t.Context(), content)
		require.NoError(t, err)
		content.stripes[0].memory[0]++ // A second encoding would not match the metadata.
		pairGroups, err := spooler.EncodeGroup(t.Context(), content, 0)
		require.NoError(t, err)
		require.NoError(t, metadata.VerifyPairGroup(0, 0, pairGroups[0]))

		spooler.keepGroup(content, pairGroups)
		require.False(t, spooler.config.EncodingBudget.TryAcquire(EncodingMemory))
		time.Sleep(2 * keptGroupTimeout)
		require.True(t, spooler.config.EncodingBudget.TryAcquire(EncodingMemory))
	})
}

func TestBodyIsEncodedEquallyFromMemoryAndFromAFile(t *testing.T) {
	params, body := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}, make([]byte, 9_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	codec, err := erasure.NewCodec(params)
	require.NoError(t, err)
	expectedMetadata, expectedGroups, err := codec.EncodeBlob(body)
	require.NoError(t, err)
	for _, test := range []struct {
		expectedSize, usedMemorySize int64
		hasFile                      bool
	}{
		{expectedSize: 9_000_000},
		{expectedSize: 9_000_000, usedMemorySize: bodyMemorySize - 1, hasFile: true},
		{expectedSize: 5_000_000, hasFile: true},
		{expectedSize: -1, hasFile: true},
	} {
		spooler := newSpooler(t, vfs.NewMem())
		require.True(t, spooler.bodyMemory.TryAcquire(test.usedMemorySize))
		content, err := spooler.ReadBody(t.Context(), params, "", bytes.NewReader(body), test.expectedSize)
		require.NoError(t, err)
		require.Equal(t, test.hasFile, content.file != nil, "%+v", test)
		metadata, err := spooler.BuildMetadata(t.Context(), content)
		require.NoError(t, err)
		require.Equal(t, expectedMetadata.GetHash(), metadata.GetHash())
		for group, expected := range expectedGroups {
			pairGroups, err := spooler.EncodeGroup(t.Context(), content, group)
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected, pairGroups, bytes.Equal), "group %d of %+v", group, test)
			spooler.ReleasePairGroups(content.Layout, group, pairGroups)
		}
		content.Release()
		require.True(t, spooler.bodyMemory.TryAcquire(bodyMemorySize-test.usedMemorySize))
		require.True(t, spooler.config.EncodingBudget.TryAcquire(EncodingMemory))
	}
}

func TestTruncatedBodyReturnsItsMemory(t *testing.T) {
	spooler, params := newSpooler(t, vfs.NewMem()), blob.GetDefaultParams()
	body := io.MultiReader(bytes.NewReader(make([]byte, 5<<20)), iotest.ErrReader(io.ErrUnexpectedEOF))
	_, err := spooler.ReadBody(t.Context(), params, "", body, maxMemoryBodySize)
	require.ErrorIs(t, err, ErrBody)
	require.True(t, spooler.bodyMemory.TryAcquire(bodyMemorySize))
}
