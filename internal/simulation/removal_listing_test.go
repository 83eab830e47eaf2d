package simulation

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

func (s script) deleteUnusedReferences(b *blobHistory, referenceCount int) {
	for index := range referenceCount {
		require.Equal(s.t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, bob+"/"+strconv.Itoa(index))))
	}
}

func TestVotesDoNotListTheRemovalsThatTheyShare(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.deleteUnusedReferences(b, 20)
		s.advanceTime(5 * time.Second)
		// C misses a private reference, so the quorum without B has different digests.
		s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isTo("C") })
		s.requireSuccess(b, newPrivateOperation(history.AddReference, alice+"/other"))
		s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isTo("B") })
		p := s.reader.process.Load()
		client := wire.NewClient(p.endpoint, p.agent)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		tally, err := client.Lookup(ctx, wire.LookupRequest{ID: b.id, Audience: new("")}, func(tally *wire.Tally) bool {
			_, err := liveness.DecideVotes(tally, b.id, "")
			return errors.Is(err, liveness.ErrNotFound)
		})
		require.NoError(t, err)
		for _, ballot := range tally.Ballots {
			require.Empty(t, ballot.Removals)
		}
	})
}

func TestAbsenceIsFinalBesideManyOtherRemovals(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.failDeletionOnlyOnA()
		s.deleteUnusedReferences(b, 20)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		s.requireFinalAbsence(b)
	})
}
