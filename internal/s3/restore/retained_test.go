package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestRestoreRevivesAnObjectFromItsRetainedReference(t *testing.T) { checkRestoreOfMove(t, true) }

func TestRestoreDuringAMoveLeavesNoOrphan(t *testing.T) { checkRestoreOfMove(t, false) }

func checkRestoreOfMove(t *testing.T, isMoveFinished bool) {
	runWithFixture(t, func(f *fixture) {
		retention, _ := f.putObject("deleted", "deleted", false)
		if isMoveFinished {
			delete(f.cluster.live, retention)
		}
		f.cluster.live[retention.GetRetainedReference()] = client.Private

		summary, err := FinishRestore(f.Context(), f.getConfig(false), false)
		require.NoError(f, err)
		require.Equal(f, Summary{ObjectCount: 1}, summary)
		// The move makes the retained reference garbage again.
		moves, err := f.catalog.ClaimMoves(f.Context(), time.Now(), 2)
		require.NoError(f, err)
		require.Len(f, moves, 1)
		isRetained, err := f.catalog.BeginMove(f.Context(), moves[0], time.Now().Add(-time.Hour))
		require.NoError(f, err)
		require.True(f, isRetained)
		objectCount, err := f.catalog.PurgeGarbage(f.Context(), f.bucket.Name)
		require.NoError(f, err)
		require.EqualValues(f, 1, objectCount)
		f.collectGarbage(time.Now())
		f.requireObject("deleted", "deleted", false)
	})
}

// Bug 7014.
func TestPurgeAfterARestoreDeletesARetainedReferenceWhoseMoveHasNotRun(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		retention, _ := f.putObject("key", "content", false)
		delete(f.cluster.live, retention)
		f.cluster.live[retention.GetRetainedReference()] = client.Private
		_, err := FinishRestore(f.Context(), f.getConfig(false), false)
		require.NoError(f, err)
		_, err = f.catalog.PurgeGarbage(f.Context(), f.bucket.Name)
		require.NoError(f, err)
		f.collectGarbage(time.Now())
		f.requireObject("key", "content", false)
	})
}
