package spool

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestBodyInAFileOutlastsAShortDiskStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recoveryTime := time.Now().Add(9 * time.Second)
		spooler := newSpooler(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				time.Sleep(time.Until(recoveryTime))
			}
			return nil
		})))
		params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 4 << 10}
		content, err := spooler.ReadBody(t.Context(), params, "", bytes.NewReader(make([]byte, 100<<10)), maxMemoryBodySize+1)
		require.NoError(t, err)
		defer content.ReleaseCharge()
		defer content.Release()
		require.Zero(t, time.Until(recoveryTime), "the time from the end of ReadBody to the disk's recovery")
	})
}
