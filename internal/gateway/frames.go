package gateway

import (
	"net/http"
	"strconv"

	"github.com/vanterra/gimbal/internal/blob/frame"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

// isFrameRequest reports whether r asks for the encoding of package frame. Its range is in the path, so that no proxy
// applies it to the encoded body. nginx would drop a checksum in a trailer.
func isFrameRequest(r *http.Request) bool { return r.PathValue("range") != "" }

// parseFrameRange is evaluatePreconditions for a request for frames.
func parseFrameRange(r *http.Request) (status int, specs []fetch.Range) {
	if specs, _ = parseRange("bytes=" + r.PathValue("range")); len(specs) != 1 {
		return http.StatusRequestedRangeNotSatisfiable, nil
	}
	return 0, specs
}

func writeFrameHeaders(w *responseWriter, selected frame.Range) {
	header := w.Header()
	header.Del("Accept-Ranges")
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(selected.GetEncodedSize(), 10))
	header.Set(frame.BlobSizeHeader, strconv.FormatInt(selected.BlobSize, 10))
	w.WriteHeader(http.StatusOK)
}

// frameWriter is a bodyWriter that encodes its stripes as frames.
type frameWriter struct {
	bodyWriter
	encoder *frame.Encoder
}

func (w frameWriter) WriteStripe(stripe *cache.Entry, data []byte) error {
	return w.encoder.EncodeContent(data, func(content []byte) error { return w.bodyWriter.WriteStripe(stripe, content) })
}
