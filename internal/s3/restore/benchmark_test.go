package restore

import (
	"crypto/rand"
	"database/sql"
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// BenchmarkPrune compares a catalog of public objects with its listing, which takes no time to fetch.
func BenchmarkPrune(b *testing.B) {
	const objectCount = 200_000
	path := filepath.Join(b.TempDir(), "catalog.db")
	source, err := catalog.Open(b.Context(), path)
	require.NoError(b, err)
	defer source.Close()
	bucket, err := source.CreateBucket(b.Context(), "bucket", owner, false, catalog.Order{}, func() error { return nil })
	require.NoError(b, err)
	database, err := sql.Open("sqlite", path)
	require.NoError(b, err)
	defer database.Close()
	rows, err := database.Begin()
	require.NoError(b, err)
	cluster := &fakeCluster{live: map[catalog.Reference]client.Visibility{}}
	for index := range objectCount {
		key := fmt.Sprintf("%09d", index)
		retention := cluster.addLive(source.NewRetentionName(1), key, client.Private)
		grant := cluster.addLive("s3/"+source.GetID()+"/grant-"+rand.Text(), key, client.Public)
		_, err := rows.Exec("INSERT INTO objects VALUES (?, ?, 1, x'', 0, ?, ?, TRUE, ?, ?)",
			bucket.ID, []byte(key), grant.BlobID[:], []byte(retention.Name), []byte("{}"), []byte(grant.Name))
		require.NoError(b, err)
	}
	require.NoError(b, rows.Commit())
	for b.Loop() {
		summary, err := Prune(b.Context(), Config{Catalog: source, Service: cluster, Cluster: cluster, Directory: b.TempDir(), Report: io.Discard}, 0)
		require.NoError(b, err)
		require.Equal(b, Summary{ObjectCount: objectCount}, summary)
	}
}
