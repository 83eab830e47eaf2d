package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
)

func TestSlowClientReadsSerializeLowerClassesByUrgency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk diskScheduler
		var readers sync.WaitGroup
		finished := make(chan rpc.Class, 16)
		startRead := func(ctx context.Context, class rpc.Class) {
			readers.Go(func() {
				if disk.runRead(ctx, class, func() error { time.Sleep(10 * time.Millisecond); return nil }) == nil {
					finished <- class
				}
			})
			time.Sleep(time.Millisecond)
		}
		for range 4 {
			require.Zero(t, disk.restrictedUntil)
			startRead(t.Context(), rpc.ClassRead)
			<-finished
		}

		cancelled, cancel := context.WithCancel(t.Context())
		startRead(t.Context(), rpc.ClassHandover)
		startRead(t.Context(), rpc.ClassHandover)
		startRead(cancelled, rpc.ClassWrite)
		startRead(t.Context(), rpc.ClassRepair)
		startRead(t.Context(), rpc.ClassRead)
		cancel()
		for _, expected := range []rpc.Class{rpc.ClassHandover, rpc.ClassRead, rpc.ClassRepair, rpc.ClassHandover} {
			require.Equal(t, expected, <-finished)
		}

		time.Sleep(restrictionTime)
		start := time.Now()
		for range 4 {
			startRead(t.Context(), rpc.ClassHandover)
		}
		readers.Wait()
		require.Equal(t, 13*time.Millisecond, time.Since(start), "the reads overlap in virtual time")
		require.Zero(t, disk.backgroundCount)
	})
}

func TestHandoverFloorRisesInSecondHalfOfAllowedTime(t *testing.T) {
	start := time.Unix(1000, 0)
	current := &committee.Committee{StartTime: start, Deadline: start.Add(time.Hour)}
	for minutes, expected := range map[time.Duration]float64{-5000: 0, 30: 0, 45: 0.125, 60: 0.25, 5000: 0.25} {
		require.InDelta(t, expected, getHandoverFloor(current, start.Add(minutes*time.Minute)), 1e-9)
	}
	require.Zero(t, getHandoverFloor(&committee.Committee{StartTime: start}, start.Add(time.Hour)))
}
