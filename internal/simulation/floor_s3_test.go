package simulation

import (
	"bytes"
	"database/sql"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

const serviceToken = "service-secret"

// RoundTrip lets a client.Client call the gateway.
func (g *gatewayHost) RoundTrip(request *http.Request) (*http.Response, error) {
	var body bytes.Buffer
	if request.Body != nil {
		if _, err := io.Copy(&body, request.Body); err != nil {
			return nil, err
		}
	}
	received := httptest.NewRequest(request.Method, request.URL.String(), &body)
	received.Header = request.Header.Clone()
	_, response := g.serveRequest(received)
	return response.Result(), nil
}

// s3Script is a script with a catalog that has one bucket of alice.
type s3Script struct {
	script
	service *client.Client
	catalog *catalog.Catalog
	bucket  *catalog.Bucket
	path    string
}

func runS3Script(t *testing.T, test func(*testing.T, s3Script)) {
	runFloorScriptWith(t, func(config *worldConfig) {
		config.hasExternalClients, config.prepare = true, func(w *world) {
			w.genesis.Tokens[membership.HashToken(serviceToken)] = membership.Token{Name: "s3", IsS3Service: true, CanDelete: true}
		}
	}, func(t *testing.T, s script) {
		result := s3Script{script: s, service: s.newServiceClient(), path: filepath.Join(t.TempDir(), "catalog.db")}
		result.catalog = result.openCatalog(result.path)
		result.catalog.SetEraSource(result.service.GetEra)
		var err error
		result.bucket, err = result.catalog.CreateBucket(t.Context(), "bucket", alice, false, catalog.Order{}, func() error { return nil })
		require.NoError(t, err)
		test(t, result)
	})
}

func (s script) newServiceClient() *client.Client {
	service, err := client.New(client.Config{URL: "http://gateway", Token: serviceToken, HTTPClient: &http.Client{Transport: s.writer}})
	require.NoError(s.t, err)
	return service
}

func (s s3Script) openCatalog(path string) *catalog.Catalog {
	opened, err := catalog.Open(s.t.Context(), path)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, opened.Close()) })
	return opened
}

// copyCatalog copies the catalog as a snapshot of its disk would.
func (s s3Script) copyCatalog() *catalog.Catalog {
	database, err := sql.Open("sqlite", s.path)
	require.NoError(s.t, err)
	defer database.Close()
	path := filepath.Join(s.t.TempDir(), "copy.db")
	_, err = database.Exec("VACUUM INTO ?", path)
	require.NoError(s.t, err)
	return s.openCatalog(path)
}

// commitObject writes key with itself as the content, and returns its blob and its outbox entries.
func (s s3Script) commitObject(key string, isPublic bool) (client.ID, []catalog.Entry) {
	arrival, err := s.catalog.RecordArrival(s.t.Context())
	require.NoError(s.t, err)
	name := s.catalog.NewRetentionName(arrival.Sequence)
	certificate, err := s.service.ForOwner(alice).PutBytes(s.t.Context(), []byte(key), client.WithReference(name), client.WithVisibility(client.Private))
	require.NoError(s.t, err)
	object := &catalog.Object{Summary: catalog.Summary{Key: key}, BlobID: certificate.ID, Reference: name, IsPublic: isPublic}
	commit, err := s.catalog.PutObject(s.t.Context(), s.bucket, object, catalog.Write{Order: arrival.GetOrder("key", time.Time{})})
	require.NoError(s.t, err)
	return certificate.ID, commit.Entries
}

func TestFloorRule8StalledAddRevivesNoGrant(t *testing.T) {
	runS3Script(t, func(t *testing.T, s s3Script) {
		outbox := refsync.NewOutbox(s.catalog, refsync.NewCluster(s.service))
		getStatus := func(id client.ID) int {
			status, _ := s.reader.serveRequest(httptest.NewRequest(http.MethodGet, "/v1/blobs/"+id.String(), nil))
			return status
		}
		s.waitForEras(1)
		withdrawn, stalledAdd := s.commitObject("withdrawn", true)
		kept, delayedAdd := s.commitObject("kept", true)
		_, tombstone := s.commitObject("withdrawn", false)
		require.NoError(t, outbox.ExecuteEntries(t.Context(), tombstone))
		s.passRetention()
		added, add := s.commitObject("added", true) // The client learns the present era.
		require.Equal(t, s.service.GetEra(), add[0].Era)
		for _, entries := range [][]catalog.Entry{stalledAdd, delayedAdd, add} {
			require.NoError(t, outbox.ExecuteEntries(t.Context(), entries))
		}
		require.Equal(t, []int{http.StatusNotFound, http.StatusOK, http.StatusOK}, []int{getStatus(withdrawn), getStatus(kept), getStatus(added)})
	})
}

func TestFloorKeepsOutdatedCatalogsFromServing(t *testing.T) {
	runS3Script(t, func(t *testing.T, s s3Script) {
		checkpointer := restore.NewCheckpointer(s.catalog, s.service)
		var copies []*catalog.Catalog // The first has the first checkpoint, which has no era.
		for _, key := range []string{"first", "second"} {
			copies = append(copies, s.copyCatalog())
			s.commitObject(key, false)
			require.NoError(t, checkpointer.UpdateCheckpoint(t.Context()))
		}
		s.passRetention()
		for _, copied := range copies {
			require.ErrorIs(t, restore.NewCheckpointer(copied, s.newServiceClient()).UpdateCheckpoint(t.Context()), restore.ErrOutdated)
		}
		require.NoError(t, checkpointer.UpdateCheckpoint(t.Context()))

		// Neither a new catalog is outdated, nor one that has stopped before it stored its checkpoint.
		created := s.openCatalog(filepath.Join(t.TempDir(), "new.db"))
		require.NoError(t, restore.NewCheckpointer(created, s.newServiceClient()).UpdateCheckpoint(t.Context()))
		current, err := s.catalog.GetCheckpoint(t.Context())
		require.NoError(t, err)
		_, err = s.catalog.ReplaceCheckpoint(t.Context(), current, s.service.GetEra())
		require.NoError(t, err)
		s.waitForEras(2)
		require.NoError(t, checkpointer.UpdateCheckpoint(t.Context()))
	})
}
