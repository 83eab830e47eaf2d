package catalog

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const insertIndex = "INSERT INTO indexes (value) VALUES ($1)"

// groupChange is a change that can cancel the context of any caller in its group.
type groupChange func(_ *transaction, cancels []context.CancelFunc) error

// runAsGroup runs changes in one transaction, in order. Each first inserts a row with its index.
func runAsGroup(t *testing.T, changes ...groupChange) (results []error, committed []number) {
	f := openFixture(t, filepath.Join(t.TempDir(), "catalog.db"))
	require.NoError(t, f.runStatement(t.Context(), `CREATE TABLE indexes (
		value INTEGER PRIMARY KEY, parent INTEGER REFERENCES indexes DEFERRABLE INITIALLY DEFERRED)`))
	g, results := f.groupCommitter, make([]error, len(changes))
	g.leadership <- struct{}{}
	var callers sync.WaitGroup
	cancels := make([]context.CancelFunc, len(changes))
	for index, change := range changes {
		ctx, cancel := context.WithCancel(t.Context())
		cancels[index] = cancel
		callers.Go(func() {
			results[index] = f.runTransaction(ctx, func(t *transaction) error {
				return errors.Join(t.runStatement(insertIndex, index), change(t, cancels))
			})
		})
		require.Eventually(t, func() bool {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			return len(g.queue) == index+1
		}, time.Minute, time.Millisecond)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.True(t, IsUnavailable(f.runStatement(cancelled, insertIndex, -1)))
	<-g.leadership
	callers.Wait()
	require.NoError(t, f.runStatement(t.Context(), "DELETE FROM indexes WHERE FALSE"), "the next group")
	committed, err := queryRows[number](t.Context(), f.Catalog, "SELECT value FROM indexes")
	require.NoError(t, err)
	return results, committed
}

func acceptChange(*transaction, []context.CancelFunc) error { return nil }
func refuseChange(*transaction, []context.CancelFunc) error { return ErrObjectChanged }

func TestRefusedChangeLeavesTheOthersOfItsGroup(t *testing.T) {
	results, committed := runAsGroup(t, acceptChange, refuseChange, acceptChange)
	require.NoError(t, errors.Join(results[0], results[2]))
	require.ErrorIs(t, results[1], ErrObjectChanged)
	require.Equal(t, []number{0, 2}, committed)
}

func TestRolledBackGroupFailsEveryChange(t *testing.T) {
	rollBack := func(t *transaction, _ []context.CancelFunc) error {
		return errors.Join(t.runStatement("ROLLBACK"), errors.New("the disk is full"))
	}
	results, committed := runAsGroup(t, acceptChange, refuseChange, rollBack, acceptChange)
	for _, err := range results {
		require.True(t, IsUnavailable(err), err)
	}
	require.Empty(t, committed)
}

func TestViolatedConstraintLeavesThePreparedStatementUsable(t *testing.T) {
	insertDuplicate := func(t *transaction, _ []context.CancelFunc) error { return t.runStatement(insertIndex, 0) }
	results, committed := runAsGroup(t, acceptChange, insertDuplicate, acceptChange)
	require.NoError(t, errors.Join(results[0], results[2]))
	require.Error(t, results[1])
	require.Equal(t, []number{0, 2}, committed)
}

func TestFailedCommitFailsEveryChange(t *testing.T) {
	violateAtCommit := func(t *transaction, _ []context.CancelFunc) error {
		return t.runStatement("UPDATE indexes SET parent = 100")
	}
	results, committed := runAsGroup(t, acceptChange, refuseChange, violateAtCommit)
	for _, err := range results {
		require.True(t, IsUnavailable(err), err)
	}
	require.Empty(t, committed)
}

func TestCancellationSkipsOnlyAChangeThatHasNotStarted(t *testing.T) {
	cancelFirstThree := func(_ *transaction, cancels []context.CancelFunc) error {
		for _, cancel := range cancels[:3] {
			cancel()
		}
		return nil
	}
	results, committed := runAsGroup(t, acceptChange, cancelFirstThree, acceptChange, acceptChange)
	require.NoError(t, errors.Join(results[0], results[1], results[3]))
	require.True(t, IsUnavailable(results[2]), results[2])
	require.Equal(t, []number{0, 1, 3}, committed)
}
