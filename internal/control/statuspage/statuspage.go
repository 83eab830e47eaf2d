// Package statuspage serves the read-only live view of a cluster.
package statuspage

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"time"

	"github.com/vanterra/gimbal/internal/control"
)

const statusTimeout = 3 * time.Second

//go:embed assets
var assets embed.FS

// Register adds the page to mux at "/". getStatus is normally a control.Client's GetLiveStatus,
// so that every controller shows the leader's view.
func Register(mux *http.ServeMux, getStatus func(context.Context) (control.LiveStatus, error)) {
	mux.Handle("GET /assets/", http.FileServerFS(assets))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
		http.ServeFileFS(w, r, assets, "assets/page.html")
	})
	mux.HandleFunc("GET /status.json", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), statusTimeout)
		defer cancel()
		status, err := getStatus(ctx)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		// The page asks again after a failed write.
		_ = json.NewEncoder(w).Encode(status)
	})
}
