package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 6401: a site's token needs this lookup, which required fresh shards. None is fresh while more than f are down.
func TestReferenceLookupWithoutFreshShards(t *testing.T) {
	for name, test := range map[string]struct {
		reachedNodes, tombstoneNodes string
		ttl                          time.Duration
		isLive                       bool
	}{
		"f + 1 shards":            {reachedNodes: "CD", isLive: true},
		"f shards":                {reachedNodes: "D"},
		"expired":                 {reachedNodes: "CD", ttl: 20 * time.Second},
		"one shard has tombstone": {reachedNodes: "BCD", tombstoneNodes: "B"},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b, put := s.newBlob(3000), newPrivateOperation(history.Put, alice+"/site/1")
				put.TTL = test.ttl
				s.requireSuccess(b, put, newPrivateOperation(history.Put, alice+"/other"))
				s.advanceTime(time.Second)
				isBetweenNodes := func(m message) bool { return m.isFrom("ABCD") }
				if test.tombstoneNodes != "" {
					s.refuseMessages(func(m message) bool {
						return isBetweenNodes(m) || m.method == wire.MethodCommit && !m.isTo(test.tombstoneNodes)
					})
					require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice+"/site/1")))
					s.writer.stop()
				}
				s.refuseMessages(func(m message) bool { return isBetweenNodes(m) || !m.isTo(test.reachedNodes) })
				s.advanceTime(2 * wire.FreshnessWindow)

				result, err := s.fetchForAudience(b, blob.Audience{Owner: alice, Scope: blob.ScopeReference, ReferenceName: "site/1"}, nil)
				if test.isLive {
					require.NoError(t, err)
					require.EqualValues(t, blob.NoExpiry, result.ExpiresAt)
				} else {
					require.ErrorIs(t, err, download.ErrUnavailable)
				}
			})
		})
	}
}

// Bug 6402: the first of f + 1 deferred votes counted, and left too few to support the others. With few
// owners, a repeated request can hide that.
func TestOldBlobOfARetiredKeyIsReadableFromFPlus1Shards(t *testing.T) {
	runFloorScriptWith(t, func(config *worldConfig) { config.params.ShardCount, config.nodeCount = 16, 16 }, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.retireWriterKey()
		s.passRetention()
		for _, name := range "ABCDEFGHIJ" {
			s.getNode(name).stop()
		}
		s.advanceTime(2 * wire.FreshnessWindow)
		require.Equal(t, http.StatusOK, s.reader.getStatus(getBlobPath(b), ""))
	})
}
