package gateway

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
	"github.com/vanterra/gimbal/internal/site"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// testSite has the manifest in testBlob, and root ends with "/".
type testSite struct {
	testBlob
	root string
}

// addSite stores a public manifest, and no reference of the site.
func (g *edgeGroup) addSite(files map[string]testBlob) testSite {
	manifest := site.Manifest{Files: map[string]site.File{}}
	for path, b := range files {
		file := site.DescribeFile(path)
		file.BlobID, file.Size = b.id, int64(len(b.content))
		manifest.Files[path] = file
	}
	encoded, err := manifest.Encode()
	require.NoError(g.t, err)
	b := g.addEncodedBlob(g.t, encoded)
	return testSite{b, "/v1/sites/" + b.id.String() + "/"}
}

// addSiteReference adds a reference that the nodes do not name in their answer to a read.
func (g *edgeGroup) addSiteReference(s testSite, b testBlob, expiresAt int64) {
	g.editState(func() {
		record := g.records[b.id]
		record.Reference, record.ExpiresAt = blob.Reference{Owner: signedOwner, Name: site.GetReferenceName(s.id)}, expiresAt
		g.otherRecords = append(g.otherRecords, g.keys.SignRecord(record))
	})
}

func (s testSite) getSignedRoot(t *testing.T) string {
	return getSignedPath(signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &s.id}), s.root)
}

func TestSiteServesItsFilesByPath(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		files := map[string]testBlob{}
		for _, path := range []string{"index.html", "a/index.html", "a/Index.html", "é 100%?#+.js", "%41", "A", "game.wasm.br"} {
			files[path] = g.addVerifiableBlob(100)
		}
		s := g.addSite(files)
		for _, h := range []*harness{g.edge, g.gateways[0]} {
			for _, root := range []string{s.root, s.getSignedRoot(t)} {
				for path, b := range files {
					response, expected := h.sendGet(root+(&url.URL{Path: path}).EscapedPath()), site.DescribeFile(path)
					require.Equal(t, b.content, response.Body.Bytes(), path)
					require.Equal(t, expected, site.File{ContentType: response.Header().Get("Content-Type"), ContentEncoding: response.Header().Get("Content-Encoding")})
					require.Equal(t, "sandbox allow-scripts", response.Header().Get("Content-Security-Policy"))
				}
				require.Equal(t, files["index.html"].content, h.sendGet(root).Body.Bytes())
				require.Equal(t, files["a/index.html"].content[10:20], h.sendGet(root+"a/", "Range", "bytes=10-19").Body.Bytes())
				require.Equal(t, http.StatusOK, h.sendGet(root+"game.wasm.br", "Range", "bytes=0-0,90-").Code)
				unchanged := h.sendGet(root+"A", "If-None-Match", `"`+files["A"].id.String()+`"`)
				require.Equal(t, http.StatusNotModified, unchanged.Code)
				require.Equal(t, "sandbox allow-scripts", unchanged.Header().Get("Content-Security-Policy"))
				require.Empty(t, h.sendGet(root+"game.wasm.br", "Range", "bytes=100-").Header().Get("Content-Encoding"))
				for _, path := range []string{"a", "INDEX.HTML", "A/", "game.wasm", "a/%2e%2e/A"} {
					requireError(t, h.sendGet(root+path), http.StatusNotFound, "not_found")
				}
			}
			requireError(t, h.sendGet("/v1/sites/"+files["A"].id.String()+"/"), http.StatusNotFound, "invalid_manifest")
			requireError(t, h.sendGet("/v1/sites/abc/"), http.StatusBadRequest, "malformed")
			requireError(t, h.sendAuthorized(http.MethodPut, s.root+"A", nil), http.StatusMethodNotAllowed, "method_not_allowed")
		}
		startTime := time.Now()
		require.Equal(t, "HIT", g.edge.sendGet(s.getSignedRoot(t)).Header().Get("X-Cache"))
		require.Zero(t, time.Since(startTime))
	})
}

func TestManifestGrantsNothing(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		public, held, other, foreign := g.addVerifiableBlob(100), g.addPrivateBlob(100), g.addPrivateBlob(100), g.addPrivateBlob(100)
		s := g.addSite(map[string]testBlob{"public": public, "held": held, "other": other, "foreign": foreign})
		hidden := g.addSite(map[string]testBlob{"public": public})
		g.editState(func() { g.privateOwners[foreign.id], g.privateOwners[hidden.id] = "another", signedOwner })
		g.addSiteReference(s, held, time.Now().Add(100*time.Second).UnixMilli())
		g.addSiteReference(hidden, other, blob.NoExpiry)
		limited, unlimited := signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &s.id}), signToken(t, signedtoken.Claims{Scope: scopeRead})
		for range 2 { // The second time, the owner's reads have filled the caches.
			for _, h := range []*harness{g.edge, g.gateways[0]} {
				for path, statuses := range map[string][3]int{
					s.root + "public": {200, 200, 200}, s.root + "held": {404, 200, 200}, s.root + "other": {404, 404, 200},
					s.root + "foreign": {404, 404, 404}, hidden.root + "public": {404, 403, 200},
				} {
					require.Equal(t, statuses[0], h.sendGet(path).Code, path)
					require.Equal(t, statuses[1], h.sendGet(getSignedPath(limited, path)).Code, path)
					require.Equal(t, statuses[1], h.sendGet(path, "Authorization", "Bearer "+limited).Code, path)
					require.Equal(t, statuses[2], h.sendGet(path, "Authorization", "Bearer "+unlimited).Code, path)
				}
				for _, path := range []string{s.root + "held", hidden.root + "public"} {
					require.Equal(t, "private, no-store", h.sendGet(path, "Authorization", "Bearer "+unlimited).Header().Get("Cache-Control"))
				}
				require.Regexp(t, `^private, max-age=9\d,`, h.sendGet(getSignedPath(limited, s.root+"held")).Header().Get("Cache-Control"))
				writer := signToken(t, signedtoken.Claims{Scope: scopeRead | scopeWrite, BlobID: &s.id})
				for _, path := range []string{getSignedPath(unlimited, s.root+"public"), getSignedPath(writer, s.root+"public"), getSignedPath(limited, held.path)} {
					requireError(t, h.sendGet(path), http.StatusForbidden, "forbidden")
				}
			}
		}
		// The gateway does not rely on the edge's check.
		_, err := g.edge.gateway.config.Upstream.RequestTicket(t.Context(), wire.TicketRequest{ID: other.id, Token: []byte(limited)})
		require.ErrorIs(t, err, liveness.ErrNotFound)
	})
}

// leasedCopy is a fetch.Source that announces the stored record of a blob, and returns a result that rests on reference.
// It declines an audience that cannot use that.
type leasedCopy struct {
	cluster    *fakeCluster
	reference  blob.Reference
	leaseEpoch uint64
}

func (c leasedCopy) SelectAttempt(request fetch.Request, _ time.Duration) fetch.Attempt {
	if request.Audience.Scope != blob.ScopeAll {
		return nil
	}
	return c
}

func (leasedCopy) GetName() string { return "copy" }

func (c leasedCopy) Fetch(ctx context.Context, request fetch.Request, sink download.Sink) (cache.Result, error) {
	checkTime := time.Now()
	result, err := c.cluster.Fetch(ctx, request.Request, sink)
	result.Record.Reference, result.Record.Generation = c.reference, uint32(blob.KindPrivate)
	result.Record = c.cluster.keys.SignRecord(result.Record)
	return cache.Result{Result: result, CheckTime: checkTime, LeaseEpoch: c.leaseEpoch}, err
}

// Bug 6081: the record of a read comes from one node, which may have missed the deletion of the site's reference.
// The nodes of this test deny that reference, so 200 shows that they were not asked.
func TestOnlyALeaseOnTheReferenceOfASiteReplacesItsLookup(t *testing.T) {
	for name, expectedStatus := range map[string]int{"no lease": 404, "lease on another reference": 404, "lease on the site's reference": 200} {
		t.Run(name, func(t *testing.T) {
			runEdgeGroup(t, 0, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
				file := g.addPrivateBlob(100)
				s := g.addSite(map[string]testBlob{"a": file})
				copies := leasedCopy{g.fakeCluster, blob.Reference{Owner: signedOwner, Name: site.GetReferenceName(s.id)}, g.keys.Committee.Epoch}
				switch name {
				case "no lease":
					copies.leaseEpoch = 0
				case "lease on another reference":
					copies.reference.Name = "another"
				}
				g.editState(func() {
					record := g.records[file.id]
					record.Reference = blob.Reference{Owner: signedOwner, Name: "another"}
					g.records[file.id] = g.keys.SignRecord(record)
				})
				g.gatewayConfig.Copies = copies
				g.stopEdge()
				g.addGateway(getGatewayID(0))
				g.addIssuer()
				g.startEdge()
				time.Sleep(2 * time.Second)
				for _, h := range []*harness{g.edge, g.gateways[0]} {
					// As a prewarm does, this caches a result for all references of the owner.
					require.Equal(t, http.StatusOK, h.sendGet(file.path, "Authorization", "Bearer "+serviceSecret, ownerHeader, signedOwner).Code)
					require.Equal(t, expectedStatus, h.sendGet(s.getSignedRoot(t)+"a").Code)
				}
			})
		})
	}
}

func TestOnlyAnAdminListsTheBlobsOfASite(t *testing.T) {
	runEdgeGroup(t, 1, time.Millisecond, func(t *testing.T, g *edgeGroup) {
		file, other := g.addPrivateBlob(100), g.addEncodedBlob(t, []byte(`{"files": {"confidential": {}, "confidential": {}}}`))
		s := g.addSite(map[string]testBlob{"confidential": file})
		g.editState(func() { g.privateOwners[s.id] = signedOwner })
		host := g.network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: "fills"})
		server := rpc.NewEndpoint(rpc.Config{Network: host})
		defer server.Close()
		listener, err := host.Listen("fills")
		require.NoError(t, err)
		go func() { _ = server.Serve(listener, g.gateways[0].gateway.HandleFill) }()
		callCount := 0
		listBlobs := func(role identity.Role, id blob.ID, audience string) ([]byte, error) {
			callCount++
			endpoint := rpc.NewEndpoint(rpc.Config{Network: g.network.NewHost(identity.Peer{Role: role, ID: fmt.Sprint("caller", callCount)})})
			defer endpoint.Close()
			part, err := endpoint.Call(t.Context(), rpc.Target{Role: identity.RoleGateway, ID: "fills", Address: "fills"}, rpc.Request{
				Method: wire.MethodListSiteBlobs, Class: rpc.ClassStream, Header: codec.Marshal(wire.SiteRequest{ID: id, Audience: audience}),
			})
			defer part.Release()
			return slices.Concat(part.Header, part.Payload), err
		}
		reply, err := listBlobs(identity.RoleAdmin, s.id, signedOwner)
		require.NoError(t, err)
		require.Equal(t, file.id[:], reply)
		for _, role := range []identity.Role{identity.RoleNode, identity.RoleEdge, identity.RoleGateway, identity.RoleController} {
			_, err = listBlobs(role, s.id, signedOwner)
			require.ErrorContains(t, err, "may not call")
		}
		_, err = listBlobs(identity.RoleAdmin, s.id, "")
		require.ErrorContains(t, err, liveness.ErrNotFound.Error())
		_, err = listBlobs(identity.RoleAdmin, other.id, "")
		require.ErrorContains(t, err, site.ErrInvalidManifest.Error())
		require.NotContains(t, err.Error(), "confidential")
		g.changePolicy(func(policy *membership.Policy) { policy.Blocklist = policy.Blocklist.WithChanges([]blob.ID{s.id}, nil) })
		_, err = listBlobs(identity.RoleAdmin, s.id, signedOwner)
		require.ErrorContains(t, err, errBlocked.Error())
	})
}

func TestSiteResponseHasTheShorterLifetime(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		g := &edgeGroup{fakeCluster: h.fakeCluster, t: t}
		file := h.addBlob(100)
		s := g.addSite(map[string]testBlob{"a": file})
		for _, b := range []testBlob{file, s.testBlob} {
			original := h.records[b.id]
			_, _ = h.commitRecord(b.id, func(record *blob.Record) { record.ExpiresAt = getExpiry(time.Minute) })
			require.Contains(t, h.sendGet(s.root+"a").Header().Get("Cache-Control"), "public, max-age=60,")
			h.records[b.id] = original
			h.gateway.fetcher.Invalidate(b.id)
		}
	})
}

func TestTakedownEndsTheResponsesOfASite(t *testing.T) {
	const takedownDelay = 2 * time.Minute // The token has expired by then, and the edge needs its tickets.
	blockBlob := func(g *edgeGroup, id blob.ID) {
		g.changePolicy(func(policy *membership.Policy) { policy.Blocklist = policy.Blocklist.WithChanges([]blob.ID{id}, nil) })
	}
	for name, test := range map[string]struct {
		takeDown func(g *edgeGroup, s testSite, file testBlob)
		status   int
		maxDelay time.Duration
	}{
		"none":            {func(*edgeGroup, testSite, testBlob) {}, http.StatusOK, 0},
		"block manifest":  {func(g *edgeGroup, s testSite, _ testBlob) { blockBlob(g, s.id) }, 451, 0},
		"block file":      {func(g *edgeGroup, _ testSite, file testBlob) { blockBlob(g, file.id) }, 451, 0},
		"delete manifest": {func(g *edgeGroup, s testSite, _ testBlob) { g.removeBlob(s.testBlob) }, 404, fetch.MaxResultAge},
		"delete file": {func(g *edgeGroup, _ testSite, file testBlob) {
			g.editState(func() { g.otherRecords = nil })
			g.removeBlob(file)
		}, 404, fetch.MaxResultAge},
		"delete reference": {func(g *edgeGroup, _ testSite, _ testBlob) { g.editState(func() { g.otherRecords = nil }) }, 404, fetch.MaxResultAge},
		"revoke issuer":    {func(g *edgeGroup, _ testSite, _ testBlob) { g.revokeIssuer() }, 401, 0},
	} {
		for _, role := range []string{"edge", "gateway"} {
			t.Run(name+" at "+role, func(t *testing.T) {
				runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
					h, file := map[string]*harness{"edge": g.edge, "gateway": g.gateways[0]}[role], g.addPrivateBlob(36*testStripeSize)
					s := g.addSite(map[string]testBlob{"a": file})
					g.editState(func() { g.privateOwners[s.id] = signedOwner })
					g.addSiteReference(s, file, blob.NoExpiry)
					time.AfterFunc(takedownDelay, func() { test.takeDown(g, s, file) })
					token := signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &s.id, ExpiresAt: time.Now().Add(5 * time.Second)})
					client := &testClient{expected: file.content, writeDelay: 5 * time.Second}
					client.readBlob(t.Context(), h, getSignedPath(token, s.root+"a"))
					require.Equal(t, test.status == http.StatusOK, client.isComplete())
					require.GreaterOrEqual(t, client.duration, takedownDelay)
					if test.status != http.StatusOK {
						require.True(t, client.isReset)
						require.LessOrEqual(t, client.duration, takedownDelay+test.maxDelay+2*client.writeDelay)
					}
					require.Equal(t, test.status, h.sendRequest(http.MethodHead, s.getSignedRoot(t)+"a", nil).Code)
				})
			})
		}
	}
}

// Bug 6084: each step of a read had a timeout of its own.
func TestSiteReadIsRefusedWithinOneSecond(t *testing.T) {
	for _, step := range []string{"manifest", "file"} {
		for _, role := range []string{"edge", "gateway"} {
			t.Run(step+" at "+role, func(t *testing.T) {
				runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
					h, file := map[string]*harness{"edge": g.edge, "gateway": g.gateways[0]}[role], g.addPrivateBlob(100)
					s := g.addSite(map[string]testBlob{"a": file})
					g.addSiteReference(s, file, blob.NoExpiry)
					g.editState(func() {
						g.beforeFetch = func(ctx context.Context, request download.Request) error {
							switch {
							case request.ID == s.id && request.StripeCount == 0 && step != "manifest":
								wait.Sleep(ctx, 300*time.Millisecond)
							case request.ID == s.id && request.StripeCount > 0 && step == "manifest", request.ID == file.id && step == "file":
								<-ctx.Done()
							}
							return ctx.Err()
						}
					})
					path, startTime := s.getSignedRoot(t)+"a", time.Now()
					statuses := make(chan int, 5)
					for range cap(statuses) {
						go func() { statuses <- h.sendGet(path).Code }()
					}
					for range cap(statuses) {
						require.Equal(t, http.StatusServiceUnavailable, <-statuses)
					}
					require.LessOrEqual(t, time.Since(startTime), time.Second)
					time.Sleep(time.Minute)
				})
			})
		}
	}
}

func TestSiteHostServesOnlyItsSite(t *testing.T) {
	const domain site.Domain = "sites.example"
	var log bytes.Buffer
	runInBubble(t, Config{SiteDomain: domain, AccessLogger: slog.New(slog.NewJSONHandler(&log, nil))}, func(t *testing.T, h *harness) {
		g, file := &edgeGroup{fakeCluster: h.fakeCluster, t: t}, h.addBlob(100)
		s := g.addSite(map[string]testBlob{"index.html": file, "v1/format": file})
		origin := "http://" + domain.FormatHost(s.id) + ":8080"
		for _, path := range []string{"/", "/v1/format"} {
			response := h.sendGet(origin + path)
			require.Equal(t, file.content, response.Body.Bytes())
			require.Empty(t, response.Header().Get("Content-Security-Policy"))
		}
		require.Contains(t, log.String(), `"site":"`+s.id.String())
		for _, path := range []string{"/healthz", file.path, s.root, getSignedPath("token", "/v1/sites/"+file.id.String()+"/")} {
			requireError(t, h.sendGet(origin+path), http.StatusNotFound, "not_found")
		}
		requireError(t, h.sendAuthorized(http.MethodPut, origin+"/v1/blobs", nil), http.StatusMethodNotAllowed, "method_not_allowed")
		for _, host := range []string{"sites.example", "api.sites.example"} {
			requireError(t, h.sendGet("http://"+host+file.path), http.StatusNotFound, "unknown_route")
		}
		h.requireRead(file)
	})
}

func FuzzSignedSiteMatchAgreesWithTheMux(f *testing.F) {
	for _, tail := range []string{"t/sites/i/", "t/sites/i/a%20b/c", "t/sites/i", "t/sites/i/a%2Fb", "t%2Fsites/i/a", "/sites/i/", "t/sites/i/../j/", "t/blobs/i/a"} {
		f.Add(tail)
	}
	mux := http.NewServeMux()
	mux.HandleFunc(signedSitePattern, func(http.ResponseWriter, *http.Request) {})
	f.Fuzz(func(t *testing.T, tail string) {
		target, err := url.ParseRequestURI(signedPathPrefix + tail)
		direct, routed := &http.Request{Method: http.MethodGet, URL: target}, &http.Request{Method: http.MethodGet, URL: target}
		if err != nil {
			return
		}
		if matched, isMatch := matchSignedSiteRead(direct); isMatch {
			mux.ServeHTTP(httptest.NewRecorder(), routed)
			require.Equal(t, getSitePath(routed), matched)
		}
	})
}
