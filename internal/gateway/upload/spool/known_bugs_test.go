package spool

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
)

// The test runs in real time, because a goroutine that waits for a mutex stops the virtual clock.
func TestBodyInMemoryIsReadWhileTheDiskHangs(t *testing.T) {
	knownbug.ExpectFailure(t, 7732)
	writeStarted, diskRecovered := make(chan struct{}), make(chan struct{})
	reportWrite := sync.OnceFunc(func() { close(writeStarted) })
	spooler := newSpooler(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			reportWrite()
			<-diskRecovered
		}
		return nil
	})))
	readBody := func(ctx context.Context, size int) error {
		params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}
		content, err := spooler.ReadBody(ctx, params, "", bytes.NewReader(make([]byte, size)), int64(size))
		if err == nil {
			content.Release()
			content.ReleaseCharge()
		}
		return err
	}
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer close(diskRecovered)
	uploads.Go(func() { assert.NoError(t, readBody(t.Context(), maxMemoryBodySize+1)) })
	<-writeStarted
	// The large upload takes the remaining worker slots meanwhile.
	for range 10 {
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err := readBody(ctx, 1<<20)
		cancel()
		require.NoError(t, err)
	}
}
