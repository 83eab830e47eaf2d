package gateway

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/frame"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/webheader"
)

const (
	maxAge          = 365 * 24 * time.Hour
	maxFileNameSize = 255
)

// handleRead serves GET and HEAD of a blob.
func (g *Gateway) handleRead(w *responseWriter, r *http.Request) error {
	if getForwardSession(r) != nil {
		return errMethodNotAllowed // The response would be held in memory.
	}
	id, err := parseBlobID(r)
	if err != nil {
		return err
	}
	presented := getCredentials(w, r)
	tokenError, err := g.authorizeRead(w, presented, id)
	if err != nil {
		return err
	}
	return g.serveBlob(w, r, id, presented, tokenError, nil)
}

// serveBlob answers a read that authorizeRead has allowed, and for which it has returned tokenError. viaSite is nil for a read by ID.
func (g *Gateway) serveBlob(w *responseWriter, r *http.Request, id blob.ID, presented credentials, tokenError error, viaSite *siteRead) error {
	if err := g.checkBlocklist(id); err != nil {
		return err
	}
	disposition, err := getDisposition(r)
	if err != nil {
		return err
	}
	c := g.config.GetCommittee()
	if c == nil {
		return errNoCommittee
	}
	entityTag := `"` + id.String() + `"`
	status, specs := evaluatePreconditions(r, entityTag)
	isEncoded := viaSite != nil && viaSite.file.ContentEncoding != ""
	if isEncoded && len(specs) > 1 {
		specs = nil // Content-Encoding would apply to the delimiters of the parts too.
	}
	hasBody := r.Method == http.MethodGet && status == 0
	request := newReadRequest(w, id, c.Params)
	request.GetRanges = func(size int64) (ranges []fetch.Range) {
		if hasBody {
			ranges, _ = resolveRanges(specs, size)
		}
		return ranges
	}
	if hasBody {
		request.Expected = predictRange(specs)
		request.PrefersStream = r.Header.Get("X-Stream") != ""
		request.IsRouted = r.Header.Get(route.RoutedHeader) != ""
	}
	var tickets *ticketSchedule
	if hasBody && g.config.Upstream != nil && w.caller.signed != nil {
		tickets = &ticketSchedule{gateway: g, ctx: r.Context(), sender: &w.caller, blobTicket: pendingTicket{id: id}}
		if request.Requester.Ticket = &tickets.blobTicket.value; viaSite != nil {
			tickets.manifestTicket = &viaSite.manifestTicket
		}
	}

	reader := g.fetcher.NewReader(r.Context(), request)
	defer reader.Close()
	w.trace = &reader.Trace
	result, err := reader.Open()
	if err != nil || reader.Trace.IsMiss && w.hasClientLeft() {
		reader.KeepForRetry()
	}
	if viaSite != nil {
		result.ExpiresAt = min(result.ExpiresAt, viaSite.manifestResult.ExpiresAt)
		result.IsPrivate = result.IsPrivate || viaSite.manifestResult.IsPrivate
	}
	record := result.Record
	ranges, isPartial := resolveRanges(specs, record.Size)
	switch {
	case tokenError != nil && errors.Is(err, liveness.ErrNotFound):
		return tokenError
	case err != nil:
		return err
	case status == http.StatusPreconditionFailed:
		return errPrecondition
	case status == http.StatusRequestedRangeNotSatisfiable || len(ranges) == 0:
		w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", record.Size))
		return errUnsatisfiable
	}

	g.setCacheHeaders(w, result, entityTag, presented.isInPath)
	w.Header()["X-Cache"] = []string{g.countCacheOutcome(reader.Trace)}
	w.Header()["Server-Timing"] = []string{g.formatServerTiming(time.Since(w.startTime), reader.Trace)}
	if viaSite != nil {
		viaSite.setIsolationHeaders(w.Header())
	}
	if status == http.StatusNotModified {
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	if disposition != "" {
		w.Header()["Content-Disposition"] = []string{disposition}
	}
	body := bodyWriter{responseWriter: w, gateway: g, id: id, tickets: tickets}
	if tickets != nil {
		defer tickets.stopTimer()
		if record.Size > int64(c.Params.StripeSize) { // Otherwise only a wait for the client can make the response outlast its token.
			tickets.startTimer()
		}
	}
	if w.caller.Owner != "" || viaSite != nil {
		// A blob can lose its last public reference during the response.
		body.checkToken = func() (err error) {
			if presented.isInPath || reader.IsPrivate() || viaSite != nil && viaSite.manifestReader.IsPrivate() {
				err = g.checkRevocation(&w.caller)
			}
			if err == nil && viaSite != nil {
				err = g.checkManifest(w.siteID, viaSite)
			}
			return err
		}
	}
	if isFrameRequest(r) {
		selected := frame.Range{ID: id, BlobSize: record.Size, Offset: ranges[0].Offset, Length: ranges[0].Length}
		if writeFrameHeaders(w, selected); !hasBody {
			return nil
		}
		return reader.WriteRange(frameWriter{body, frame.NewEncoder(w, selected)}, ranges[0])
	}
	contentType := getMediaType(record.MediaType)
	switch {
	case isEncoded && disposition != "": // A browser would save the decoded bytes.
		contentType = "application/octet-stream"
	case isEncoded:
		contentType, w.Header()["Content-Encoding"] = viaSite.file.ContentType, []string{viaSite.file.ContentEncoding}
	case viaSite != nil:
		contentType = viaSite.file.ContentType
	}
	delimiters := writeContentHeaders(w, record, contentType, ranges, isPartial)
	if !hasBody {
		return nil
	}
	return writeBody(body, reader, ranges, delimiters)
}

// newReadRequest describes a read by the caller of w, without its ranges.
func newReadRequest(w *responseWriter, id blob.ID, params blob.Params) fetch.ReadRequest {
	var requestAge time.Duration
	if w.connection != nil {
		requestAge = w.connection.GetRequestAge()
	}
	return fetch.ReadRequest{
		ID: id, Params: params, Audience: w.caller.getAudience(id), Client: httpserver.GetClientKey(w.clientAddress), ArrivalTime: w.startTime,
		Requester: fetch.Requester{Token: w.caller.secret, RequestID: w.requestID}, RequestAge: requestAge,
	}
}

// countCacheOutcome returns the value of X-Cache.
func (g *Gateway) countCacheOutcome(trace fetch.Trace) string {
	if trace.IsMiss || g.config.CacheBytes == 0 && g.disk == nil {
		g.metrics.cacheMisses.Inc()
		return "MISS"
	}
	g.metrics.cacheHits.Inc()
	return "HIT"
}

// formatServerTiming divides the time until the status line among the tiers. The link to a tier counts for that tier.
func (g *Gateway) formatServerTiming(total time.Duration, trace fetch.Trace) string {
	names, durations := []string{"gateway", "nodes"}, []time.Duration{total - trace.Fetch, trace.Fetch}
	if g.config.Upstream != nil {
		names, durations = []string{"edge", "gateway", "nodes"}, []time.Duration{total - trace.Fetch, trace.Fetch - trace.NodeWait, trace.NodeWait}
	}
	text := make([]byte, 0, 96)
	for index, duration := range durations {
		if index > 0 && duration <= 0 {
			continue
		} else if index > 0 {
			text = append(text, ", "...)
		}
		text = strconv.AppendFloat(append(append(text, names[index]...), ";dur="...), float64(duration.Microseconds())/1000, 'f', -1, 64)
	}
	if trace.SourceName != "" {
		text = append(append(text, ", source;desc="...), trace.SourceName...)
	}
	return string(text)
}

// bodyWriter ends the response of a blob that is blocked meanwhile, or that needs a token that is revoked meanwhile.
type bodyWriter struct {
	*responseWriter
	gateway    *Gateway
	id         blob.ID
	checkToken func() error    // nil without a token or a site
	tickets    *ticketSchedule // nil except for a signed token at an edge
}

func (w bodyWriter) WaitUntilDrained() (isDrained bool, err error) {
	if w.tickets != nil {
		w.tickets.startTimer()
	}
	return w.responseWriter.WaitUntilDrained()
}

func (w bodyWriter) CheckAccess() error {
	if err := w.gateway.checkBlocklist(w.id); err != nil || w.checkToken == nil {
		return err
	}
	return w.checkToken()
}

func (w bodyWriter) WriteStripe(stripe *cache.Entry, data []byte) error {
	if err := w.CheckAccess(); err != nil {
		return err
	}
	var owner httpserver.PageOwner
	if stripe != nil {
		owner = stripe
	}
	_, err := w.writeShared(data, owner)
	return err
}

// getDisposition returns the Content-Disposition that the parameter download asks for, or "".
func getDisposition(r *http.Request) (string, error) {
	switch names := r.URL.Query()["download"]; {
	case len(names) == 0:
		return "", nil
	case len(names) > 1 || len(names[0]) > maxFileNameSize || !utf8.ValidString(names[0]):
		return "", newMalformedError("expected the parameter download once, with up to %d bytes of UTF-8", maxFileNameSize)
	case names[0] == "":
		return "attachment", nil
	default:
		return mime.FormatMediaType("attachment", map[string]string{"filename": names[0]}), nil
	}
}

func (g *Gateway) setCacheHeaders(w *responseWriter, result liveness.Result, entityTag string, isSignedPath bool) {
	header, seconds := w.Header(), int64(maxAge.Seconds())
	if result.ExpiresAt != blob.NoExpiry {
		seconds = min(seconds, max(result.ExpiresAt-g.config.Now().UnixMilli(), 0)/1000)
		header["X-Expires-At"] = []string{time.UnixMilli(result.ExpiresAt).UTC().Format(time.RFC3339Nano)}
	}
	header["Etag"] = []string{entityTag}
	header["Accept-Ranges"] = []string{"bytes"}
	if isSignedPath {
		header["Cache-Control"] = []string{g.formatSignedCacheControl(w.caller.signed, seconds)}
		return
	}
	if result.IsPrivate {
		header["Cache-Control"] = []string{webheader.PrivateCacheControl}
		return
	}
	header["Cache-Control"] = []string{"public, " + webheader.FormatLifetimes(seconds, seconds) + ", immutable"}
	if result.ExpiresAt != blob.NoExpiry {
		// A caching nginx replays relative lifetimes, also after a 304, so it needs absolute ones. It serves a response
		// until the end of the second in X-Accel-Expires, which overrides no-store.
		now := g.config.GetEarliestTime()
		header["Expires"] = []string{now.Add(time.Duration(seconds) * time.Second).UTC().Format(http.TimeFormat)}
		lastSecond := min(now.Add(webheader.MaxSharedAge).Unix(), result.ExpiresAt/1000-1)
		header["X-Accel-Expires"] = []string{"@" + strconv.FormatInt(lastSecond, 10)}
	}
}

// writeContentHeaders sends the status line. For a multipart response it returns the text before
// each range and after the last.
func writeContentHeaders(
	w *responseWriter, record blob.Record, contentType string, ranges []fetch.Range, isPartial bool,
) (delimiters []string) {
	header, status := w.Header(), http.StatusPartialContent
	var contentLength int64
	for _, part := range ranges {
		contentLength += part.Length
	}
	switch {
	case !isPartial:
		status = http.StatusOK
	case len(ranges) == 1:
		header["Content-Range"] = []string{formatContentRange(ranges[0], record.Size)}
	default:
		boundary := rand.Text()
		for _, part := range ranges {
			delimiters = append(delimiters, fmt.Sprintf("\r\n--%s\r\nContent-Type: %s\r\nContent-Range: %s\r\n\r\n",
				boundary, contentType, formatContentRange(part, record.Size)))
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

func writeBody(w bodyWriter, reader *fetch.Reader, ranges []fetch.Range, delimiters []string) error {
	if len(delimiters) == 0 {
		return reader.WriteRange(w, ranges[0])
	}
	for index, part := range ranges {
		if _, err := io.WriteString(w, delimiters[index]); err != nil {
			return err
		}
		if err := reader.WriteRange(w, part); err != nil {
			return err
		}
	}
	_, err := io.WriteString(w, delimiters[len(ranges)])
	return err
}
