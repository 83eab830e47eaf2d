package gateway

import (
	"bytes"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

func TestReadSendsHeadersAndContentAtEverySizeBoundary(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		for _, size := range []int{0, 1, testStripeSize, testStripeSize + 1, fetch.MaxFetchSize, fetch.MaxFetchSize + 1, fetch.MaxBufferedSize, fetch.MaxBufferedSize + 1} {
			b := h.addBlob(size)
			require.Equal(t, "MISS", h.requireRead(b))
			response := h.sendRequest(http.MethodHead, "/v1/blobs/"+strings.ToUpper(b.id.String())+"/name.html", nil, "Range", "bytes=0-0")
			require.Equal(t, http.StatusOK, response.Code)
			require.Zero(t, response.Body.Len())
			for name, expected := range map[string]string{
				"Content-Length": strconv.Itoa(size), "Accept-Ranges": "bytes", "ETag": `"` + b.id.String() + `"`,
				"Cache-Control": "public, max-age=31536000, s-maxage=120, stale-while-revalidate=0, immutable", "X-Cache": "MISS",
				"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff", "X-Expires-At": "",
			} {
				require.Equal(t, expected, response.Header().Get(name), name)
			}
		}
	})
}

func TestRangeAndConditionalHeaders(t *testing.T) {
	const size = 1_000_000
	h := newHarness(t, Config{})
	b := h.addBlob(size)
	tag := `"` + b.id.String() + `"`
	for _, test := range []struct {
		headers     []string
		status      int
		first, last int
	}{
		{[]string{"Range", "bytes=0-1"}, 206, 0, 1},
		{[]string{"Range", "BYTES=300000-"}, 206, 300000, size - 1},
		{[]string{"Range", "bytes=0-"}, 206, 0, size - 1},
		{[]string{"Range", "bytes=-5"}, 206, size - 5, size - 1},
		{[]string{"Range", "bytes=-2000000"}, 206, 0, size - 1},
		{[]string{"Range", "bytes=5-99999999999999999999999"}, 206, 5, size - 1},
		{[]string{"Range", "bytes=2000000-, ,7-8"}, 206, 7, 8},
		{[]string{"Range", "bytes=0-,0-"}, 200, 0, size - 1},
		{[]string{"Range", "bytes=" + strings.Repeat("1-1,", maxRangeCount+1)}, 200, 0, size - 1},
		{[]string{"Range", "items=0-1"}, 200, 0, size - 1},
		{[]string{"Range", "bytes=1000000-"}, 416, 0, 0},
		{[]string{"Range", "bytes=9000000-9000001"}, 416, 0, 0},
		{[]string{"Range", "bytes=99999999999999999999999-"}, 416, 0, 0},
		{[]string{"Range", "bytes=-0"}, 416, 0, 0},
		{[]string{"Range", "bytes=5-4"}, 416, 0, 0},
		{[]string{"Range", "bytes=+1-2"}, 416, 0, 0},
		{[]string{"Range", "bytes=1-2", "If-Range", tag}, 206, 1, 2},
		{[]string{"Range", "bytes=1-2", "If-Range", "W/" + tag}, 200, 0, size - 1},
		{[]string{"Range", "bytes=1-2", "If-Range", "Mon, 02 Jan 2006 15:04:05 GMT"}, 200, 0, size - 1},
		{[]string{"If-None-Match", `"other", W/` + tag}, 304, 0, 0},
		{[]string{"If-None-Match", "*", "Range", "bytes=2000000-"}, 304, 0, 0},
		{[]string{"If-None-Match", `"other"`}, 200, 0, size - 1},
		{[]string{"If-Match", tag}, 200, 0, size - 1},
		{[]string{"If-Match", "W/" + tag}, 412, 0, 0},
	} {
		t.Run(fmt.Sprintf("%.60s", strings.Join(test.headers, " ")), func(t *testing.T) {
			response := h.sendGet(b.path, test.headers...)
			require.Equal(t, test.status, response.Code)
			switch contentRange := response.Header().Get("Content-Range"); test.status {
			case http.StatusRequestedRangeNotSatisfiable:
				requireError(t, response, test.status, "range_not_satisfiable")
				require.Equal(t, "bytes */1000000", contentRange)
			case http.StatusPreconditionFailed:
				requireError(t, response, test.status, "precondition_failed")
			case http.StatusNotModified:
				require.Zero(t, response.Body.Len())
				require.Equal(t, tag, response.Header().Get("ETag"))
			case http.StatusPartialContent:
				require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", test.first, test.last, size), contentRange)
				fallthrough
			default:
				require.True(t, bytes.Equal(b.content[test.first:test.last+1], response.Body.Bytes()))
			}
			requireError(t, h.sendGet("/v1/blobs/"+blob.ID{}.String(), test.headers...), http.StatusNotFound, "not_found")
		})
	}
	// A proxy that slices sends a range for every blob.
	require.Equal(t, http.StatusOK, h.sendGet(h.addBlob(0).path, "Range", "bytes=0-1048575").Code)
}

func TestRandomRangesMatchTheContentWithAPartlyFilledCache(t *testing.T) {
	h := newHarness(t, Config{CacheBytes: 6 << 20})
	b := h.addBlob(20<<20 + 17)
	rapid.Check(t, func(t *rapid.T) {
		var ranges []fetch.Range
		var specs []string
		for range rapid.IntRange(1, 3).Draw(t, "count") {
			first := rapid.Int64Range(0, 80).Draw(t, "stripe")*testStripeSize + rapid.Int64Range(0, 2).Draw(t, "offset")
			length := min(rapid.Int64Range(1, 6<<20).Draw(t, "length"), int64(len(b.content))-first)
			ranges, specs = append(ranges, fetch.Range{Offset: first, Length: length}), append(specs, fmt.Sprintf("%d-%d", first, first+length-1))
		}
		response := h.sendGet(b.path, "Range", "bytes="+strings.Join(specs, ", "))
		require.Equal(t, http.StatusPartialContent, response.Code)
		require.Equal(t, strconv.Itoa(response.Body.Len()), response.Header().Get("Content-Length"))
		if len(ranges) == 1 {
			require.True(t, bytes.Equal(b.content[ranges[0].Offset:][:ranges[0].Length], response.Body.Bytes()))
			return
		}
		mediaType, parameters, err := mime.ParseMediaType(response.Header().Get("Content-Type"))
		require.NoError(t, err)
		require.Equal(t, "multipart/byteranges", mediaType)
		parts := multipart.NewReader(response.Body, parameters["boundary"])
		for index, expected := range ranges {
			part, err := parts.NextPart()
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("bytes %s/%d", specs[index], len(b.content)), part.Header.Get("Content-Range"))
			data, err := io.ReadAll(part)
			require.NoError(t, err)
			require.True(t, bytes.Equal(b.content[expected.Offset:][:expected.Length], data))
		}
		_, err = parts.NextPart()
		require.Equal(t, io.EOF, err)
	})
}

func TestSmallReadsTakeOneCallAndOnlyTheirStripes(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.requireRead(h.addBlob(1 << 20))
		require.Equal(t, http.StatusPartialContent, h.sendGet(h.addBlob(40<<20).path, "Range", "bytes=0-1").Code)
		require.Equal(t, 2, h.getCallCount())
		require.Equal(t, 1<<20+testStripeSize, h.getFetchedBytes())
	})
}

func TestFreshnessIsBoundedByExpiry(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 1 << 20}, func(t *testing.T, h *harness) {
		path := h.sendAuthorized(http.MethodPut, "/v1/blobs?ttl=10s", []byte("text")).Header().Get("Location")
		time.Sleep(2500 * time.Millisecond)
		header := h.sendGet(path).Header()
		require.Equal(t, "public, max-age=7, s-maxage=7, stale-while-revalidate=0, immutable", header.Get("Cache-Control"))
		require.Equal(t, "2000-01-01T00:00:10Z", header.Get("X-Expires-At"))
		require.Equal(t, "Sat, 01 Jan 2000 00:00:09 GMT", header.Get("Expires"))
		require.Equal(t, "@946684809", header.Get("X-Accel-Expires"))
		require.Equal(t, "HIT", h.sendGet(path).Header().Get("X-Cache"))
		time.Sleep(7500 * time.Millisecond)
		requireError(t, h.sendGet(path), http.StatusNotFound, "not_found")
	})
}

func TestAbsoluteLifetimesCountFromTheEarliestTime(t *testing.T) {
	for expectedExpires, getLatestTime := range map[string]func() time.Time{
		"Sun, 30 Jan 2000 00:00:00 GMT": func() time.Time { return time.Now().Add(24 * time.Hour) },
		"Sat, 01 Jan 2000 00:00:00 GMT": func() time.Time { return time.UnixMilli(blob.NoExpiry - 1) },
	} {
		runInBubble(t, Config{Now: getLatestTime, GetEarliestTime: time.Now}, func(t *testing.T, h *harness) {
			path := h.sendAuthorized(http.MethodPut, "/v1/blobs?ttl=30d", []byte("text")).Header().Get("Location")
			header := h.sendGet(path).Header()
			require.Equal(t, "@946684920", header.Get("X-Accel-Expires"))
			require.Equal(t, expectedExpires, header.Get("Expires"))
		})
	}
}

func FuzzParseRange(f *testing.F) {
	for _, header := range []string{"bytes=0-1", "bytes=-5, 7-", "bytes=9223372036854775807-", "bytes=-", "x"} {
		f.Add(header, uint32(10))
	}
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		specs, _ := parseRange(header)
		require.LessOrEqual(t, len(specs), maxRangeCount)
		ranges, _ := resolveRanges(specs, int64(size))
		var totalLength int64
		for _, r := range ranges {
			totalLength += r.Length
			require.LessOrEqual(t, totalLength, int64(size))
			require.True(t, r.Offset >= 0 && r.Offset+r.Length <= int64(size) && (r.Length > 0 || size == 0), "%+v", r)
		}
		if expected := predictRange(specs); expected.Length > 0 && len(ranges) > 0 && size > 0 {
			require.Equal(t, expected.Offset, ranges[0].Offset)
			require.GreaterOrEqual(t, expected.Length, ranges[0].Length)
		}
	})
}

func FuzzMatchEntityTag(f *testing.F) {
	f.Add(`W/"a,b", "id"`)
	f.Fuzz(func(t *testing.T, value string) {
		const tag = `"id"`
		isStrongMatch, isWeakMatch := matchEntityTag([]string{value}, tag, false), matchEntityTag([]string{value}, tag, true)
		require.True(t, isWeakMatch || !isStrongMatch)
		require.True(t, !isWeakMatch || value == "*" || strings.Contains(value, tag))
		require.True(t, matchEntityTag([]string{value + ", " + tag}, tag, false))
	})
}
