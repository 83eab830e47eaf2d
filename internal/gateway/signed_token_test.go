package gateway

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	scopeRead, scopeWrite, scopeDelete = signedtoken.ScopeRead, signedtoken.ScopeWrite, signedtoken.ScopeDelete
	signedOwner                        = "creator"
)

var issuerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// runWithIssuer is runEdgeGroup with a distant edge and the issuer of signToken.
func runWithIssuer(t *testing.T, test func(t *testing.T, g *edgeGroup)) {
	runEdgeGroup(t, 1, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		g.addIssuer()
		test(t, g)
	})
}

func (g *edgeGroup) addIssuer() {
	encoded, _ := x509.MarshalPKIXPublicKey(issuerKey.Public())
	issuer := membership.Issuer{Name: "shop", PublicKey: string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded}))}
	g.changePolicy(func(policy *membership.Policy) { policy.Issuers = map[string]membership.Issuer{"shop": issuer} })
	time.Sleep(time.Second)
}

// signToken completes claims with the issuer, the owner and a lifetime of one hour.
func signToken(t *testing.T, claims signedtoken.Claims) string {
	if claims.Issuer, claims.Owner = "shop", signedOwner; claims.ExpiresAt.IsZero() {
		claims.ExpiresAt = time.Now().Add(time.Hour)
	}
	text, err := signedtoken.SignClaims(claims, issuerKey)
	require.NoError(t, err)
	return text
}

func getSignedPath(token, path string) string {
	return signedPathPrefix + token + strings.TrimPrefix(path, "/v1")
}

func (g *edgeGroup) addPrivateBlob(size int) testBlob {
	b := g.addVerifiableBlob(size)
	g.editState(func() { g.privateOwners[b.id] = signedOwner })
	return b
}

func (g *edgeGroup) revokeIssuer() {
	g.changePolicy(func(policy *membership.Policy) { policy.Issuers = nil })
}

func TestSignedTokenHasTheRightsOfItsClaims(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b, other := g.addPrivateBlob(100), g.addPrivateBlob(100)
		const all = scopeRead | scopeWrite | scopeDelete
		for _, test := range []struct {
			method, path string
			scope        signedtoken.Scope
		}{
			{"GET", b.path, scopeRead}, {"HEAD", b.path + "/name", scopeRead}, {"GET", b.path + "/frames/0-", scopeRead},
			{"PUT", b.path, scopeWrite}, {"PUT", "/v1/blobs", scopeWrite}, {"POST", b.path + "/extend?ttl=1h", scopeWrite},
			{"GET", b.path + "/certificate", scopeWrite}, {"POST", b.path + "/publish", scopeRead | scopeWrite},
			{"POST", b.path + "/references", scopeRead | scopeWrite}, {"DELETE", b.path, scopeDelete},
		} {
			requireOutcome := func(claims signedtoken.Claims, isAllowed bool) {
				token := signToken(t, claims)
				var body []byte
				if test.method == http.MethodPut {
					body = b.content
				}
				for _, h := range []*harness{g.edge, g.gateways[0]} {
					signed := h.sendRequest(test.method, getSignedPath(token, test.path), body)
					require.Equal(t, "no-referrer", signed.Header().Get("Referrer-Policy"))
					for _, response := range []*httptest.ResponseRecorder{signed, h.sendRequest(test.method, test.path, body, "Authorization", "Bearer "+token)} {
						if isAllowed && (response != signed || claims.BlobID != nil || !test.scope.Includes(scopeRead)) {
							require.Less(t, response.Code, 300, "%+v %+v", test, claims)
						} else {
							require.Equal(t, http.StatusForbidden, response.Code, "%+v %+v", test, claims)
						}
					}
				}
			}
			for scope := scopeRead; scope <= all; scope++ {
				requireOutcome(signedtoken.Claims{Scope: scope}, scope.Includes(test.scope))
			}
			requireOutcome(signedtoken.Claims{Scope: all, BlobID: &b.id}, true)
			requireOutcome(signedtoken.Claims{Scope: all, BlobID: &other.id}, false)
		}
		token := signToken(t, signedtoken.Claims{Scope: all})
		for _, line := range []string{
			"DELETE " + b.path + "?all=true", "DELETE " + b.path + "?owner=" + signedOwner, "DELETE " + b.path + "?reference=s3/key",
			"PUT /v1/blobs?reference=s3-part/1", "GET /v1/references", "GET /v1/references/" + b.id.String(),
		} {
			method, path, _ := strings.Cut(line, " ")
			requireError(t, g.edge.sendRequest(method, path, nil, "Authorization", "Bearer "+token), http.StatusForbidden, "forbidden")
		}
		requireError(t, g.edge.sendGet(getSignedPath(token, other.path), ownerHeader, "another"), http.StatusForbidden, "forbidden")
	})
}

func TestMaxSizeLimitsUploadsAndAddedReferences(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		token := signToken(t, signedtoken.Claims{Scope: scopeRead | scopeWrite, MaxSize: new(int64(100))})
		for size, status := range map[int]int{100: http.StatusCreated, 101: http.StatusRequestEntityTooLarge} {
			b := g.addPrivateBlob(size)
			require.Equal(t, status, g.edge.sendRequest(http.MethodPost, b.path+"/references", nil, "Authorization", "Bearer "+token).Code)
			require.Equal(t, status, g.edge.sendRequest(http.MethodPut, getSignedPath(token, b.path), b.content).Code)
			chunked, response := httptest.NewRequest(http.MethodPut, getSignedPath(token, b.path), io.MultiReader(bytes.NewReader(b.content))), httptest.NewRecorder()
			g.edge.gateway.ServeHTTP(response, chunked)
			require.Equal(t, status, response.Code)
		}
	})
}

func TestSignedPathWorksOnlyFromNotBeforeUntilExpiry(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		private, public := g.addPrivateBlob(100), g.addVerifiableBlob(100)
		startTime := time.Now().Truncate(time.Second).Add(10 * time.Second)
		getToken := func(b testBlob) string {
			return signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &b.id, NotBefore: startTime, ExpiresAt: startTime.Add(time.Minute)})
		}
		for _, step := range []struct {
			offset time.Duration
			status int
		}{{-2 * time.Second, 401}, {0, 200}, {59 * time.Second, 200}, {62 * time.Second, 401}} {
			time.Sleep(time.Until(startTime.Add(step.offset)))
			for _, h := range []*harness{g.gateways[0], g.edge} {
				for _, b := range []testBlob{private, public} {
					response := h.sendGet(getSignedPath(getToken(b), b.path))
					if require.Equal(t, step.status, response.Code, step.offset); step.status == http.StatusOK {
						require.Equal(t, b.content, response.Body.Bytes())
						expected := map[time.Duration]string{0: "(59|60)", 59 * time.Second: "[01]"}[step.offset]
						require.Regexp(t, "^private, max-age="+expected+", immutable$", response.Header().Get("Cache-Control"))
					}
				}
			}
		}
		require.Equal(t, http.StatusOK, g.edge.sendGet(public.path, "Authorization", "Bearer "+getToken(public)).Code)
		requireError(t, g.edge.sendGet(private.path, "Authorization", "Bearer "+getToken(private)), http.StatusUnauthorized, "unauthorized")
		requireError(t, g.edge.sendGet(getSignedPath(testToken, public.path)), http.StatusUnauthorized, "unauthorized")
	})
}

func TestNewTokenHitsTheCacheOfADistantEdgeWithoutItsLink(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b := g.addPrivateBlob(300_000)
		for index := range 120 {
			signed := b
			signed.path = getSignedPath(signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &b.id}), b.path)
			require.Equal(t, index == 0, g.readThroughEdge(signed) > 0, index)
			time.Sleep(time.Second)
		}
		requireError(t, g.edge.sendGet(b.path), http.StatusNotFound, "not_found")
	})
}

func TestResponseOutlivesItsTokenButNotTheIssuer(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
			b := g.addPrivateBlob(20 << 20)
			b.path = getSignedPath(signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &b.id, ExpiresAt: time.Now().Add(2 * time.Second)}), b.path)
			ended := g.startSlowRead(b)
			if time.Sleep(10 * time.Second); isRevoked {
				g.revokeIssuer()
			}
			client := <-ended
			require.Equal(t, !isRevoked, client.isComplete())
			require.Equal(t, isRevoked, client.isReset && client.duration < 15*time.Second)
		})
	}
}

func TestUploadOutlivesItsTokenButNotTheIssuer(t *testing.T) {
	for isRevoked, status := range map[bool]int{false: http.StatusCreated, true: http.StatusUnauthorized} {
		runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
			token := signToken(t, signedtoken.Claims{Scope: scopeWrite, ExpiresAt: time.Now().Add(2 * time.Second)})
			body, sender := io.Pipe()
			go func() {
				if time.Sleep(10 * time.Second); isRevoked {
					g.revokeIssuer()
				}
				sender.Close()
			}()
			response := httptest.NewRecorder()
			g.edge.gateway.ServeHTTP(response, httptest.NewRequest(http.MethodPut, getSignedPath(token, "/v1/blobs"), body))
			require.Equal(t, status, response.Code)
		})
	}
}

func TestGatewayChecksTheSignedTokenOfAnEdge(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b, other := g.addPrivateBlob(100), g.addPrivateBlob(100)
		requestTicket := func(id blob.ID, token string) []byte {
			reply, _ := g.edge.gateway.config.Upstream.RequestTicket(t.Context(), wire.TicketRequest{ID: id, Token: []byte(token)})
			return reply.Ticket
		}
		isServed := func(token string, ticket []byte) bool {
			parts := g.callGateway(wire.MethodEdgeRead, wire.EdgeReadRequest{
				FillRequest: wire.FillRequest{ID: b.id, StripeCount: 1}, Audience: signedOwner, Token: []byte(token), Ticket: ticket, IsStarted: true,
			})
			return slices.ContainsFunc(parts, func(part rpc.Part) bool {
				var header wire.EdgeReadPart
				require.NoError(t, codec.Unmarshal(part.Header, &header))
				return header.Record != nil || len(part.Payload) > 0
			})
		}
		valid := signToken(t, signedtoken.Claims{Scope: scopeRead})
		expired := signToken(t, signedtoken.Claims{Scope: scopeRead, ExpiresAt: time.Now()})
		ticket, otherBlobTicket, otherTokenTicket := requestTicket(b.id, expired), requestTicket(other.id, expired), requestTicket(b.id, valid)
		time.Sleep(wire.TicketGracePeriod + 2*time.Second)
		require.True(t, isServed(valid, nil))
		require.True(t, isServed(expired, ticket))
		for _, invalidTicket := range [][]byte{nil, ticket[:3], ticket[:10], make([]byte, len(ticket)), otherBlobTicket, otherTokenTicket} {
			require.False(t, isServed(expired, invalidTicket))
		}
		require.Nil(t, requestTicket(b.id, expired))
		outdated := signToken(t, signedtoken.Claims{Scope: scopeRead, ExpiresAt: time.Now().Add(-ticketLifetime - time.Minute)})
		for token, isValid := range map[string]bool{expired: true, outdated: false} {
			signature := ed25519.Sign(g.keys.WriterKey, getTicketMessage(b.id, []byte(token)))
			require.Equal(t, isValid, isServed(token, slices.Concat(ticket[:writerKeyIDSize], signature)))
		}
		for _, token := range []string{
			"", testToken, valid[:strings.LastIndexByte(valid, '.')] + expired[strings.LastIndexByte(expired, '.'):],
			signToken(t, signedtoken.Claims{Scope: scopeWrite}), signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &blob.ID{1}}),
			signToken(t, signedtoken.Claims{Scope: scopeRead, NotBefore: time.Now().Add(time.Minute)}),
		} {
			require.Nil(t, requestTicket(b.id, token), token)
			require.False(t, isServed(token, nil) || isServed(token, ticket), token)
		}
		g.revokeIssuer()
		require.False(t, isServed(valid, nil) || isServed(valid, otherTokenTicket) || isServed(expired, ticket))
	})
}

func TestResponseOfAnEdgeOutlivesTheGracePeriod(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b := g.addPrivateBlob(20 << 20)
		b.path = getSignedPath(signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &b.id, ExpiresAt: time.Now().Add(2 * time.Second)}), b.path)
		client := &testClient{expected: b.content, writeDelay: 10 * time.Second}
		client.readBlob(t.Context(), g.edge, b.path)
		require.True(t, client.isComplete())
		require.Greater(t, client.duration, 3*wire.TicketGracePeriod)
	})
}

func TestPausedResponseOfAnEdgeSurvivesAnOutageAtTheExpiryOfItsToken(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		const lifetime = 5 * time.Minute
		b := g.addPrivateBlob(47 << 20)
		b.path = getSignedPath(signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &b.id, ExpiresAt: time.Now().Add(lifetime)}), b.path)
		time.AfterFunc(lifetime-time.Second, func() {
			for index := range g.gateways {
				g.network.Partition("e0", getGatewayID(index))
			}
		})
		time.AfterFunc(lifetime+2*wire.TicketGracePeriod, g.network.Heal)
		client := &testClient{expected: b.content, pauseOffset: 20 << 20}
		client.readBlob(t.Context(), g.edge, b.path)
		require.True(t, client.isComplete())
	})
}

func TestNoLogHasAToken(t *testing.T) {
	var output bytes.Buffer
	logger := slog.New(slog.NewJSONHandler(&output, nil))
	h, token := newHarness(t, Config{Logger: logger, AccessLogger: logger}), signToken(t, signedtoken.Claims{Scope: scopeRead})
	path := h.addBlob(1).path
	for _, target := range []string{
		getSignedPath(token, path), getSignedPath(testToken, path), getSignedPath(token, "/v1/unknown"), signedPathPrefix + token,
		"/prefix" + getSignedPath(token, path), path + "/" + token, path + "?token=" + token, "/v1/%73igned/" + testToken + "/blobs",
	} {
		output.Reset()
		h.sendGet(target)
		h.gateway.RefuseRequest(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, target, nil))
		require.Contains(t, output.String(), `"path"`)
		for _, secret := range append(strings.Split(token, "."), testToken) {
			require.NotContains(t, output.String(), secret)
		}
	}
}

func TestOnlyAServiceTokenNamesItsRequest(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(100)
		for _, token := range []string{serviceSecret, testToken, "unknown", signToken(t, signedtoken.Claims{Scope: scopeRead})} {
			for _, h := range []*harness{g.edge, g.gateways[0]} {
				response := h.sendGet(b.path, "Authorization", "Bearer "+token, requestIDHeader, "a-1")
				require.Equal(t, token == serviceSecret, response.Header().Get(requestIDHeader) == "a-1", token)
			}
		}
	})
}

func TestTokenWithoutBlobGainsNothingFromTheReferencesOfS3(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b := g.addPrivateBlob(100)
		newRecord := func(owner, name string, expiresAt int64) blob.Record {
			record := g.records[b.id]
			record.Reference, record.ExpiresAt, record.Generation = blob.Reference{Owner: owner, Name: name}, expiresAt, uint32(blob.KindPrivate)
			return g.keys.SignRecord(record)
		}
		requireStatuses := func(claims signedtoken.Claims, readStatus, addStatus int) {
			claims.Scope = scopeRead | scopeWrite
			header := []string{"Authorization", "Bearer " + signToken(t, claims)}
			for _, h := range []*harness{g.edge, g.gateways[0]} {
				require.Equal(t, readStatus, h.sendGet(b.path, header...).Code)
				require.Equal(t, readStatus, h.sendRequest(http.MethodHead, b.path, nil, header...).Code)
				require.Equal(t, addStatus, h.sendRequest(http.MethodPost, b.path+"/references?visibility=public", nil, header...).Code)
			}
		}
		g.editState(func() {
			g.records[b.id] = newRecord(signedOwner, "s3/key", blob.NoExpiry)
			g.otherRecords = []blob.Record{newRecord("another", "", blob.NoExpiry), newRecord(signedOwner, "expired", 1)}
		})
		requireStatuses(signedtoken.Claims{BlobID: &b.id}, http.StatusOK, http.StatusCreated)
		requireStatuses(signedtoken.Claims{}, http.StatusNotFound, http.StatusNotFound)
		g.editState(func() {
			g.otherRecords = append(g.otherRecords, newRecord(signedOwner, "", time.Now().Add(time.Hour).UnixMilli()))
		})
		requireStatuses(signedtoken.Claims{}, http.StatusOK, http.StatusCreated)
	})
}

func TestTicketRequestSkipsAPausedGateway(t *testing.T) {
	for pausedIndex := range 3 {
		runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
			g.addIssuer()
			request := wire.TicketRequest{ID: g.addPrivateBlob(100).id, Token: []byte(signToken(t, signedtoken.Claims{Scope: scopeRead}))}
			requireOutcome := func(expectedError error, maxDuration time.Duration) {
				startTime := time.Now()
				_, err := g.edge.gateway.config.Upstream.RequestTicket(t.Context(), request)
				require.ErrorIs(t, err, expectedError)
				require.Less(t, time.Since(startTime), maxDuration)
			}
			requireOutcome(nil, 50*time.Millisecond)
			g.network.Pause(getGatewayID(pausedIndex))
			requireOutcome(nil, 50*time.Millisecond)
			for index := range g.gateways {
				g.network.Pause(getGatewayID(index))
			}
			requireOutcome(download.ErrUnavailable, time.Second)
			for index := range g.gateways {
				g.network.Resume(getGatewayID(index))
			}
		})
	}
}
