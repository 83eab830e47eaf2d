package gateway

import (
	"net/http"

	"github.com/vanterra/gimbal/internal/committee"
)

var errFormatInactive = &apiError{
	status: http.StatusNotFound, Code: "format_inactive", Message: "the cluster has not activated format 2",
}

// areReferencesEnabled reports whether 2f + 1 shards of every partition have activated format 2.
// Until then, the gateway writes only records of format 1. Once true, it stays true.
func (g *Gateway) areReferencesEnabled() bool {
	return g.config.GetCommittee().GetConfirmedFormat() >= committee.ReferenceFormat
}

// handleFormat reports the confirmed format, or answers 404 in format 1.
func (g *Gateway) handleFormat(w *responseWriter, _ *http.Request) error {
	switch c := g.config.GetCommittee(); {
	case c == nil:
		return errNoCommittee
	case !g.areReferencesEnabled():
		return errFormatInactive
	default:
		w.writeJSON(http.StatusOK, map[string]int{"format": c.GetConfirmedFormat()})
		return nil
	}
}
