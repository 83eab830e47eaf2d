package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// revealLateTombstone returns a blob whose deletion has reached only the liar. In its last era, the liar gives the tombstone to A
// and B, which answer 404. C and D get no index from them until the next filter.
func (s script) revealLateTombstone(kind history.Kind) *blobHistory {
	b := s.storeBlob(0)
	s.waitForEras(1)
	s.failOnLiar(b, newOperation(kind, admin))
	tombstone := s.listSentRecords(b)[1]
	s.waitForEras(int(tombstone.GetRank().GetEra() + blob.RetainedEraCount - s.getLatestCommittee().Era))
	s.advanceTime(time.Until(s.getStatus().NextEraTime) - 3*time.Second)
	s.refuseMessages(func(m message) bool {
		return m.isFrom("CD") && m.method == wire.MethodListRecords || m.isTo("C") && m.isFrom("g0g1")
	})
	s.getNode('C').isEraUnawaited.Store(true)
	s.getNode('D').isEraUnawaited.Store(true)
	s.sendCommit('A', tombstone)
	s.sendCommit('B', tombstone)
	require.False(s.t, s.getLatestCommittee().IsOld(&tombstone))
	require.Equal(s.t, http.StatusNotFound, s.reader.readBlob(b))
	return b
}

func TestFloorLateTombstoneIsFinalAfterA404(t *testing.T) {
	for name, test := range map[string]struct {
		kind     history.Kind
		from, to string
	}{
		"one reference":                 {kind: history.Delete},
		"all references":                {kind: history.DeleteAll},
		"its holders leave":             {history.Delete, "AB", "EF"},
		"all references, holders leave": {history.DeleteAll, "AB", "EF"},
	} {
		t.Run(name, func(t *testing.T) {
			runFloorScript(t, func(t *testing.T, s script) {
				b := s.revealLateTombstone(test.kind)
				s.getNode('D').lies.Store(lieRevival)
				s.advanceTime(time.Minute)
				if test.from != "" {
					s.moveSlots(test.from, test.to)
					s.advanceTime(10 * time.Second)
				}
				s.refuseMessages(func(m message) bool { return m.isFrom("D") }) // The liar keeps its pair.
				s.advanceTime(staleReadLimit)
				require.NotEqual(t, http.StatusOK, s.readRepeatedly(b, 10*time.Second))
				s.finishScript()
				s.advanceTime(time.Minute)
				s.requireNoRecords("ABCEF", b)
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
			})
		})
	}
}
