package control

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// NewAuditHandler is NewHandler, with a line of JSON in output for each call that an operator makes to the leader. It
// leaves out calls that only read the status. A call that can change the state gets a line before it runs too, since
// a crash may follow its effect. A record that output refuses goes to the log.
func (c *Controller) NewAuditHandler(output io.Writer) http.Handler {
	api, auditHandler := c.NewHandler(), slog.NewJSONHandler(output, nil)
	writeRecord := func(r *http.Request, message string, attributes []any) {
		record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
		record.Add(attributes...)
		if err := auditHandler.Handle(r.Context(), record); err != nil {
			c.config.Logger.Error("cannot write the audit log", append(attributes, "write_error", err)...)
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, err := identity.GetPeer(*r.TLS)
		isStatusCall := r.URL.Path == statusEndpoint.path || r.URL.Path == liveStatusEndpoint.path || r.URL.Path == prewarmProgressEndpoint.path
		if err != nil || caller.Role != identity.RoleAdmin || isStatusCall {
			api.ServeHTTP(w, r)
			return
		}
		request, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageSize))
		if err != nil {
			writeError(w, newInvalidError("%v", err))
			return
		}
		if _, err := c.getTerm(); err != nil {
			writeError(w, err)
			return
		}
		name, isReadOnly := describeCall(r.URL.Path, request)
		attributes := []any{"operator", caller.ID, "address", r.RemoteAddr, "call", name}
		if json.Valid(request) {
			attributes = append(attributes, "request", json.RawMessage(request))
		}
		if !isReadOnly {
			writeRecord(r, "operator call started", attributes)
		}
		r.Body = io.NopCloser(bytes.NewReader(request))
		response := &recordingWriter{ResponseWriter: w, status: http.StatusOK}
		api.ServeHTTP(response, r)
		attributes = append(attributes, "status", response.status)
		if response.status != http.StatusOK {
			attributes = append(attributes, "error", strings.TrimSpace(response.errorText.String()))
		}
		writeRecord(r, "operator call", attributes)
	})
}

// describeCall names a call for the audit log. Two endpoints also serve commands that only read.
func describeCall(path string, request []byte) (name string, isReadOnly bool) {
	var backup backupRequest
	var change PolicyChange
	switch {
	case path == backupEndpoint.path && backupEndpoint.format.unmarshal(request, &backup) == nil && backup.IsLookup:
		return "read-state", true
	case path == policyEndpoint.path && policyEndpoint.format.unmarshal(request, &change) == nil && change.isEmpty():
		return "read-policy", true
	}
	readOnlyPaths := []string{previewEndpoint.path, checkStopEndpoint.path, backupEndpoint.path, fillAddressesEndpoint.path}
	return strings.TrimPrefix(path, "/v1/"), slices.Contains(readOnlyPaths, path)
}

// recordingWriter keeps the status of a response, and its body if that is an error.
type recordingWriter struct {
	http.ResponseWriter
	status    int
	errorText strings.Builder
}

func (w *recordingWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

func (w *recordingWriter) Write(data []byte) (int, error) {
	if w.status != http.StatusOK {
		w.errorText.Write(data)
	}
	return w.ResponseWriter.Write(data)
}
