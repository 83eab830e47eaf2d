package gateway

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	maxAge = 365 * 24 * time.Hour
	// maxSharedAge is how long an edge cache may serve a blob without asking again, and so the
	// delay that it adds to a deletion or a block.
	maxSharedAge = 2 * time.Minute
)

// handleRead serves GET and HEAD of a blob.
func (g *Gateway) handleRead(w *responseWriter, r *http.Request) error {
	id, err := g.parseUnblockedID(r)
	if err != nil {
		return err
	}
	c := g.config.GetCommittee()
	if c == nil {
		return errNoCommittee
	}
	entityTag := `"` + id.String() + `"`
	conditions := evaluateConditions(r, entityTag)
	hasBody := r.Method == http.MethodGet && conditions.status == 0

	reader := g.newBlobReader(r.Context(), w, id, c.Params, w.startTime)
	defer reader.close()
	record, err := reader.openBlob(conditions.specs, hasBody)
	ranges, isPartial := resolveRanges(conditions.specs, record.Size)
	switch {
	case err != nil:
		return err
	case conditions.status == http.StatusPreconditionFailed:
		return errPrecondition
	case conditions.status == http.StatusRequestedRangeNotSatisfiable || len(ranges) == 0:
		w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", record.Size))
		return errUnsatisfiable
	}

	setCacheHeaders(w.Header(), record, entityTag, g.config.Now())
	outcome, counter := "HIT", g.metrics.cacheHits
	if reader.isMiss {
		outcome, counter = "MISS", g.metrics.cacheMisses
	}
	w.Header()["X-Cache"] = []string{outcome}
	counter.Inc()
	if conditions.status == http.StatusNotModified {
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	delimiters := writeContentHeaders(w, record, ranges, isPartial)
	if !hasBody {
		return nil
	}
	// Each write would otherwise end with a short segment. A stream is left alone, because it waits between writes.
	if connection, isPlain := r.Context().Value(connectionKey{}).(*net.TCPConn); isPlain && !reader.isStreamed {
		setCork(connection, true)
		defer setCork(connection, false)
	}
	return writeBody(w, reader, ranges, delimiters)
}

func setCacheHeaders(header http.Header, record blob.Record, entityTag string, now time.Time) {
	seconds := int64(maxAge.Seconds())
	if expiryTime := record.GetExpiryTime(); expiryTime != nil {
		seconds = min(seconds, max(record.ExpiresAt-now.UnixMilli(), 0)/1000)
		header["X-Expires-At"] = []string{expiryTime.Format(time.RFC3339Nano)}
	}
	header["Etag"] = []string{entityTag}
	header["Accept-Ranges"] = []string{"bytes"}
	header["Cache-Control"] = []string{"public, max-age=" + strconv.FormatInt(seconds, 10) +
		", s-maxage=" + strconv.FormatInt(min(seconds, int64(maxSharedAge.Seconds())), 10) + ", immutable"}
}

// writeContentHeaders sends the status line. For a multipart response it returns the text before
// each range and after the last.
func writeContentHeaders(w *responseWriter, record blob.Record, ranges []byteRange, isPartial bool) (delimiters []string) {
	header, status, contentType := w.Header(), http.StatusPartialContent, getMediaType(record.MediaType)
	contentLength := sumLengths(ranges)
	switch {
	case !isPartial:
		status = http.StatusOK
	case len(ranges) == 1:
		header["Content-Range"] = []string{ranges[0].formatContentRange(record.Size)}
	default:
		boundary, lineBreak := rand.Text(), ""
		for _, part := range ranges {
			delimiters = append(delimiters, fmt.Sprintf("%s--%s\r\nContent-Type: %s\r\nContent-Range: %s\r\n\r\n",
				lineBreak, boundary, contentType, part.formatContentRange(record.Size)))
			lineBreak = "\r\n"
		}
		delimiters = append(delimiters, "\r\n--"+boundary+"--\r\n")
		for _, delimiter := range delimiters {
			contentLength += int64(len(delimiter))
		}
		contentType = "multipart/byteranges; boundary=" + boundary
	}
	header["Content-Type"] = []string{contentType}
	header["Content-Length"] = []string{strconv.FormatInt(contentLength, 10)}
	w.WriteHeader(status)
	return delimiters
}

func writeBody(w io.Writer, reader *blobReader, ranges []byteRange, delimiters []string) error {
	if len(delimiters) == 0 {
		return reader.writeRange(ranges[0])
	}
	for index, part := range ranges {
		if _, err := io.WriteString(w, delimiters[index]); err != nil {
			return err
		}
		if err := reader.writeRange(part); err != nil {
			return err
		}
	}
	_, err := io.WriteString(w, delimiters[len(ranges)])
	return err
}

func sumLengths(ranges []byteRange) (total int64) {
	for _, r := range ranges {
		total += r.length
	}
	return total
}
