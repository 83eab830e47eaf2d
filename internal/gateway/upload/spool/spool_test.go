package spool

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/blob"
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
	_, err = content.file.WriteAt([]byte("C"), 0)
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
		content.memory[0]++ // A second encoding would not match the metadata.
		pairGroups, err := spooler.EncodeGroup(t.Context(), content, 0)
		require.NoError(t, err)
		require.NoError(t, metadata.VerifyPairGroup(0, 0, pairGroups[0]))

		spooler.keepGroup(content, pairGroups)
		require.False(t, spooler.config.EncodingBudget.TryAcquire(EncodingMemory))
		time.Sleep(2 * keptGroupTimeout)
		require.True(t, spooler.config.EncodingBudget.TryAcquire(EncodingMemory))
	})
}
