package gc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
)

func TestExpiryNeedsBothClocks(t *testing.T) {
	expiry := time.Unix(1_000_000, 0)
	record := &blob.Record{ExpiresAt: expiry.UnixMilli()}
	pair := store.Pair{UpdatedAt: expiry.Add(-time.Minute)}
	early, late := expiry.Add(expiryGrace-time.Second), expiry.Add(expiryGrace+time.Second)

	require.False(t, Retention{now: late, epochStartTime: early}.isCollectable(record, pair))
	require.False(t, Retention{now: early, epochStartTime: late}.isCollectable(record, pair))
	require.True(t, Retention{now: late, epochStartTime: late, pendingTimeout: time.Hour}.isCollectable(record, pair))
}

func TestPairFromBeforeARestartIsPendingWithoutALiveRecord(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	pair := store.Pair{Generation: 2, UpdatedAt: now.Add(-time.Minute)}
	for _, record := range []*blob.Record{nil, {Generation: 1}, {Generation: 2, ExpiresAt: now.Add(-time.Hour).UnixMilli()}} {
		require.False(t, Retention{now, now, 2 * time.Minute, now, false}.isCollectable(record, pair))
		require.True(t, Retention{now, now, time.Minute, now, false}.isCollectable(record, pair))
	}
	require.True(
		t,
		Retention{now, now, time.Hour, now.Add(-time.Hour), false}.isCollectable(&blob.Record{Generation: 3}, pair),
	)
}

func TestWriteIsPendingUntilItsOwnRecordOrItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, own, timeouts := blob.ID{1}, blob.Reference{Owner: "a"}, make(chan blob.ID, 1)
		pending := newPendingWrites(time.Now(), func(id blob.ID) { timeouts <- id })
		for _, resolving := range []blob.Record{
			{ID: id, Reference: own, Generation: 3}, {ID: id, Reference: blob.AllReferences, Generation: 5},
		} {
			pending.addWrite(id, own, 3, time.Minute)
			pending.resolveWrites(blob.Record{ID: id, Reference: blob.Reference{Owner: "b"}, Generation: 5})
			pending.resolveWrites(blob.Record{ID: id, Reference: own, Generation: 2})
			pending.resolveWrites(blob.NewReservation(id, own, 3))
			require.True(t, pending.hasWrite(id, time.Minute))
			pending.resolveWrites(resolving)
			require.False(t, pending.hasWrite(id, time.Minute))
		}
		pending.addWrite(blob.ID{2}, own, 0, time.Hour)
		require.Equal(t, blob.ID{2}, <-timeouts)
		require.Empty(t, pending.writes)
	})
}
