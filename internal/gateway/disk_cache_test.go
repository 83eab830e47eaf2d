package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/membership"
)

// runDiskEdge runs test with an edge that has only a disk cache.
func runDiskEdge(t *testing.T, test func(t *testing.T, g *edgeGroup)) {
	runEdgeGroup(t, 2, time.Millisecond, func(t *testing.T, g *edgeGroup) {
		g.edgeConfig = Config{DiskCacheBytes: 1 << 30, DiskCacheDirectory: t.TempDir()}
		g.stopEdge()
		g.startDiskEdge()
		test(t, g)
	})
}

func (g *edgeGroup) startDiskEdge() {
	g.startEdge()
	time.Sleep(2 * time.Second)
}

func (g *edgeGroup) listDiskFiles(namePrefix string) []string {
	synctest.Wait()
	paths, err := filepath.Glob(filepath.Join(g.edgeConfig.DiskCacheDirectory, "*", namePrefix+"*"))
	require.NoError(g.t, err)
	return paths
}

func TestDiskHitsOutlastARestartAndDamageIsAMiss(t *testing.T) {
	runDiskEdge(t, func(t *testing.T, g *edgeGroup) {
		var blobs []testBlob
		for _, size := range []int{1, testStripeSize, 3_000_000, 17<<20 + 5} {
			b := g.addVerifiableBlob(size)
			require.Equal(t, []string{"MISS", "HIT"}, []string{g.edge.requireRead(b), g.edge.requireRead(b)})
			blobs = append(blobs, b)
		}
		large := blobs[len(blobs)-1]
		for _, b := range blobs {
			g.stopEdge()
			g.startDiskEdge()
			require.Equal(t, []string{"HIT", "HIT"}, []string{g.edge.requireRead(b), g.edge.requireRead(b)})
			require.EqualValues(t, 1, g.edge.getMetric("fetches_total"), "only one liveness check")
		}
		for _, offset := range []int{0, testStripeSize - 1, 16<<20 - 1, len(large.content) - 2} {
			response := g.edge.sendGet(large.path, "Range", fmt.Sprintf("bytes=%d-%d", offset, offset+1))
			require.Equal(t, large.content[offset:offset+2], response.Body.Bytes())
			require.Equal(t, "HIT", response.Header().Get("X-Cache"))
		}
		for index, path := range g.listDiskFiles(large.id.String()) {
			if index%7 == 0 {
				require.NoError(t, os.Remove(path))
				require.NoError(t, os.WriteFile(path, getRandomBytes()[:index*1000], 0o600))
			}
		}
		require.Equal(t, []string{"MISS", "HIT"}, []string{g.edge.requireRead(large), g.edge.requireRead(large)})
	})
}

func TestRevokedContentIsNotServedFromTheDiskAndLeavesItUnread(t *testing.T) {
	runDiskEdge(t, func(t *testing.T, g *edgeGroup) {
		addReadBlob := func() testBlob {
			b := g.addVerifiableBlob(300_000)
			g.edge.requireRead(b)
			return b
		}
		live, deleted, unread, expired, blocked, hidden := addReadBlob(), addReadBlob(), addReadBlob(), addReadBlob(), addReadBlob(), addReadBlob()
		g.stopEdge()
		g.removeBlob(deleted)
		g.removeBlob(unread)
		g.editState(func() {
			record := g.records[expired.id]
			record.ExpiresAt = time.Now().UnixMilli()
			g.records[expired.id], g.privateOwners[hidden.id] = g.keys.SignRecord(record), testToken
		})
		g.changePolicy(func(policy *membership.Policy) { policy.Blocklist = membership.Blocklist{blocked.id} })
		time.Sleep(fetch.MaxResultAge)
		g.startDiskEdge()
		require.Len(t, g.listDiskFiles(""), 12)
		for _, b := range []testBlob{deleted, expired, hidden} {
			require.Equal(t, http.StatusNotFound, g.edge.sendGet(b.path).Code)
		}
		require.Equal(t, http.StatusUnavailableForLegalReasons, g.edge.sendGet(blocked.path).Code)
		time.Sleep(10 * time.Second)
		require.Len(t, g.listDiskFiles(""), 2)
		require.Equal(t, "HIT", g.edge.requireRead(live))
		g.removeBlob(live)
		time.Sleep(2 * time.Minute)
		require.Empty(t, g.listDiskFiles(""))
	})
}

func TestPrivateDiskHitsAreEncryptedAndOnlyForTheOwner(t *testing.T) {
	runDiskEdge(t, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(300_000)
		g.editState(func() { g.privateOwners[b.id] = testToken })
		for _, expectedOutcome := range []string{"MISS", "HIT"} {
			response := g.edge.sendAuthorized(http.MethodGet, b.path, nil)
			require.True(t, bytes.Equal(b.content, response.Body.Bytes()))
			require.Equal(t, expectedOutcome, response.Header().Get("X-Cache"))
		}
		require.Equal(t, http.StatusNotFound, g.edge.sendGet(b.path).Code)
		require.Equal(t, http.StatusNotFound, g.edge.sendGet(b.path, "Authorization", "Bearer "+otherToken).Code)
		require.Empty(t, g.listDiskFiles(b.id.String()))
		require.Len(t, g.listDiskFiles(""), 2)
		for _, path := range g.listDiskFiles("") {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.False(t, bytes.Contains(b.content, content[1000:1016]))
		}
	})
}

func TestGatewayServesClientsAndEdgesFromItsDisk(t *testing.T) {
	runEdgeGroup(t, 0, time.Millisecond, func(t *testing.T, g *edgeGroup) {
		g.stopEdge()
		g.gatewayConfig = Config{DiskCacheBytes: 1 << 30, DiskCacheDirectory: t.TempDir()}
		g.addGateway(getGatewayID(0))
		g.changePolicy(func(*membership.Policy) {})
		g.startDiskEdge()
		for _, size := range []int{200_000, 11 << 20} {
			b := g.addVerifiableBlob(size)
			require.Equal(t, "MISS", g.gateways[0].requireRead(b))
			fetchedBytes := g.getFetchedBytes()
			time.Sleep(fetch.MaxResultAge)
			require.Equal(t, []string{"MISS", "HIT"}, []string{g.edge.requireRead(b), g.gateways[0].requireRead(b)})
			require.Equal(t, fetchedBytes, g.getFetchedBytes())
		}
	})
}

// Without its result, a hit waits for a gateway (bug 5325).
func TestChecksOfASweepEvictNoResultOfAReader(t *testing.T) {
	runEdgeGroup(t, 1, time.Millisecond, func(t *testing.T, g *edgeGroup) {
		g.edgeConfig.CacheBytes = 64 << 10
		g.stopEdge()
		g.startDiskEdge()
		b := g.addVerifiableBlob(100)
		g.edge.requireRead(b)
		for range 200 {
			expiresAt, err := g.edge.gateway.getPublicExpiry(t.Context(), g.addVerifiableBlob(100).id)
			require.NoError(t, err)
			require.Positive(t, expiresAt)
		}
		require.Zero(t, g.readThroughEdge(b))
	})
}

func TestDistantStreamReadsAheadOfEvictedStripes(t *testing.T) {
	runEdgeGroup(t, 2, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		g.edgeConfig = Config{DiskCacheBytes: 1 << 30, DiskCacheDirectory: t.TempDir()}
		g.stopEdge()
		g.startDiskEdge()
		b := g.addVerifiableBlob(20 << 20)
		coldDuration := g.readThroughEdge(b)
		for _, interval := range []int{16, 2} {
			for index, path := range g.listDiskFiles(b.id.String()) {
				if index%interval == 1 {
					require.NoError(t, os.Remove(path))
				}
			}
			duration := g.readThroughEdge(b)
			require.Less(t, duration, coldDuration*3/2, "a round trip per stripe would take three times as long")
			if interval == 16 {
				require.Less(t, duration, coldDuration, "with few evicted stripes, the disk is faster than a miss")
			}
		}
	})
}

// Bug 5326.
func TestReadsShareAStripeThatEachHasLoadedFromTheDisk(t *testing.T) {
	runDiskEdge(t, func(t *testing.T, g *edgeGroup) {
		const stripeCount = 4
		b := g.addVerifiableBlob(stripeCount * testStripeSize)
		g.edge.requireRead(b)
		synctest.Wait()
		for count := int64(1); count <= stripeCount; count++ { // Each read begins with a stripe that no other holds.
			part := fetch.Range{Offset: (stripeCount - count) * testStripeSize, Length: count * testStripeSize}
			reader := g.edge.gateway.fetcher.NewReader(t.Context(), fetch.ReadRequest{
				ID: b.id, Params: g.keys.Params, ArrivalTime: time.Now(), GetRanges: func(int64) []fetch.Range { return []fetch.Range{part} },
			})
			defer reader.Close()
			_, err := reader.Open()
			require.NoError(t, err)
			require.False(t, reader.Trace.IsMiss)
		}
		require.InDelta(t, len(b.content), g.edge.getMetric("read_memory_bytes"), testStripeSize)
	})
}
