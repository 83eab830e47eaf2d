package gateway

import "net/http"

// handleToken tells the caller its owner and rights.
func (g *Gateway) handleToken(w *responseWriter, r *http.Request) error {
	sender, err := g.findToken(r)
	if err != nil {
		return err
	}
	description := map[string]any{"owner": sender.Owner, "can_delete": sender.CanDelete, "can_delete_all": sender.CanDeleteAll}
	if sender.IsS3Service {
		g.describeServiceToken(sender, description)
	}
	w.writeJSON(http.StatusOK, description)
	return nil
}
