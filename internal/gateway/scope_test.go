package gateway

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/signedtoken"
	"github.com/vanterra/gimbal/internal/wire"
)

// setReferences gives the private blob b these references of signedOwner. The first supplies the provisional record, and
// is deleted if isFirstDeleted.
func (g *edgeGroup) setReferences(b testBlob, isFirstDeleted bool, names ...string) {
	g.editState(func() {
		record := g.records[b.id]
		g.otherRecords = nil
		for _, name := range names {
			record.Reference, record.Generation = blob.Reference{Owner: signedOwner, Name: name}, uint32(blob.KindPrivate)
			g.otherRecords = append(g.otherRecords, g.keys.SignRecord(record))
		}
		g.records[b.id], g.otherRecords, g.isRecordStale = g.otherRecords[0], g.otherRecords[1:], isFirstDeleted
	})
}

func getBearerHeader(t *testing.T, claims signedtoken.Claims) []string {
	claims.Scope = scopeRead
	return []string{"Authorization", "Bearer " + signToken(t, claims)}
}

// Each kind of token reads at once, so they meet each other's fetches, and then each other's cached results.
func TestReadsShareNoResultAcrossScopes(t *testing.T) {
	for name, expectedStatuses := range map[string][3]int{"plain": {200, 200, 200}, "s3/key": {200, 200, 404}, blob.RetainedPrefix + "key": {200, 404, 404}} {
		runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
			b := g.addPrivateBlob(100)
			g.setReferences(b, true, "deleted", name)
			g.editState(func() { g.latency = 10 * time.Millisecond })
			headers := [][]string{
				{"Authorization", "Bearer " + serviceSecret, ownerHeader, signedOwner},
				getBearerHeader(t, signedtoken.Claims{BlobID: &b.id}), getBearerHeader(t, signedtoken.Claims{}),
			}
			for _, h := range []*harness{g.edge, g.edge, g.gateways[0]} {
				var statuses [3]int
				var waitGroup sync.WaitGroup
				for index, header := range headers {
					waitGroup.Go(func() { statuses[index] = h.sendGet(b.path, header...).Code })
					time.Sleep(time.Millisecond)
				}
				waitGroup.Wait()
				require.Equal(t, expectedStatuses, statuses, name)
			}
		})
	}
}

func TestResponseEndsWithTheLastReferenceInItsScope(t *testing.T) {
	const deletionDelay = 30 * time.Second
	for _, role := range []string{"edge", "gateway"} {
		for _, target := range []string{"blob", "manifest"} {
			t.Run(target+" at "+role, func(t *testing.T) {
				runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
					h, deleted := map[string]*harness{"edge": g.edge, "gateway": g.gateways[0]}[role], g.addPrivateBlob(36*testStripeSize)
					client := &testClient{expected: deleted.content, writeDelay: 5 * time.Second, headers: getBearerHeader(t, signedtoken.Claims{})}
					path := deleted.path
					if target == "manifest" {
						s := g.addSite(map[string]testBlob{"a": deleted})
						deleted, path = s.testBlob, s.root+"a"
						g.editState(func() { g.privateOwners[s.id] = signedOwner })
					}
					g.setReferences(deleted, false, "s3/key", "plain")
					time.AfterFunc(deletionDelay, func() { g.setReferences(deleted, false, "s3/key") })
					client.readBlob(t.Context(), h, path)
					require.True(t, client.isReset)
					require.Greater(t, client.duration, deletionDelay)
					require.LessOrEqual(t, client.duration, deletionDelay+fetch.MaxResultAge+2*client.writeDelay)
				})
			})
		}
	}
}

// The gateway of this test answers every read as one of d74b435e does, for all references of the owner.
func TestEdgeNarrowsADecisionWithoutAScope(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		for name, expectedStatus := range map[string]int{"plain": http.StatusOK, "s3/key": http.StatusNotFound} {
			b := g.addPrivateBlob(100)
			g.setReferences(b, false, "plain")
			header := getBearerHeader(t, signedtoken.Claims{})
			require.Equal(t, http.StatusOK, g.gateways[0].sendGet(b.path, header...).Code)
			g.rewritePart.Store(new(func(_ string, header, payload []byte) ([]byte, []byte) {
				if part := new(wire.EdgeReadPart); codec.Unmarshal(header, part) == nil && part.Decision != nil {
					g.setReferences(b, false, name)
					g.gateways[0].gateway.fetcher.Invalidate(b.id)
					part.Decision.Scope = blob.ScopeAll
					header = codec.Marshal(part)
				}
				return header, payload
			}))
			require.Equal(t, expectedStatus, g.edge.sendGet(b.path, header...).Code, name)
		}
	})
}

func TestSiteTokenReadsAFileThatHasBecomePublic(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		file := g.addPrivateBlob(100)
		s := g.addSite(map[string]testBlob{"a": file})
		require.Equal(t, http.StatusOK, g.edge.sendGet(file.path, "Authorization", "Bearer "+serviceSecret, ownerHeader, signedOwner).Code)
		g.editState(func() { delete(g.privateOwners, file.id) })
		for _, h := range []*harness{g.edge, g.gateways[0]} {
			require.Equal(t, file.content, h.sendGet(s.getSignedRoot(t)+"a").Body.Bytes())
		}
	})
}

func TestCachedReadInAScopeNeedsNoOtherProcess(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b, header := g.addPrivateBlob(100), getBearerHeader(t, signedtoken.Claims{})
		g.setReferences(b, false, "s3/key", "plain")
		require.Equal(t, http.StatusOK, g.edge.sendGet(b.path, header...).Code)
		g.network.Pause(getGatewayID(0))
		defer g.network.Resume(getGatewayID(0))
		require.Equal(t, http.StatusOK, g.edge.sendGet(b.path, header...).Code)
	})
}

func TestTokenInAPathReadsNothingWithoutTheClaimBlob(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		token := signToken(t, signedtoken.Claims{Scope: scopeRead})
		for _, h := range []*harness{g.edge, g.gateways[0]} {
			for _, b := range []testBlob{g.addPrivateBlob(100), g.addVerifiableBlob(100)} {
				response := h.sendGet(getSignedPath(token, b.path))
				requireError(t, response, http.StatusForbidden, "forbidden")
				require.Contains(t, response.Body.String(), "needs the claim blob")
				require.Equal(t, http.StatusOK, h.sendGet(b.path, "Authorization", "Bearer "+token).Code)
			}
		}
	})
}
