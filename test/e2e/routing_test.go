package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/base/route"
)

// findOwnerIndex returns the gateway that an edge asks for a chunk of content.
func (c *localCluster) findOwnerIndex(t *testing.T, content testBlob, chunkIndex int) int {
	id, err := client.ParseID(content.getID())
	require.NoError(t, err)
	var seeds []route.Seed
	for _, gateway := range c.Gateways {
		seeds = append(seeds, route.NewSeed(gateway.ID))
	}
	return route.NewKey(id, chunkIndex).RankSeeds(seeds)[0]
}

// listCachingGateways returns the gateways that have cached the stripe at the start of byteRange. Afterwards all have.
func (c *localCluster) listCachingGateways(t *testing.T, content testBlob, byteRange string) (indexes []int) {
	for index := range c.Gateways {
		response := c.getGateway(index).sendRequest(t, http.MethodGet, "/v1/blobs/"+content.getID(), nil, "Range", byteRange, "X-Routed", "1")
		if response.header.Get("X-Cache") == "HIT" {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestRoutedClientsReadFromTheOwnersAndSurviveThem(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := startCluster(t, directory, append(smallClusterFlags, "--gateways=3")...)
	large, empty := testBlob{size: route.ChunkSize + 300_000}, testBlob{}
	c.getGateway(0).putBlob(t, large)
	c.getGateway(0).putBlob(t, empty)
	require.True(t, string(large.getContent()) == requireSuccess(t, "", "get", "--dir", directory, "--route", large.getID()))
	// A busy machine can cause a hedge, so another gateway may have the chunk too.
	require.Contains(t, c.listCachingGateways(t, large, "bytes=0-0"), c.findOwnerIndex(t, large, 0))

	routed, err := client.New(client.Config{URL: c.Gateways[0].URL, FallbackURLs: []string{c.Gateways[1].URL, c.Gateways[2].URL}, Route: true})
	require.NoError(t, err)
	defer routed.Close()
	id, _ := client.ParseID(large.getID())
	checkReads := func() {
		for _, options := range [][]client.Option{nil, {client.WithChecksums()}} {
			for _, content := range []testBlob{large, empty} {
				id, _ := client.ParseID(content.getID())
				_, err := routed.Get(t.Context(), id, options...)
				require.NoError(t, err)
			}
			reader, err := routed.OpenRange(t.Context(), id, route.ChunkSize-10, 20, options...)
			require.NoError(t, err)
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.NoError(t, reader.Close())
			require.True(t, bytes.Equal(large.getContent()[route.ChunkSize-10:][:20], actual))
		}
	}
	checkReads()
	owner := c.Gateways[c.findOwnerIndex(t, large, 0)]
	require.Eventually(t, func() bool {
		url, _ := routed.GetURL(t.Context(), id)
		return url == owner.URL+"/v1/blobs/"+large.getID()
	}, time.Minute, 10*time.Millisecond)

	require.NoError(t, syscall.Kill(owner.PID, syscall.SIGSTOP))
	startTime := time.Now()
	checkReads()
	require.Less(t, time.Since(startTime), client.DefaultStallTimeout)
	killProcess(t, owner)
	checkReads()
}

// runWithLoadBalancers calls run for each recipe in deploy, with two gateways and the URL of their load balancer.
func runWithLoadBalancers(t *testing.T, run func(t *testing.T, c *localCluster, url string)) {
	t.Parallel()
	for program, fileName := range map[string]string{"haproxy": "haproxy.cfg", "nginx": "nginx.conf"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			programPath, err := exec.LookPath(program)
			if err != nil {
				t.Skip(program + " is not on PATH")
			}
			c := startEdgeCluster(t, "--gateways=2")
			recipe, err := os.ReadFile(filepath.Join("../../deploy", fileName))
			require.NoError(t, err)
			address, directory := porttest.ReserveAddress(t, "127.0.0.1"), t.TempDir()
			configuration := strings.NewReplacer("bind :80", "bind "+address, "listen 80", "listen "+address,
				"127.0.0.1:8080", strings.TrimPrefix(c.Gateways[0].URL, "http://"),
				"127.0.0.1:8081", strings.TrimPrefix(c.Gateways[1].URL, "http://")).Replace(string(recipe))
			if path := filepath.Join(directory, fileName); program == "nginx" {
				startNginx(t, directory, configuration)
			} else {
				require.NoError(t, os.WriteFile(path, []byte(configuration), 0o600))
				startProcess(t, programPath, "-db", "-n", "200", "-f", path)
			}
			waitForStatusCode(t, newGatewayClient("http://"+address, ""), http.MethodGet, "/readyz", http.StatusOK)
			run(t, c, "http://"+address)
		})
	}
}

func TestLoadBalancerRecipesSendEachBlobToOneGateway(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, c *localCluster, url string) {
		writer, reader := newGatewayClient(url, c.Token), newGatewayClient(url, "")
		checkWrites(t, writer, reader)

		var blobs []testBlob
		usedIndexes := map[int]bool{}
		for seed := range 24 {
			content := testBlob{seed: 100 + seed, size: 1000}
			writer.putBlob(t, content)
			for _, suffix := range []string{"", "/a.png", "/b.png?download=c", "/frames/0-"} {
				reader.sendRequest(t, http.MethodGet, "/v1/blobs/"+content.getID()+suffix, nil).requireStatus(t, http.StatusOK)
			}
			indexes := c.listCachingGateways(t, content, "bytes=0-0")
			require.Len(t, indexes, 1)
			blobs, usedIndexes[indexes[0]] = append(blobs, content), true
		}
		require.Len(t, usedIndexes, 2)
		killProcess(t, c.Gateways[0])
		reader.checkBlobs(t, blobs)
	})
}

func TestLoadBalancerRecipesPassOnTheCloseOfAnAbandonedWrite(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, c *localCluster, url string) {
		saved := c.getGateway(0).putBlobs(t, 1)[0]
		signalGateways := func(signal syscall.Signal) {
			for _, gateway := range c.Gateways {
				require.NoError(t, syscall.Kill(gateway.PID, signal))
			}
		}
		connection := dialURL(t, url)
		signalGateways(syscall.SIGSTOP)
		_, err := fmt.Fprintf(connection, "DELETE /v1/blobs/%s HTTP/1.1\r\nHost: gimbal\r\nAuthorization: Bearer %s\r\n\r\n", saved.getID(), c.Token)
		time.Sleep(200 * time.Millisecond)
		closeError := connection.Close()
		time.Sleep(500 * time.Millisecond)
		signalGateways(syscall.SIGCONT)
		require.NoError(t, errors.Join(err, closeError))
		time.Sleep(2 * time.Second)
		c.getGateway(0).sendRequest(t, http.MethodGet, "/v1/blobs/"+saved.getID()+"/certificate", nil).requireStatus(t, http.StatusOK)
	})
}

func TestLoadBalancerRecipesReadAroundAPausedGateway(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, c *localCluster, url string) {
		blobs, reader := c.getGateway(0).putBlobs(t, 20), newGatewayClient(url, "")
		require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGSTOP))
		defer killProcess(t, c.Gateways[0])
		reader.checkBlobs(t, blobs)
	})
}
