package restore

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// eraGateway answers lookups and listings from a fakeCluster, which has dropped every tombstone.
type eraGateway struct {
	service           *client.Client
	era, listingCount atomic.Int64
	// lacksQuorum refuses each lookup of a checkpoint, and each listing that needs a quorum.
	lacksQuorum atomic.Bool
}

// startEraGateway gives the catalog of f a live checkpoint of era 0, and starts in the first era that lacks its tombstones.
func startEraGateway(f *fixture) *eraGateway {
	checkpoint, err := f.catalog.GetCheckpoint(f.Context())
	require.NoError(f, err)
	_, err = f.catalog.ReplaceCheckpoint(f.Context(), checkpoint, 0)
	require.NoError(f, err)
	checkpoint, err = f.catalog.GetCheckpoint(f.Context())
	require.NoError(f, err)
	f.cluster.live[checkpoint.GetReference()] = client.Private
	g := &eraGateway{}
	g.era.Store(blob.RetainedEraCount + 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Era", strconv.FormatInt(g.era.Load(), 10))
		isListing, query := r.URL.Path == "/v1/references", r.URL.Query()
		if g.lacksQuorum.Load() && (isListing && query.Get("quorum") != "false" || query.Get("reference") == checkpoint.Name) {
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
			return
		} else if isListing {
			g.listingCount.Add(1)
			assert.NoError(f, f.cluster.ListReferences(r.Context(), func(page []client.ListedReference) error {
				return json.NewEncoder(w).Encode(map[string]any{"references": page})
			}))
			return
		}
		w.Header().Set("X-Reference-State", "absent")
		for reference := range f.cluster.live {
			if reference.Name == r.URL.Query().Get("reference") {
				w.Header().Set("X-Reference-State", "live")
			}
		}
		w.WriteHeader(http.StatusUnavailableForLegalReasons) // This response has a state without a certificate.
	}))
	f.Cleanup(server.Close)
	g.service, err = client.New(client.Config{URL: server.URL, Token: "service"})
	require.NoError(f, err)
	f.Cleanup(func() { g.service.Close() })
	return g
}

// Bug 8370.
func TestSnapshotThatLacksAGrantIsOutdatedAfterTheTombstoneOfItsMarkerIsDropped(t *testing.T) {
	for name, verify := range map[string]func(*fixture, *client.Client) error{
		"checkpoint": func(f *fixture, service *client.Client) error {
			return NewCheckpointer(f.catalog, service).UpdateCheckpoint(f.Context())
		},
		"write": func(f *fixture, service *client.Client) error {
			return NewCopyInvalidator(f.catalog, service).VerifyMarker(f.Context())
		},
		"grant": func(f *fixture, service *client.Client) error {
			return NewCopyInvalidator(f.catalog, service).OutdateCopies(f.Context())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.putObject("key", "content", false)
				f.cluster.addLive("s3/"+f.catalog.GetID()+"/grant-LATER", "content", client.Public)
				require.ErrorIs(f, verify(f, startEraGateway(f).service), ErrOutdated)
				require.True(f, f.isBackup())
			})
		})
	}
}

func TestCurrentCatalogListsItsGrantsOnlyAfterARetentionWithoutACheck(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.putObject("public", "public", true)
		_, queued := f.putObject("queued", "queued", true)
		arrival, err := f.catalog.RecordArrival(f.Context())
		require.NoError(f, err)
		_, err = f.catalog.DeleteObject(f.Context(), f.bucket, "queued", catalog.Write{Order: catalog.Order{Sequence: arrival.Sequence}})
		require.NoError(f, err)
		require.Contains(f, f.cluster.live, queued)
		f.cluster.addLive("s3/OTHER/grant-OTHER", "other catalog", client.Public)
		gateway := startEraGateway(f)
		// Another instance withdraws one grant during the listing.
		withdrawn := f.cluster.addLive("s3/"+f.catalog.GetID()+"/grant-WITHDRAWN", "withdrawn", client.Public)
		f.cluster.onListed = func() { delete(f.cluster.live, withdrawn) }
		for range 3 * blob.RetainedEraCount {
			require.NoError(f, Check{Catalog: f.catalog, Service: gateway.service}.VerifyCatalog(f.Context()))
			gateway.era.Add(1)
		}
		require.EqualValues(f, 1, gateway.listingCount.Load())
	})
}
