package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// What nginx fetches and discards before the position of a seek delays the status line and other reads.
func TestEdgeFetchesNothingBeforeThePositionOfASeek(t *testing.T) {
	t.Parallel()
	const offset = 15 << 20
	content := testBlob{size: 28 << 20}.getContent()
	e := startEdge(t, serveCacheable(content))
	for _, byteRange := range []string{
		fmt.Sprintf("bytes=%d-", offset), fmt.Sprintf("bytes=%d-%d", offset, len(content)-1), fmt.Sprintf("bytes=-%d", len(content)-offset),
	} {
		for _, headers := range [][]string{{"Range", byteRange}, {"Range", byteRange, "If-Range", `"` + computeID(nil) + `"`}} {
			response := e.sendGet(t, anyBlobPath, headers...).requireStatus(t, http.StatusPartialContent)
			require.True(t, bytes.Equal(content[offset:], response.body), "%q", headers)
			require.Equal(t, []string{"public, max-age=31536000, s-maxage=120"}, response.header.Values("Cache-Control"))
			e.requireRequests(t, "GET "+byteRange)
		}
	}
}

func TestEdgeUsesAndFillsItsCacheForASeekIntoACachedSlice(t *testing.T) {
	t.Parallel()
	const offset = 15 << 20
	content := testBlob{size: 17 << 20}.getContent()
	e := startEdge(t, serveCacheable(content))
	waitUntil(t, func(c *assert.CollectT) {
		require.Equal(c, "HIT", e.sendGet(c, anyBlobPath, "Range", "bytes=32768-16777215").header.Get("X-Edge-Cache"))
	})
	e.takeRequests()
	response := e.sendGet(t, anyBlobPath, "Range", fmt.Sprintf("bytes=%d-", offset)).requireStatus(t, http.StatusPartialContent)
	require.True(t, bytes.Equal(content[offset:], response.body))
	e.requireRequests(t, "GET bytes=16777216-33554431")
	waitUntil(t, func(c *assert.CollectT) {
		require.Equal(c, "HIT", e.sendGet(c, anyBlobPath, "Range", "bytes=17000000-").header.Get("X-Edge-Cache"))
	})
}
