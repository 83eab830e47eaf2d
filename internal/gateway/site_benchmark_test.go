package gateway

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
	"github.com/vanterra/gimbal/internal/site"
)

// staticIssuer is a verifier.Issuers with one issuer.
type staticIssuer membership.Issuer

func (i staticIssuer) FindIssuer(string) (membership.Issuer, error) { return membership.Issuer(i), nil }

func (staticIssuer) GetClusterID() string { return "" }

// BenchmarkCachedRead has only a gateway's handler and the copy of a request. scripts/signed-reads measures a whole edge.
func BenchmarkCachedRead(b *testing.B) {
	const tokenCount = 10_000
	key, err := x509.MarshalPKIXPublicKey(issuerKey.Public())
	require.NoError(b, err)
	issuer := staticIssuer{Name: "shop", PublicKey: string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: key}))}
	h := newHarness(b, Config{CacheBytes: 64 << 20, Issuers: issuer})
	file := h.addEncodedBlob(b, getRandomBytes()[:1000])
	encoded, err := (&site.Manifest{Files: map[string]site.File{"a": {BlobID: file.id, Size: 1000, ContentType: "text/plain"}}}).Encode()
	require.NoError(b, err)
	manifest := h.addEncodedBlob(b, encoded)
	measureReads := func(name string, getPath func(index int) string) {
		var requests []*http.Request
		for index := range tokenCount {
			requests = append(requests, httptest.NewRequest(http.MethodGet, getPath(index), nil))
			h.gateway.ServeHTTP(httptest.NewRecorder(), requests[index].Clone(b.Context()))
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			header := http.Header{}
			for index := 0; b.Loop(); index++ {
				clear(header)
				request, response := *requests[index%tokenCount], httptest.ResponseRecorder{HeaderMap: header} //nolint:staticcheck // The map is reused, as in httpserver.
				if h.gateway.ServeHTTP(&response, &request); response.Code != http.StatusOK {
					b.Fatalf("the status is %d, expected 200", response.Code)
				}
			}
		})
	}
	measureReads("public", func(int) string { return file.path })
	startTime := time.Now()
	measureReads("signed_site", func(index int) string {
		token, err := signedtoken.SignClaims(signedtoken.Claims{
			Issuer: issuer.Name, Owner: signedOwner, Scope: scopeRead, BlobID: &manifest.id,
			ExpiresAt: startTime.Add(time.Hour + time.Duration(index)*time.Second),
		}, issuerKey)
		require.NoError(b, err)
		return getSignedPath(token, "/v1/sites/"+manifest.id.String()+"/a")
	})
}
