// Command signed-reads compares cached reads through signed URLs with public ones, on the first edge of a running
// "gimbal up". It prints the edge's CPU time per read and the latency of each case, in alternating rounds.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/vanterra/gimbal/client"
)

const readerCount, flooderCount = 16, 256

var (
	directory  = flag.String("dir", "gimbal-data", "directory of the cluster")
	issuer     = flag.String("issuer", "shop", "name of an issuer")
	keyPath    = flag.String("key-file", "shop.key", "its private key")
	blobSize   = flag.Int("size", 200_000, "bytes per blob")
	readCount  = flag.Int("reads", 30_000, "reads per case and round")
	roundCount = flag.Int("rounds", 3, "number of rounds")
	tokenCount = flag.Int("tokens", 10_000, "known tokens that are used in turn; 16 gives each connection one")
	isShort    = flag.Bool("short", false, "skip the new tokens and the flood")
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// readURL returns the status and the length of the body.
func readURL(httpClient *http.Client, url string) (status int, size int64) {
	response, err := httpClient.Get(url)
	if err != nil {
		log.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, requireValue(io.Copy(io.Discard, response.Body))
}

// startFlood reads urls on connections of its own, until stop returns the number of requests.
func startFlood(urls []string) (stop func() int64) {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: flooderCount}}
	ctx, cancel := context.WithCancel(context.Background())
	var flooders sync.WaitGroup
	var requestCount atomic.Int64
	for range flooderCount {
		flooders.Go(func() {
			for ctx.Err() == nil {
				if status, _ := readURL(httpClient, urls[int(requestCount.Add(1))%len(urls)]); status == http.StatusOK {
					log.Fatal("an invalid token was accepted")
				}
			}
		})
	}
	time.Sleep(2 * time.Second) // The throttle allows a burst.
	requestCount.Store(0)
	return func() int64 {
		defer flooders.Wait()
		cancel()
		return requestCount.Load()
	}
}

// measureReads makes readCount reads of urls, in order.
func measureReads(httpClient *http.Client, edge procfs.Proc, urls []string) string {
	latencies := make([]time.Duration, *readCount)
	var readers sync.WaitGroup
	startTime, startSeconds := time.Now(), requireValue(edge.Stat()).CPUTime()
	for first := range readerCount {
		readers.Go(func() {
			for index := first; index < len(latencies); index += readerCount {
				readTime := time.Now()
				if status, size := readURL(httpClient, urls[index%len(urls)]); status != http.StatusOK || size != int64(*blobSize) {
					log.Fatalf("a read has the status %d and %d bytes", status, size)
				}
				latencies[index] = time.Since(readTime)
			}
		})
	}
	readers.Wait()
	slices.Sort(latencies)
	return fmt.Sprintf("%6.1f µs of CPU per read  %6.0f reads/s  p50 %.2f ms  p99 %.2f ms  max %.0f ms",
		(requireValue(edge.Stat()).CPUTime()-startSeconds)*1e6/float64(*readCount), float64(*readCount)/time.Since(startTime).Seconds(),
		latencies[*readCount/2].Seconds()*1e3, latencies[*readCount*99/100].Seconds()*1e3, latencies[*readCount-1].Seconds()*1e3)
}

func main() {
	flag.Parse()
	var cluster struct {
		Token string
		Edges []struct {
			URL string
			PID int
		}
	}
	if err := json.Unmarshal(requireValue(os.ReadFile(filepath.Join(*directory, "cluster.json"))), &cluster); err != nil || len(cluster.Edges) == 0 {
		log.Fatalf("expected a cluster with an edge in %s: %v", *directory, err)
	}
	gimbal := requireValue(client.New(client.Config{URL: cluster.Edges[0].URL, Token: cluster.Token}))
	newContent := func() []byte { return requireValue(io.ReadAll(io.LimitReader(rand.Reader, int64(*blobSize)))) }
	putBlob := func(visibility client.Visibility) *client.Certificate {
		return requireValue(gimbal.PutBytes(context.Background(), newContent(), client.WithVisibility(visibility), client.WithTTL(time.Hour)))
	}
	public, private := putBlob(client.Public), putBlob(client.Private)
	key, expiry := requireValue(client.ParsePrivateKey(requireValue(os.ReadFile(*keyPath)))), time.Now().Add(time.Hour+mathrand.N(1e6*time.Hour))
	signURLs := func(count int, id client.ID, getURL func(client.ID, string) string) (urls []string) {
		for range count {
			expiry = expiry.Add(time.Second) // It makes each token unique.
			claims := client.Claims{Issuer: *issuer, Owner: private.Owner, Scope: client.ScopeRead, BlobID: &id, ExpiresAt: expiry}
			urls = append(urls, getURL(id, requireValue(client.SignToken(claims, key))))
		}
		return urls
	}
	publicURLs, knownURLs := []string{cluster.Edges[0].URL + "/v1/blobs/" + public.ID.String()}, signURLs(min(*tokenCount, *readCount), private.ID, gimbal.GetSignedURL)
	signSiteURLs := func(content []byte) []string {
		directory := requireValue(os.MkdirTemp("", "site"))
		defer os.RemoveAll(directory)
		if err := os.WriteFile(filepath.Join(directory, "game.wasm"), content, 0o600); err != nil {
			log.Fatal(err)
		}
		stored := requireValue(gimbal.PutSite(context.Background(), directory, client.WithVisibility(client.Private), client.WithTTL(50*time.Minute)))
		return signURLs(len(knownURLs), stored.ID, func(id client.ID, token string) string { return gimbal.GetSiteURL(id, token, "") + "game.wasm" })
	}
	// The shared file has a reference that outlives the site's.
	siteURLs, sharedURLs := signSiteURLs(newContent()), signSiteURLs(requireValue(gimbal.Get(context.Background(), private.ID)))
	var invalidURLs []string
	for index, url := range knownURLs[1:] { // Each token gets the signature of its predecessor.
		invalidURLs = append(invalidURLs, url[:strings.LastIndexByte(url, '.')]+knownURLs[index][strings.LastIndexByte(knownURLs[index], '.'):])
	}
	httpClient, edge := &http.Client{Transport: client.NewTransport()}, requireValue(procfs.NewProc(cluster.Edges[0].PID))
	measureReads(httpClient, edge, publicURLs)
	for range *roundCount {
		measureReads(httpClient, edge, slices.Concat(knownURLs, siteURLs, sharedURLs))
		fmt.Println("public             ", measureReads(httpClient, edge, publicURLs))
		fmt.Println("known token        ", measureReads(httpClient, edge, knownURLs))
		fmt.Println("site               ", measureReads(httpClient, edge, siteURLs))
		fmt.Println("site, shared file  ", measureReads(httpClient, edge, sharedURLs))
		if *isShort {
			continue
		}
		newURLs := signURLs(2**readCount, private.ID, gimbal.GetSignedURL)
		fmt.Println("new token          ", measureReads(httpClient, edge, newURLs[:*readCount]))
		stopFlood := startFlood(invalidURLs)
		fmt.Println("known token, flood ", measureReads(httpClient, edge, knownURLs))
		fmt.Println("new token, flood   ", measureReads(httpClient, edge, newURLs[*readCount:]), " invalid requests:", stopFlood())
	}
}
