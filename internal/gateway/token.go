package gateway

import "net/http"

// handleToken tells the caller its owner and rights.
func (g *Gateway) handleToken(w *responseWriter, r *http.Request) error {
	sender, err := g.findToken(r)
	if err != nil {
		return err
	}
	w.writeJSON(http.StatusOK, map[string]any{
		"owner": sender.Owner, "can_delete": sender.CanDelete, "can_delete_all": sender.CanDeleteAll,
	})
	return nil
}
