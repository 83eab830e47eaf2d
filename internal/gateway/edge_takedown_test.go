package gateway

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// startSlowRead returns a channel that gets the client of b when its response, which would take minutes, has ended.
func (g *edgeGroup) startSlowRead(b testBlob, headers ...string) <-chan *testClient {
	client, ended := &testClient{expected: b.content, writeDelay: time.Second, headers: headers}, make(chan *testClient, 1)
	go func() {
		client.readBlob(g.t.Context(), g.edge, b.path)
		ended <- client
	}()
	time.Sleep(time.Second)
	return ended
}

func TestAgeOfAResultAddsUpAcrossTheTiers(t *testing.T) {
	runEdgeGroup(t, 1, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b, checkTime := g.addVerifiableBlob(100), time.Now()
		g.gateways[0].requireRead(b)
		g.removeBlob(b)
		time.Sleep(fetch.RevalidationAge - time.Second)
		g.readThroughEdge(b)
		time.Sleep(time.Until(checkTime.Add(fetch.MaxResultAge)))
		requireError(t, g.edge.sendGet(b.path), http.StatusNotFound, "not_found")
	})
}

func TestDeletionEndsARunningResponseOfTheEdge(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(20 << 20)
		g.readThroughEdge(b)
		ended := g.startSlowRead(b)
		g.removeBlob(b)
		client := <-ended
		require.True(t, client.isReset)
		require.LessOrEqual(t, client.duration, fetch.MaxResultAge+2*time.Second)
	})
}

func TestEdgeCachesNoAbsenceAndNothingBeyondItsExpiry(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(100)
		record := g.records[b.id]
		g.removeBlob(b)
		requireError(t, g.edge.sendGet(b.path), http.StatusNotFound, "not_found")
		record.ExpiresAt = getExpiry(3 * time.Second)
		g.editState(func() { g.records[b.id] = g.keys.SignRecord(record) })
		require.Contains(t, g.edge.sendGet(b.path).Header().Get("Cache-Control"), "max-age=2,")
		time.Sleep(time.Until(time.UnixMilli(record.ExpiresAt)))
		requireError(t, g.edge.sendGet(b.path), http.StatusNotFound, "not_found")
	})
}

func TestBlockReachesTheEdgeAlthoughSomeGatewaysMissIt(t *testing.T) {
	runEdgeGroup(t, 4, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(12 << 20)
		g.readThroughEdge(b)
		ended := g.startSlowRead(b)
		g.network.Pause("g0")
		g.changePolicy(func(policy *membership.Policy) { policy.Blocklist = policy.Blocklist.WithChanges([]blob.ID{b.id}, nil) }, 0)
		require.Less(t, g.waitForStatus(b, http.StatusUnavailableForLegalReasons), 3*time.Second)
		client := <-ended
		require.True(t, client.isReset)
		require.Less(t, client.duration, 10*time.Second)
	})
}

func TestEdgeStopsServingWhileNoGatewayConfirmsTheBlocklist(t *testing.T) {
	runEdgeGroup(t, 1, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(12 << 20)
		g.readThroughEdge(b)
		ended := g.startSlowRead(b)
		g.network.Partition("e0", "g0")
		require.InDelta(t, 7*time.Second, g.waitForStatus(b, http.StatusServiceUnavailable), float64(1500*time.Millisecond))
		require.Equal(t, http.StatusServiceUnavailable, g.edge.sendGet("/readyz").Code)
		client := <-ended
		require.True(t, client.isReset)
		require.Less(t, client.duration, 10*time.Second)

		g.stopEdge()
		g.isControllerDown.Store(true)
		g.startEdge()
		time.Sleep(time.Minute)
		requireError(t, g.edge.sendGet(b.path), http.StatusServiceUnavailable, "unavailable")
		g.network.Heal()
		require.Less(t, g.waitForStatus(b, http.StatusOK), 3*time.Second)
	})
}

func TestEdgeSharesPrivateContentOnlyWithItsAudience(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b, authorization := g.addVerifiableBlob(12<<20), []string{"Authorization", "Bearer " + testToken}
		g.editState(func() { g.privateOwners[b.id] = testToken })
		for _, expected := range []string{"MISS", "HIT"} {
			response := g.edge.sendGet(b.path, authorization...)
			require.Equal(t, b.content, response.Body.Bytes())
			require.Equal(t, expected, response.Header().Get("X-Cache"))
			require.Equal(t, "private, no-store", response.Header().Get("Cache-Control"))
			requireError(t, g.edge.sendGet(b.path), http.StatusNotFound, "not_found")
			requireError(t, g.edge.sendGet(b.path, "Authorization", "Bearer "+otherToken), http.StatusNotFound, "not_found")
			requireError(t, g.edge.sendGet(b.path, "Authorization", "Bearer unknown"), http.StatusUnauthorized, "unauthorized")
		}
		time.Sleep(fetch.MaxResultAge)
		require.Equal(t, http.StatusOK, g.edge.sendGet(b.path, "Authorization", "Bearer "+serviceSecret, ownerHeader, testToken).Code)
		ended := g.startSlowRead(b, authorization...)
		g.changePolicy(func(policy *membership.Policy) { delete(policy.Tokens, membership.HashToken(testToken)) })
		require.Less(t, g.waitForStatus(b, http.StatusUnauthorized, authorization...), time.Second)
		require.True(t, (<-ended).isReset)
	})
}

// partRecorder is an rpc.Receiver that keeps the parts after the gateway's status.
type partRecorder struct {
	parts chan rpc.Part
}

func (r partRecorder) OnPart(part rpc.Part) { r.parts <- part }
func (r partRecorder) OnDone(error)         { close(r.parts) }

// callGateway sends g0 a request with the edge's identity, and returns the parts after the status.
func (g *edgeGroup) callGateway(method uint8, header any) (parts []rpc.Part) {
	recorder := partRecorder{make(chan rpc.Part, 100)}
	target := rpc.Target{Role: identity.RoleGateway, ID: "g0", Address: "g0"}
	g.endpoint.Start(target, rpc.Request{Method: method, Class: rpc.ClassRead, Header: codec.Marshal(header)}, recorder)
	for part := range recorder.parts {
		parts = append(parts, part)
	}
	return parts[1:]
}

func TestIdentityOfAnEdgeGivesNoRight(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		private, blocked := g.addVerifiableBlob(1000), g.addVerifiableBlob(1000)
		g.editState(func() { g.privateOwners[private.id] = testToken })
		require.Equal(t, http.StatusOK, g.gateways[0].sendAuthorized(http.MethodGet, private.path, nil).Code)
		g.gateways[0].requireRead(blocked)
		g.changePolicy(func(policy *membership.Policy) {
			policy.Blocklist = policy.Blocklist.WithChanges([]blob.ID{blocked.id}, nil)
		})
		for _, test := range []struct {
			id              blob.ID
			audience, token string
			expected        wire.ReadFailure
		}{
			{private.id, "", "", wire.FailureNotFound},
			{private.id, testToken, "", wire.FailureUnavailable},
			{private.id, testToken, otherToken, wire.FailureUnavailable},
			{private.id, otherToken, otherToken, wire.FailureNotFound},
			{blocked.id, "", "", wire.FailureBlocked},
		} {
			parts := g.callGateway(wire.MethodEdgeRead, wire.EdgeReadRequest{
				FillRequest: wire.FillRequest{ID: test.id, StripeCount: 1}, Audience: test.audience, Token: []byte(test.token),
			})
			lookupNotice := codec.Marshal(wire.EdgeReadPart{IsLookup: true})
			parts = slices.DeleteFunc(parts, func(part rpc.Part) bool { return bytes.Equal(part.Header, lookupNotice) })
			require.Len(t, parts, 1)
			require.Equal(t, codec.Marshal(wire.EdgeReadPart{Failure: test.expected}), parts[0].Header, "%+v", test)
		}
		for _, line := range []string{"PUT /v1/blobs", "DELETE " + private.path, "POST " + private.path + "/publish", "GET " + private.path} {
			method, path, _ := strings.Cut(line, " ")
			parts := g.callGateway(wire.MethodEdgeForward, wire.ForwardRequest{Method: method, URI: []byte(path), ProtoMajor: 1, ProtoMinor: 1})
			var response wire.ForwardPart
			require.NoError(t, codec.Unmarshal(parts[0].Header, &response))
			require.Contains(t, []int{http.StatusUnauthorized, http.StatusMethodNotAllowed}, response.Status, line)
		}
	})
}

func TestEdgeReadsItsOwnDeletionAtOnce(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addOwnedBlob(1000)
		g.readThroughEdge(b)
		g.network.Pause("g0") // So another gateway deletes, and the owner keeps its result.
		require.Equal(t, http.StatusNoContent, g.edge.sendAuthorized(http.MethodDelete, b.path, nil).Code)
		g.network.Resume("g0")
		time.Sleep(time.Second)
		requireError(t, g.edge.sendGet(b.path), http.StatusNotFound, "not_found")
	})
}

func FuzzEdgeCall(f *testing.F) {
	f.Add(wire.MethodEdgeRead, codec.Marshal(wire.EdgeReadRequest{FillRequest: wire.FillRequest{FirstStripe: -1, StripeCount: 99}}))
	f.Add(wire.MethodEdgeForward, codec.Marshal(wire.ForwardRequest{Method: "PUT", URI: []byte("/v1/blobs"), Header: []byte("Authorization: Bearer secret\r\n")}))
	f.Add(wire.MethodEdgeForward, codec.Marshal(wire.ForwardRequest{Method: "?", URI: []byte("%"), Header: []byte(" \x00")}))
	f.Add(wire.MethodEdgeInput, codec.Marshal(wire.ForwardInput{SessionID: 1}))
	f.Add(wire.MethodEdgeSync, []byte{0xff})
	f.Fuzz(func(t *testing.T, method uint8, header []byte) {
		runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
			target := rpc.Target{Role: identity.RoleGateway, ID: "g0", Address: "g0"}
			_, _ = g.endpoint.Call(t.Context(), target, rpc.Request{Method: method, Class: rpc.ClassRead, Header: header})
			g.readThroughEdge(g.addVerifiableBlob(100))
		})
	})
}
