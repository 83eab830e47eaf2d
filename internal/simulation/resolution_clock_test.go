package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestResolutionWithEveryClockButTheControllersAheadDeletesNoSavedBlob(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.advanceTime(time.Second)
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.extendBlob(b, 0))
		s.clearFilter()
		s.isExpiryUnused = true // The simulation would otherwise correct all but f clocks.
		s.reader.wasSkewed.Store(true)
		s.reader.clock.offset.Store(int64(2 * time.Hour))
		for _, name := range "ABCD" {
			s.getNode(name).clock.offset.Store(int64(2 * time.Hour))
		}
		for range 3 { // These faults exceed the model, so the requests bypass the history checker.
			s.reader.sendRequest(http.MethodGet, "/v1/blobs/"+b.id.String(), nil, nil)
			s.advanceTime(time.Second)
		}
		s.reader.clock.correctOffset()
		for _, name := range "ABCD" {
			s.getNode(name).clock.correctOffset()
		}
		require.False(t, slices.ContainsFunc(s.listSentRecords(b), blob.Record.IsTombstone))
		s.finishScript(b)
	})
}
