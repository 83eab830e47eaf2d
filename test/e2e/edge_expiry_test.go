package e2e_test

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEdgeAndBrowsersStopServingAtExpiry(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	checkExpiryAtCache(t, c, newGatewayClient(c.Edges[0].URL, ""), "X-Cache")
}

// checkExpiryAtCache reads through e, which reports a hit in cacheHeader, until the blobs have expired.
func checkExpiryAtCache(t *testing.T, c *localCluster, e gatewayClient, cacheHeader string) {
	// The expiries fall on different fractions of a second, since nginx counts whole ones.
	expiryTimes := map[string]time.Time{}
	for index := range 12 {
		query := fmt.Sprintf("?ttl=%dms", 6000+index*170)
		body := testBlob{seed: index, size: 1500}.newReader()
		reply := c.getGateway(0).sendRequest(t, http.MethodPut, "/v1/blobs"+query, body).parseWriteReply(t, http.StatusCreated)
		expiryTimes["/v1/blobs/"+reply.BlobID] = *reply.ExpiresAt
	}
	hitCount := 0
	for ; len(expiryTimes) > 0; time.Sleep(20 * time.Millisecond) {
		for path, expiryTime := range expiryTimes {
			startTime := time.Now()
			response := e.sendRequest(t, http.MethodGet, path, nil)
			switch response.status {
			case http.StatusNotFound:
				require.False(t, time.Now().Before(expiryTime), "404 before the expiry")
				require.Equal(t, "no-store", response.header.Get("Cache-Control"))
				delete(expiryTimes, path)
			case http.StatusOK:
				require.Less(t, startTime.Sub(expiryTime), 50*time.Millisecond, "200 after the expiry") // nginx caches its clock.
				date, err := http.ParseTime(response.header.Get("Date"))
				require.NoError(t, err)
				require.False(t, date.Add(getFreshnessLifetime(t, response.header)).After(expiryTime), "%v", response.header)
				if response.header.Get(cacheHeader) == "HIT" {
					hitCount++
				}
			default:
				response.requireStatus(t, http.StatusServiceUnavailable)
			}
		}
	}
	require.Positive(t, hitCount)
}

// getFreshnessLifetime is how long a browser keeps a response that it has just received (RFC 9111 section 4.2).
func getFreshnessLifetime(t *testing.T, header http.Header) time.Duration {
	if match := regexp.MustCompile(`max-age=(\d+)`).FindStringSubmatch(header.Get("Cache-Control")); match != nil {
		lifetime, err := time.ParseDuration(match[1] + "s")
		require.NoError(t, err)
		return lifetime
	}
	expires, err := http.ParseTime(header.Get("Expires"))
	require.NoError(t, err)
	date, err := http.ParseTime(header.Get("Date"))
	require.NoError(t, err)
	return expires.Sub(date)
}
