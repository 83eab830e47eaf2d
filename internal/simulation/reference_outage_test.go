package simulation

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/membership"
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
				b := s.storeBlob(test.ttl)
				s.advanceTime(time.Second)
				isBetweenNodes := func(m message) bool { return m.isFrom("ABCD") }
				if test.tombstoneNodes != "" {
					s.refuseMessages(func(m message) bool {
						return isBetweenNodes(m) || m.method == wire.MethodCommit && !m.isTo(test.tombstoneNodes)
					})
					require.Equal(t, http.StatusServiceUnavailable, s.writer.deleteBlob(b))
					s.writer.stop()
				}
				s.refuseMessages(func(m message) bool { return isBetweenNodes(m) || !m.isTo(test.reachedNodes) })
				s.advanceTime(2 * wire.FreshnessWindow)

				p := s.reader.process.Load()
				client := wire.NewClient(p.endpoint, p.agent)
				defer client.Close()
				ctx, cancel := context.WithTimeout(t.Context(), fetch.FirstByteTimeout)
				defer cancel()
				expiresAt, err := liveness.LookUpReference(ctx, client, b.id, blob.Reference{Owner: membership.InitialTokenName})
				if test.isLive {
					require.NoError(t, err)
					require.EqualValues(t, blob.NoExpiry, expiresAt)
				} else {
					require.ErrorIs(t, err, wire.ErrUndecided)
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
