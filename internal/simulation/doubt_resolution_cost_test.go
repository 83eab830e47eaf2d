package simulation

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestReadsOfABlobInDoubtQueryOnlyTheSilentOwner(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, _ := s.leaveCommitInDoubt(history.Extend, "")
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 5*time.Second))
		var queryCount atomic.Int64
		s.refuseMessages(func(m message) bool {
			isCutOff := m.isTo("A") || m.isFrom("A")
			if m.method == wire.MethodGetCommitOutcome && !isCutOff {
				queryCount.Add(1)
			}
			return isCutOff
		})
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 5*time.Second))
		require.Zero(t, queryCount.Load())
		s.clearFilter()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 10*time.Second))
	})
}
