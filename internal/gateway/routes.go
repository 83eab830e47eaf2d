package gateway

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/transport/webheader"
)

// handlerFunc serves a request, or returns the error to answer with.
type handlerFunc func(w *responseWriter, r *http.Request) error

// operation is one method of a route. Its name is a metric label.
type operation struct {
	name   string
	handle handlerFunc
}

// commonHeaders are on every response. Tokens are not cookies, so every origin may be allowed.
var commonHeaders = func() http.Header {
	header := webheader.NewIsolationHeaders()
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Expose-Headers", webheader.ExposedNames+
		", Server-Timing, X-Blob-Size, X-Cache, X-Expires-At, X-Gateway-Id, X-Request-Id, "+referenceStateHeader+", "+reservationHeader+", "+eraHeader)
	header.Set("Timing-Allow-Origin", "*")
	return header
}()

// getRoutes maps path patterns and methods to operations. GET implies HEAD, and every path has OPTIONS.
func (g *Gateway) getRoutes() map[string]map[string]operation {
	read := operation{"read", g.handleRead}
	put := operation{"put", g.requireRight(canWrite, g.trackUpload(g.handlePut))}
	addReference := operation{"add_reference", g.requireRight(canReadAndWrite, g.trackUpload(g.handleAddReference))}
	return addSignedRoutes(map[string]map[string]operation{
		"/v1/blobs": {http.MethodPut: put},
		"/v1/blobs/{id}": {
			http.MethodGet:    read,
			http.MethodPut:    put,
			http.MethodDelete: {"delete", g.requireRight(hasAnyRight, g.handleDelete)},
		},
		"/v1/blobs/{id}/{filename}":  {http.MethodGet: read},
		"/v1/blobs/{id}/extend":      {http.MethodPost: {"extend", g.requireRight(canWrite, g.handleExtend)}},
		"/v1/blobs/{id}/certificate": {http.MethodGet: {"certificate", g.requireRight(canWrite, g.handleCertificate)}},
		"/v1/blobs/{id}/publish":     {http.MethodGet: read, http.MethodPost: {"publish", g.requireRight(canReadAndWrite, g.handlePublish)}},
		"/v1/blobs/{id}/references":  {http.MethodGet: read, http.MethodPost: addReference},
		"/v1/references":             {http.MethodGet: {"list_references", g.requireRight(isS3Service, g.handleListReferences)}},
		"/v1/references/{id}":        {http.MethodGet: {"list_references", g.requireRight(canDeleteAll, g.handleListBlobReferences)}},
		"/v1/committee":              {http.MethodGet: {"committee", g.handleCommittee}},
		"/v1/token":                  {http.MethodGet: {"token", g.requireRight(hasAnyRight, g.handleToken)}},
		"/v1/format":                 {http.MethodGet: {"format", g.handleFormat}},
		"/healthz":                   {http.MethodGet: {"health", g.handleHealth}},
		"/readyz":                    {http.MethodGet: {"health", g.handleReadiness}},

		"/v1/blobs/{id}/frames/{range}": {http.MethodGet: read},
		sitePattern:                     {http.MethodGet: newSiteOperation(g.handleSiteRead)},
	})
}

// newMux dispatches methods itself, because ServeMux answers 404 and 405 in plain text.
func (g *Gateway) newMux(routes map[string]map[string]operation) *http.ServeMux {
	mux := http.NewServeMux()
	addSiteRootRedirects(routes)
	for pattern, operations := range routes {
		if get, hasGet := operations[http.MethodGet]; hasGet {
			operations[http.MethodHead] = get
		}
		allowed := strings.Join(append(slices.Sorted(maps.Keys(operations)), http.MethodOptions), ", ")
		fallback := operation{"other", func(w *responseWriter, r *http.Request) error {
			return handleOtherMethod(w, r, allowed)
		}}
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if selected, isAllowed := operations[r.Method]; isAllowed {
				g.serveOperation(w, r, selected)
			} else {
				g.serveOperation(w, r, fallback)
			}
		})
	}
	return mux
}

func (g *Gateway) refuseUnknownRoute(w http.ResponseWriter, r *http.Request) {
	g.serveOperation(w, r, operation{"other", func(*responseWriter, *http.Request) error { return errUnknownRoute }})
}

// serveOperation runs an operation, turns its error into a response, and counts the outcome.
func (g *Gateway) serveOperation(inner http.ResponseWriter, r *http.Request, selected operation) {
	w := &responseWriter{ResponseWriter: inner, startTime: time.Now(), clientContext: r.Context()}
	clientAddress, requestID := g.identifyRequest(r)
	w.clientAddress = clientAddress
	maps.Copy(w.Header(), commonHeaders)
	w.setRequestID(requestID)
	if strings.HasPrefix(r.URL.Path, signedPathPrefix) {
		w.Header()["Referrer-Policy"] = referrerPolicy
	}
	if session := getForwardSession(r); session != nil {
		w.edgeID = session.call.Peer.ID
	}
	if r.ProtoMajor == 1 {
		w.connection = httpserver.GetConn(r.Context())
	}
	if r.ContentLength < 0 && r.Trailer == nil {
		r.Trailer = http.Header{} // net/http adds undeclared trailers to this map, which a copy of r shares.
	}
	if w.connection != nil && r.Context().Done() != nil {
		// net/http ends the context of a client that has only closed its sending side, and still awaits the response.
		r = r.WithContext(context.WithoutCancel(r.Context()))
	}
	if r.ContentLength != 0 {
		// net/http drains an unread body before it answers.
		w.setReadDeadline(w.startTime.Add(clientTimeout))
	}
	err := selected.handle(w, r)
	if err != nil && w.status == 0 {
		g.writeError(w, r, err)
		err = nil
	}
	g.metrics.observeResponse(selected.name, w)
	g.logAccess(w, r, err != nil)
	if err != nil {
		g.abortResponse(w, r, err)
	}
}

// handleOtherMethod answers a CORS preflight request, and refuses any other method.
func handleOtherMethod(w *responseWriter, r *http.Request, allowed string) error {
	header := w.Header()
	header.Set("Allow", allowed)
	if r.Method != http.MethodOptions {
		return errMethodNotAllowed
	}
	header.Set("Access-Control-Allow-Methods", allowed)
	header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match, If-None-Match, If-Range, Range, *")
	header.Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func parseBlobID(r *http.Request) (blob.ID, error) {
	id, err := blob.ParseID(r.PathValue("id"))
	if err != nil {
		return id, newMalformedError("%v", err)
	}
	return id, nil
}

// committeeResponse carries the signed committee. The other fields repeat parts of it, unsigned.
type committeeResponse struct {
	Epoch     uint64    `json:"epoch"`
	StartTime time.Time `json:"start_time"`
	blob.Params
	Committee []byte `json:"committee"`
	// ClusterID is the audience of signed tokens.
	ClusterID string `json:"cluster_id,omitempty"`
}

func (g *Gateway) handleCommittee(w *responseWriter, _ *http.Request) error {
	c := g.config.GetCommittee()
	if c == nil {
		return errNoCommittee
	}
	response := committeeResponse{Epoch: c.Epoch, StartTime: c.StartTime.UTC(), Params: c.Params, Committee: c.Bytes()}
	if g.config.Issuers != nil {
		response.ClusterID = g.config.Issuers.GetClusterID()
	}
	w.writeJSON(http.StatusOK, response)
	return nil
}
