package e2e_test

import (
	"net/http"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/route"
)

func TestPrewarmedBlobsStayInEveryEdgeAndTheirOwnGateway(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := startCluster(t, directory, append(smallClusterFlags, "--gateways=2", "--edges=1", "--cache-bytes=25000000")...)
	writer, edge := c.getGateway(0), newGatewayClient(c.Edges[0].URL, c.Token)
	large, private, empty := testBlob{size: route.ChunkSize + 1000}, testBlob{seed: 1, size: 600_000}, testBlob{}
	competitors := []testBlob{{seed: 2, size: 9_000_000}, {seed: 3, size: 9_000_000}, {seed: 4, size: 9_000_000}}
	for _, content := range append(competitors, large, empty) {
		writer.putBlob(t, content)
	}
	writer.sendRequest(t, http.MethodPut, "/v1/blobs?visibility=private", private.newReader()).requireStatus(t, http.StatusCreated)
	getCacheState := func(reader gatewayClient, content testBlob, byteRange string) string {
		return reader.sendRequest(t, http.MethodGet, "/v1/blobs/"+content.getID(), nil, "Range", byteRange).header.Get("X-Cache")
	}
	readCompetitors := func() {
		for range 3 {
			for _, reader := range []gatewayClient{edge, c.getGateway(0), c.getGateway(1)} {
				reader.checkBlobs(t, competitors)
			}
		}
	}

	requireFailure(t, "absent, deleted or expired", "prewarm", "--dir", directory, testBlob{seed: 9, size: 1}.getID())
	requireFailure(t, "expected 0s to", "prewarm", "--dir", directory, "--duration=-1s", large.getID())
	requireSuccess(t, "", "prewarm", "--dir", directory, large.getID(), private.getID(), empty.getID())
	requireFailure(t, "do not fit", "prewarm", "--dir", directory, competitors[0].getID())
	readCompetitors()
	for _, part := range []struct {
		content    testBlob
		chunkIndex int
		byteRange  string
	}{{large, 0, "bytes=0-8000000"}, {large, 0, "bytes=8000000-16777215"}, {large, 1, "bytes=16777216-"}, {private, 0, "bytes=0-"}} {
		require.Equal(t, "HIT", getCacheState(edge, part.content, part.byteRange), part.byteRange)
		require.Equal(t, "HIT", getCacheState(c.getGateway(c.findOwnerIndex(t, part.content, part.chunkIndex)), part.content, part.byteRange))
	}
	for _, token := range []string{"", c.createToken(t, "other")} {
		waitForStatusCode(t, newGatewayClient(c.Edges[0].URL, token), http.MethodGet, "/v1/blobs/"+private.getID(), http.StatusNotFound)
	}

	requireSuccess(t, "", "prewarm", "--dir", directory, "--duration=0s", large.getID())
	requireSuccess(t, "", "prewarm", "--dir", directory, competitors[0].getID(), competitors[1].getID())
	require.Equal(t, "MISS", getCacheState(edge, large, "bytes=0-8000000"))
	requireSuccess(t, "", "block", "--dir", directory, competitors[0].getID())
	waitForStatusCode(t, edge, http.MethodGet, "/v1/blobs/"+competitors[0].getID(), http.StatusUnavailableForLegalReasons)
	requireFailure(t, "is blocked", "prewarm", "--dir", directory, competitors[0].getID())

	requireSuccess(t, "", "prewarm", "--dir", directory, "--duration=1s", competitors[1].getID())
	waitUntil(t, func(collect *assert.CollectT) {
		require.NoError(collect, runCommand(t, "", "prewarm", "--dir", directory, competitors[2].getID()).err)
	})
}

func TestGatewayPrewarmsOnlyItsOwnBlobsAfterARestartOrANewLeader(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := startCluster(t, directory, append(smallClusterFlags, "--gateways=2")...)
	const blobSize, blobCount = 1 << 20, 12
	arguments, ownedCount := []string{"prewarm", "--dir", directory}, 0
	for seed := range blobCount {
		content := testBlob{seed: seed, size: blobSize}
		c.getGateway(0).putBlob(t, content)
		if arguments = append(arguments, content.getID()); c.findOwnerIndex(t, content, 0) == 1 {
			ownedCount++
		}
	}
	require.Less(t, ownedCount, blobCount)
	requireOwnBlobsCached := func() {
		requireSuccess(t, "", arguments...)
		metrics := newGatewayClient(c.Gateways[1].MetricsURL, "").sendRequest(t, http.MethodGet, "", nil).body
		cacheBytes, err := strconv.ParseFloat(string(regexp.MustCompile(`\ngimbal_gateway_cache_bytes (\S+)`).FindSubmatch(metrics)[1]), 64)
		require.NoError(t, err)
		require.Equal(t, ownedCount, int(cacheBytes)/blobSize)
	}
	requireOwnBlobsCached()

	// The gateway starts without routing state, and then finds a leader that has not heard from the other gateway.
	killProcess(t, c.Controllers[0])
	killProcess(t, c.Gateways[1])
	require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGSTOP))
	startProcess(t, c.Gateways[1].Command...)
	waitForStatusCode(t, c.getGateway(1), http.MethodGet, "/healthz", http.StatusOK)
	time.Sleep(2 * time.Second)
	startProcess(t, c.Controllers[0].Command...)
	getStatus(t, directory)
	time.Sleep(3 * time.Second)
	require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGCONT))
	requireOwnBlobsCached()
}
