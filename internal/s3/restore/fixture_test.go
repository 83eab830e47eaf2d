package restore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

const owner = "alice"

var errRefused = errors.New("the cluster refuses writes")

// fakeCluster is a Lister and a refsync.Cluster.
type fakeCluster struct {
	mutex sync.Mutex
	live  map[catalog.Reference]client.Visibility
	// disputed has the references whose deletion has reached only some nodes.
	disputed map[catalog.Reference]client.Visibility
	// tokenNames is TokenInfo.ServiceTokenNames.
	tokenNames map[string]string
	isReadOnly bool
	// onListed, unless nil, follows a listing.
	onListed func()
}

func (c *fakeCluster) ListReferences(_ context.Context, visit func([]client.ListedReference) error) error {
	var page []client.ListedReference
	for isLive, references := range map[bool]map[catalog.Reference]client.Visibility{true: c.live, false: c.disputed} {
		for r, visibility := range references {
			page = append(page, client.ListedReference{ID: r.BlobID, Owner: r.Owner, Reference: r.Name, Visibility: visibility, IsLive: isLive})
		}
	}
	if c.onListed != nil {
		c.onListed()
	}
	return visit(page)
}

func (c *fakeCluster) DescribeToken(context.Context) (*client.TokenInfo, error) {
	return &client.TokenInfo{IsS3Service: true, ServiceTokenNames: maps.Clone(c.tokenNames)}, nil
}

func (c *fakeCluster) AddReference(_ context.Context, reference catalog.Reference, visibility client.Visibility, _ *refsync.Condition) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isReadOnly {
		return errRefused
	}
	for other := range c.live {
		if other.BlobID == reference.BlobID {
			c.live[reference] = visibility
			return nil
		}
	}
	return refsync.ErrBlobDeleted
}

func (c *fakeCluster) DeleteReference(_ context.Context, reference catalog.Reference) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isReadOnly {
		return errRefused
	}
	delete(c.live, reference)
	delete(c.disputed, reference)
	return nil
}

func (c *fakeCluster) IsReferenceLive(_ context.Context, reference catalog.Reference) (bool, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.live[reference] != "", nil
}

// HasTombstone is false, since a deletion leaves no record here.
func (*fakeCluster) HasTombstone(context.Context, catalog.Reference) (bool, error) { return false, nil }

func computeID(content string) blob.ID { return blob.ID(blob.Sum([]byte(content))) }

func (c *fakeCluster) addLive(name, content string, visibility client.Visibility) catalog.Reference {
	reference := catalog.Reference{Name: name, BlobID: computeID(content), Owner: owner}
	c.live[reference] = visibility
	return reference
}

func (c *fakeCluster) addRecord(record catalog.Record) {
	c.live[catalog.Reference{Name: record.GetName(), Owner: catalog.RecordOwner}] = client.Private
}

// listVisibilities returns those of the live references of content.
func (c *fakeCluster) listVisibilities(content string) (visibilities []client.Visibility) {
	for reference, visibility := range c.live {
		if reference.BlobID == computeID(content) {
			visibilities = append(visibilities, visibility)
		}
	}
	slices.Sort(visibilities)
	return visibilities
}

// fixture is a catalog with one bucket. A test plays the lost interval by changing only the cluster.
type fixture struct {
	*testing.T
	catalog *catalog.Catalog
	cluster *fakeCluster
	bucket  *catalog.Bucket
	report  strings.Builder
}

func openFixture(t *testing.T, location string) *fixture {
	opened, err := catalog.Open(t.Context(), location)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	bucket, err := opened.CreateBucket(t.Context(), "bucket", owner, false, catalog.Order{}, func() error { return nil })
	require.NoError(t, err)
	return &fixture{T: t, catalog: opened, bucket: bucket, cluster: &fakeCluster{
		live: map[catalog.Reference]client.Visibility{}, disputed: map[catalog.Reference]client.Visibility{},
	}}
}

func runWithFixture(t *testing.T, test func(*fixture)) {
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) { test(openFixture(t, newLocation(t))) })
}

func (f *fixture) getConfig(isDryRun bool) Config {
	f.report.Reset()
	return Config{Catalog: f.catalog, Service: f.cluster, Cluster: f.cluster, Directory: f.TempDir(), IsDryRun: isDryRun, Report: &f.report}
}

// startWrite stores the retention reference of a write, and returns the function that commits it.
func (f *fixture) startWrite(key, content string, isPublic bool) (commit func() error) {
	arrival, err := f.catalog.RecordArrival(f.Context())
	require.NoError(f, err)
	reference := f.cluster.addLive(f.catalog.NewRetentionName(arrival.Sequence), content, client.Private)
	return func() error {
		object := &catalog.Object{Summary: catalog.Summary{Key: key}, BlobID: reference.BlobID, Reference: reference.Name, IsPublic: isPublic}
		result, err := f.catalog.PutObject(f.Context(), f.bucket, object, catalog.Write{Order: arrival.GetOrder("key", time.Time{})})
		if err != nil {
			return err
		}
		return refsync.NewOutbox(f.catalog, f.cluster).ExecuteEntries(f.Context(), result.Entries)
	}
}

// putObject returns the references of the new object.
func (f *fixture) putObject(key, content string, isPublic bool) (retention, grant catalog.Reference) {
	require.NoError(f, f.startWrite(key, content, isPublic)())
	object := f.findObject(key)
	return catalog.Reference{Name: object.Reference, BlobID: object.BlobID, Owner: owner},
		catalog.Reference{Name: object.Grant, BlobID: object.BlobID, Owner: owner}
}

func (f *fixture) findObject(key string) *catalog.Object {
	object, err := f.catalog.FindObject(f.Context(), f.bucket, key)
	require.NoError(f, err)
	return object
}

// collectGarbage deletes the garbage that was released by cutoff, and executes the queued tombstones.
func (f *fixture) collectGarbage(cutoff time.Time) {
	garbage, err := f.catalog.ClaimGarbage(f.Context(), cutoff, 1<<20)
	require.NoError(f, err)
	for _, reference := range garbage {
		require.NoError(f, f.cluster.DeleteReference(f.Context(), reference))
		require.NoError(f, f.catalog.DeleteGarbage(f.Context(), reference))
	}
	require.NoError(f, f.catalog.VisitTombstones(f.Context(), func(page []catalog.Entry) error {
		return refsync.NewOutbox(f.catalog, f.cluster).ExecuteEntries(f.Context(), page)
	}))
}

func (f *fixture) purgeOrphans() {
	_, err := f.catalog.PurgeOrphans(f.Context())
	require.NoError(f, err)
	f.collectGarbage(time.Now())
}

// requireObject checks the row of key, and that the cluster has exactly its references to content.
func (f *fixture) requireObject(key, content string, isPublic bool) {
	f.Helper()
	object := f.findObject(key)
	require.NotNil(f, object, key)
	require.Equal(f, isPublic, object.IsPublic, key)
	require.Equal(f, client.Private, f.cluster.live[catalog.Reference{Name: object.Reference, BlobID: computeID(content), Owner: owner}], key)
	expected := []client.Visibility{client.Private}
	if isPublic {
		expected = append(expected, client.Public)
	}
	require.Equal(f, expected, f.cluster.listVisibilities(content), key)
}

func (f *fixture) isBackup() bool {
	isBackup, err := f.catalog.IsBackup(f.Context())
	require.NoError(f, err)
	return isBackup
}
