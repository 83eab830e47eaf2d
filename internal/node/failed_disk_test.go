package node

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// startIdleNode returns a node that has stored a blob, and a function that replaces the error injector of its disk.
func startIdleNode(t *testing.T) (_ *handlerFixture, setInjector func(errorfs.InjectorFunc)) {
	var injector atomic.Pointer[errorfs.InjectorFunc]
	setInjector = func(next errorfs.InjectorFunc) { injector.Store(&next) }
	setInjector(newInjector(nil, nil))
	f := startNodeOnFS(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error { return (*injector.Load())(op) })))
	t.Cleanup(func() { setInjector(newInjector(nil, nil)) })
	f.storeBlob(t)
	time.Sleep(time.Minute)
	return f, setInjector
}

func newInjector(readError, writeError error) errorfs.InjectorFunc {
	return func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return writeError
		}
		return readError
	}
}

func TestOwnerWithAFailedDiskConfirmsNoPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, setInjector := startIdleNode(t)
		confirmPair := func() (wire.ConfirmReply, error) {
			request := wire.ConfirmRequest{Items: []wire.ConfirmItem{{ID: f.record.ID, Record: &f.record}}}
			return f.node.service.Load().reconciler.Releaser.ConfirmPairs(t.Context(), "n1", request)
		}
		setInjector(newInjector(syscall.EIO, syscall.EIO))
		_, err := confirmPair()
		require.ErrorIs(t, err, syscall.EIO)

		setInjector(newInjector(nil, nil))
		time.Sleep(5 * time.Second)
		reply, err := confirmPair()
		require.NoError(t, err)
		require.Equal(t, []bool{true}, reply.IsReleasable)
	})
}

func TestUnreadableDiskIsReportedAndListsNoHoldings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, setInjector := startIdleNode(t)
		for _, step := range []struct {
			readError, writeError error
			delay                 time.Duration
			expectedState         membership.DiskState
		}{
			{syscall.EIO, syscall.EIO, 0, membership.DiskFailed},
			{nil, syscall.EROFS, 0, membership.DiskFailed},
			{nil, nil, 5 * time.Second, ""},
			{nil, syscall.ENOSPC, 15 * time.Second, membership.DiskFull},
			{syscall.EIO, syscall.EIO, 5 * time.Second, membership.DiskFailed},
		} {
			setInjector(newInjector(step.readError, step.writeError))
			time.Sleep(step.delay)
			_, err := f.sendRequest(identity.RoleAdmin, rpc.Request{
				Method: wire.MethodListHoldings, Class: rpc.ClassRepair, Header: codec.Marshal(wire.HoldingsRequest{}),
			})
			require.Equal(t, step.readError != nil, err != nil, "step %+v: error %v", step, err)
			report := f.node.GetReport()
			require.Equal(t, step.expectedState, report.Disk, "step %+v", step)
			require.Equal(t, step.readError != nil, report.IsDiskUnreadable, "step %+v", step)
		}
	})
}

func TestHungDiskIsReportedAsUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, setInjector := startIdleNode(t)
		resumed := make(chan struct{})
		setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				<-resumed
			}
			return nil
		})
		time.Sleep(28 * time.Second)
		report := f.node.GetReport()
		close(resumed)
		require.True(t, report.IsDiskUnreadable)
		time.Sleep(time.Second)
		require.False(t, f.node.GetReport().IsDiskUnreadable)
	})
}

func TestDiskWithHungWritesListsHoldingsOnlyIfItReads(t *testing.T) {
	for _, readError := range []error{nil, syscall.EIO} {
		synctest.Test(t, func(t *testing.T) {
			f, setInjector := startIdleNode(t)
			startTime := time.Now()
			setInjector(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate {
					time.Sleep(time.Until(startTime.Add(8 * time.Second)))
				}
				return newInjector(readError, nil)(op)
			})
			time.Sleep(1500 * time.Millisecond)
			_, err := f.sendRequest(identity.RoleAdmin, rpc.Request{
				Method: wire.MethodListHoldings, Class: rpc.ClassRepair, Header: codec.Marshal(wire.HoldingsRequest{}),
			})
			duration := time.Since(startTime)
			time.Sleep(8 * time.Second)
			require.Equal(t, readError != nil, err != nil, "error %v", err)
			require.Less(t, duration, 5*time.Second, "the call of at-risk has timed out")
		})
	}
}

func TestOwnerWithAHungDiskConfirmsNoPairAndIsUnreadable(t *testing.T) {
	for name, earlierError := range map[string]error{"working": nil, "full": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, setInjector := startIdleNode(t)
				setInjector(newInjector(nil, earlierError))
				time.Sleep(15 * time.Second)
				resumed := make(chan struct{})
				defer close(resumed)
				setInjector(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt || op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						<-resumed
					}
					return nil
				})
				time.Sleep(2 * time.Second) // A probe is valid for 1 s.
				for range 10 {
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
					request := wire.ConfirmRequest{Items: []wire.ConfirmItem{{ID: f.record.ID, Record: &f.record}}}
					_, err := f.node.service.Load().reconciler.Releaser.ConfirmPairs(ctx, "n1", request)
					<-ctx.Done()
					cancel()
					require.Error(t, err)
				}
				require.True(t, f.node.GetReport().IsDiskUnreadable)
			})
		})
	}
}
