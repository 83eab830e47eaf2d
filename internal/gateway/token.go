package gateway

import "net/http"

// handleToken tells the caller its owner and rights.
func (g *Gateway) handleToken(w *responseWriter, _ *http.Request) error {
	sender := w.caller.Token
	description := map[string]any{"owner": sender.Owner, "can_delete": sender.CanDelete, "can_delete_all": sender.CanDeleteAll}
	if signed := w.caller.signed; signed != nil {
		description["issuer"], description["scope"] = signed.Issuer, signed.Scope.String()
	}
	if sender.IsS3Service {
		g.describeServiceToken(sender, description)
	}
	w.writeJSON(http.StatusOK, description)
	return nil
}
