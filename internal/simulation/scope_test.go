package simulation

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// discardingSink is a download.Sink that needs one stripe.
type discardingSink struct{}

func (discardingSink) OnRecord(blob.Record) int                        { return 1 }
func (discardingSink) OnLookup()                                       {}
func (discardingSink) OnDeferral()                                     {}
func (discardingSink) OnStripe(_ int, data []byte, _ *blob.RangeProof) { bufferpool.Put(data) }

// fetchForAudience fetches the first stripe of b from the nodes, within the deadline of a read. known is download.Request.Record.
func (s script) fetchForAudience(b *blobHistory, audience blob.Audience, known *blob.Record) (liveness.Result, error) {
	p := s.reader.process.Load()
	client := wire.NewClient(p.endpoint, p.agent)
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), fetch.FirstByteTimeout)
	defer cancel()
	downloader := download.New(download.Config{Client: client, Agent: p.agent, Now: time.Now, Logger: slog.New(slog.DiscardHandler)})
	return downloader.Fetch(ctx, download.Request{ID: b.id, Audience: audience, Record: known, StripeCount: 1, Class: rpc.ClassRead}, discardingSink{})
}

func TestNodesDecideForTheScopeOfAnAudience(t *testing.T) {
	const plainName, siteName, objectName, retainedName = "plain", "site/1", "s3/object", blob.RetainedPrefix + "object"
	audiences := []blob.Audience{
		{Owner: alice}, {Owner: alice, Scope: blob.ScopeUnretained}, {Owner: alice, Scope: blob.ScopeOutsideS3},
		{Owner: alice, Scope: blob.ScopeReference, ReferenceName: siteName},
	}
	for name, injectFault := range map[string]func(script){
		"no fault": func(script) {},
		"silent node": func(s script) {
			s.setFilter(func(m message, replaced <-chan struct{}) bool { return !m.isTo("D") || waitForClose(replaced) })
		},
		"stale node that answers first": func(s script) {
			s.answerFirst("D", wire.MethodRead, func(m message) bool { return m.isFrom("D") || m.isTo("D") && (m.isFrom("ABC") || m.isWrite()) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b, names := s.newBlob(3000), []string{retainedName, objectName, plainName, siteName}
				for index, referenceName := range names {
					// The nodes' statuses describe the reference that expires last, which is in the fewest scopes.
					put := newPrivateOperation(history.Put, alice+"/"+referenceName)
					put.TTL = time.Duration(len(names)-index) * time.Hour
					s.requireSuccess(b, put)
				}
				s.advanceTime(5 * time.Second)
				injectFault(s)
				for liveCount := len(names); liveCount > 0; liveCount-- {
					for index, audience := range audiences {
						result, err := s.fetchForAudience(b, audience, nil)
						if index >= liveCount {
							require.ErrorIs(t, err, liveness.ErrNotFound, "%+v", audience)
							continue
						}
						require.NoError(t, err, "%+v", audience)
						require.True(t, result.IsPrivate)
						require.Equal(t, b.certificates[index].Record.ExpiresAt, result.ExpiresAt, "%+v", audience)
					}
					s.requireSuccess(b, newOperation(history.Delete, alice+"/"+names[liveCount-1]))
					s.advanceTime(2 * wire.FreshnessWindow)
				}
			})
		})
	}
}

// A stream supplies the record with which it began, as a stale node does. The statuses name no reference.
func TestReferenceOutsideTheScopeSupportsNoDeletedRecord(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		for _, test := range []struct {
			deletedName, remainingName string
			audience                   blob.Audience
		}{
			{"s3/object", blob.RetainedPrefix + "object", blob.Audience{Owner: alice, Scope: blob.ScopeUnretained}},
			{"plain", "s3/object", blob.Audience{Owner: alice, Scope: blob.ScopeOutsideS3}},
			{"site/1", "plain", blob.Audience{Owner: alice, Scope: blob.ScopeReference, ReferenceName: "site/1"}},
		} {
			b := s.newBlob(3000)
			s.requireSuccess(b, newPrivateOperation(history.Put, alice+"/"+test.deletedName),
				newPrivateOperation(history.Put, alice+"/"+test.remainingName), newOperation(history.Delete, alice+"/"+test.deletedName))
			s.advanceTime(2 * wire.FreshnessWindow)
			_, err := s.fetchForAudience(b, test.audience, &b.certificates[0].Record)
			require.ErrorIs(t, err, liveness.ErrNotFound, test.deletedName)
		}
	})
}

// waitForClose returns false once signal is closed.
func waitForClose(signal <-chan struct{}) bool {
	_, isOpen := <-signal
	return isOpen
}
