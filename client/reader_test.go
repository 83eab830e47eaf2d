package client_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func readRange(t *testing.T, c *client.Client, id client.ID, offset, length int64) ([]byte, error) {
	reader, err := c.OpenRange(t.Context(), id, offset, length)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(reader)
	require.NoError(t, reader.Close())
	_, closedErr := reader.Read(make([]byte, 1))
	require.ErrorIs(t, closedErr, fs.ErrClosed)
	return content, err
}

func TestRangeReaderReturnsExactlyItsRange(t *testing.T) {
	g, content := startFakeGateway(t), newContent(5000)
	c, id := g.newClient(t), g.addBlob(content)
	for _, faults := range [][]http.HandlerFunc{nil, {g.interruptAfter(1, false)}, {serveBytes(content)}} {
		for _, test := range []struct{ offset, length, end int64 }{
			{0, 2, 2}, {100, 1000, 1100}, {4990, 100, 5000}, {7, client.ToEnd, 5000}, {1, 1 << 62, 5000},
		} {
			g.addFaults(faults...)
			actual, err := readRange(t, c, id, test.offset, test.length)
			require.NoError(t, err, "%+v", test)
			require.Equal(t, content[test.offset:test.end], actual)
		}
	}
	g.takeRequestLines()
	g.addFaults(g.interruptAfter(10, false))
	_, err := readRange(t, c, id, 100, 1000)
	require.NoError(t, err)
	require.Equal(t, []string{"bytes=100-1099", "bytes=110-1099"}, g.takeHeaders("Range"))
	_, err = readRange(t, c, id, 5000, 1)
	require.ErrorIs(t, err, client.ErrRangeNotSatisfiable)
}

func TestRangeReaderRejectsAResponseForOtherBytes(t *testing.T) {
	g := startFakeGateway(t)
	c, id := g.newClient(t), g.addBlob(newContent(5000))
	serveRange := func(contentRange string, tag client.ID) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Range", contentRange)
			w.Header().Set("Etag", fmt.Sprintf("%q", tag))
			w.WriteHeader(http.StatusPartialContent)
			_, _ = w.Write(make([]byte, 10))
		}
	}
	for expectedMessage, faults := range map[string][]http.HandlerFunc{
		"is for blob 0000":   {serveRange("bytes 100-109/5000", client.ID{})},
		"starts at byte 101": {serveRange("bytes 101-110/5000", id)},
		"size 120":           {g.interruptAfter(10, false), serveRange("bytes 110-119/120", id)},
	} {
		g.addFaults(faults...)
		_, err := readRange(t, c, id, 100, 1000)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestRangeReaderWithChecksumsAcceptsSizeZeroOnlyForTheEmptyBlob(t *testing.T) {
	g := startFakeGateway(t)
	c := g.newClient(t, disableRetries)
	serveSizeZero := func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("X-Blob-Size", "0000") }
	g.addFaults(serveSizeZero, serveSizeZero)
	_, err := c.OpenRange(t.Context(), g.addBlob(newContent(1000)), 0, 600, client.WithChecksums())
	require.ErrorContains(t, err, "X-Blob-Size is 0")
	content, err := c.Get(t.Context(), g.addBlob(nil), client.WithChecksums())
	require.NoError(t, err)
	require.Empty(t, content)
}
