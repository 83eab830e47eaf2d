package gateway

import "net/http"

// uploadIDHeader has a client's random name for one request of an upload. On /healthz, it asks whether this gateway is
// processing that request. The edge repeats the question on each gateway, and so finds out whether that one is silent.
const uploadIDHeader = "X-Upload-Id"

var errUnknownUpload = &apiError{http.StatusNotFound, "unknown_upload", "the gateway is processing no upload with this " + uploadIDHeader}

// trackUpload wraps next so that its request is in g.uploadIDs while it runs.
func (g *Gateway) trackUpload(next handlerFunc) handlerFunc {
	return func(w *responseWriter, r *http.Request) error {
		if uploadID := r.Header.Get(uploadIDHeader); uploadID != "" {
			g.uploadIDs.Store(uploadID, r)
			defer g.uploadIDs.CompareAndDelete(uploadID, r)
		}
		return next(w, r)
	}
}

// checkProbedUpload returns nil if r names no upload, or one in progress. It requires a token, so that the edge does not
// multiply anonymous requests.
func (g *Gateway) checkProbedUpload(r *http.Request) error {
	uploadID := r.Header.Get(uploadIDHeader)
	if _, isRunning := g.uploadIDs.Load(uploadID); isRunning || uploadID == "" {
		return nil
	}
	if err := g.checkRight(r, canWrite); err != nil {
		return err
	}
	return errUnknownUpload
}
