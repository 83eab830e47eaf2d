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

// runAsGroup runs changes in one transaction, in order. Each first inserts a row with its index.
func runAsGroup(t *testing.T, changes ...func(*transaction) error) (results []error, committed []number) {
	f := openFixture(t, filepath.Join(t.TempDir(), "catalog.db"))
	require.NoError(t, f.runStatement(t.Context(), "CREATE TABLE indexes (value INTEGER)"))
	g, results := f.groupCommitter, make([]error, len(changes))
	g.leadership <- struct{}{}
	var callers sync.WaitGroup
	for index, change := range changes {
		callers.Go(func() {
			results[index] = f.runTransaction(t.Context(), func(t *transaction) error {
				return errors.Join(t.runStatement("INSERT INTO indexes VALUES ($1)", index), change(t))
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
	require.True(t, IsUnavailable(f.runStatement(cancelled, "INSERT INTO indexes VALUES (-1)")))
	<-g.leadership
	callers.Wait()
	committed, err := queryRows[number](t.Context(), f.Catalog, "SELECT value FROM indexes")
	require.NoError(t, err)
	return results, committed
}

func acceptChange(*transaction) error { return nil }
func refuseChange(*transaction) error { return ErrObjectChanged }

func TestRefusedChangeLeavesTheOthersOfItsGroup(t *testing.T) {
	results, committed := runAsGroup(t, acceptChange, refuseChange, acceptChange)
	require.NoError(t, errors.Join(results[0], results[2]))
	require.ErrorIs(t, results[1], ErrObjectChanged)
	require.Equal(t, []number{0, 2}, committed)
}

func TestRolledBackGroupFailsEveryChange(t *testing.T) {
	rollBack := func(t *transaction) error {
		return errors.Join(t.runStatement("ROLLBACK"), errors.New("the disk is full"))
	}
	results, committed := runAsGroup(t, acceptChange, refuseChange, rollBack, acceptChange)
	for _, err := range results {
		require.True(t, IsUnavailable(err), err)
	}
	require.Empty(t, committed)
}
