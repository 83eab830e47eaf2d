package simulation

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// lookupSink is a discardingSink that records the time of OnLookup.
type lookupSink struct {
	discardingSink
	lookupTime time.Time
}

func (s *lookupSink) OnLookup() { s.lookupTime = time.Now() }

// Bug 7451: a fetch that the votes could not decide held the admission window until its deadline.
func TestUndecidedFetchInAScopeLeavesTheAdmissionWindow(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, put := s.newBlob(3000), newPrivateOperation(history.Put, alice+"/site/1")
		put.TTL = time.Hour
		s.requireSuccess(b, put, newPrivateOperation(history.Put, alice+"/other"))
		s.advanceTime(5 * time.Second)
		p := s.reader.process.Load()
		client := wire.NewClient(p.endpoint, p.agent)
		defer client.Close()
		downloader := download.New(download.Config{Client: client, Agent: p.agent, Now: time.Now, Logger: slog.New(slog.DiscardHandler)})
		fetchInScope := func(referenceName string) (lookupTime time.Time, err error) {
			ctx, cancel := context.WithTimeout(t.Context(), fetch.FirstByteTimeout)
			defer cancel()
			audience, sink := blob.Audience{Owner: alice, Scope: blob.ScopeReference, ReferenceName: referenceName}, &lookupSink{}
			_, err = downloader.Fetch(ctx, download.Request{ID: b.id, Audience: audience, StripeCount: 1, Class: rpc.ClassRead}, sink)
			return sink.lookupTime, err
		}
		lookupTime, err := fetchInScope("site/1")
		require.NoError(t, err)
		require.Zero(t, lookupTime, "a fetch that the votes allow at once stays in the window")

		s.refuseMessages(func(m message) bool { return m.isTo("CD") })
		startTime := time.Now()
		lookupTime, err = fetchInScope("site/2")
		require.ErrorIs(t, err, download.ErrUnavailable)
		require.WithinRange(t, lookupTime, startTime, startTime.Add(fetch.FirstByteTimeout/4))
	})
}
