package e2e_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
)

// What nginx fetches and discards before the position of a seek is the load that delays other reads.
func TestEdgeFetchesLittleBeforeThePositionOfASeek(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 511)
	const offset = 15 << 20
	e := startEdge(t, serveCacheable(make([]byte, 17<<20)))
	e.sendGet(t, anyBlobPath, "Range", fmt.Sprintf("bytes=%d-", offset)).requireStatus(t, http.StatusPartialContent)
	summaries, _ := e.takeRequests()
	var fetchedOffset int
	_, err := fmt.Sscanf(summaries[0], "GET bytes=%d-", &fetchedOffset)
	require.NoError(t, err)
	require.LessOrEqual(t, offset-fetchedOffset, 2<<20, "bytes fetched before the requested range")
}
