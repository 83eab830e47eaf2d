// Command game-launch is a shop in which a creator uploads a game from a browser, and buyers get it at its launch time.
// The shop only signs tokens: content goes straight to and from Gimbal. docs/sites.md shows how to run it.
//
// It listens on loopback and trusts every caller. A real shop authenticates its creators, and takes payment.
package main

import (
	"crypto"
	_ "embed"
	"encoding/json"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/client"
)

const creator = "ada"

//go:embed index.html
var page []byte

var (
	port       = flag.String("port", "8000", "port of the shop; 0 picks a free one")
	gimbalURL  = flag.String("gateway", "http://127.0.0.1:8080", "URL of a gateway or an edge")
	siteDomain = flag.String("site-domain", "", "its --site-domain, if it has one")
	issuer     = flag.String("issuer", "shop", "name of the issuer")
	keyPath    = flag.String("key-file", "shop.key", "the issuer's private key")
	bundlePath = flag.String("bundle", "web/dist/gimbal.min.js", "the browser client, from \"npm run build\"")
)

// game is the shop's only product.
type game struct {
	SiteID     client.ID `json:"siteId"`
	LaunchTime time.Time `json:"launchTime"`
}

type shop struct {
	gimbal *client.Client
	key    crypto.Signer
	game   atomic.Pointer[game]
}

// sendToken signs claims for the creator, and answers with the result of describe for the token.
func (s *shop) sendToken(w http.ResponseWriter, claims client.Claims, describe func(token string) map[string]any) {
	claims.Issuer, claims.Owner = *issuer, creator
	if token, err := client.SignToken(claims, s.key); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	} else if err := json.NewEncoder(w).Encode(describe(token)); err != nil {
		log.Print(err)
	}
}

// startUpload includes the scope read, so that the page can skip the files that are already stored.
func (s *shop) startUpload(w http.ResponseWriter, _ *http.Request) {
	claims := client.Claims{Scope: client.ScopeRead | client.ScopeWrite, MaxSize: new(int64(1 << 30)), ExpiresAt: time.Now().Add(time.Hour)}
	s.sendToken(w, claims, func(token string) map[string]any { return map[string]any{"url": *gimbalURL, "token": token} })
}

func (s *shop) announceGame(w http.ResponseWriter, r *http.Request) {
	var announced game
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10)).Decode(&announced); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.game.Store(&announced)
	_, _ = w.Write([]byte("{}"))
}

// sellGame answers at once with a URL that Gimbal refuses until the launch.
func (s *shop) sellGame(w http.ResponseWriter, _ *http.Request) {
	sold := s.game.Load()
	if sold == nil {
		http.Error(w, "no game has been announced", http.StatusNotFound)
		return
	}
	lifetime := max(time.Until(sold.LaunchTime), 0) + 12*time.Hour
	claims := client.Claims{Scope: client.ScopeRead, BlobID: &sold.SiteID, NotBefore: sold.LaunchTime, ExpiresAt: time.Now().Add(lifetime)}
	s.sendToken(w, claims, func(token string) map[string]any {
		return map[string]any{"url": s.gimbal.GetSiteURL(sold.SiteID, token, *siteDomain), "launchTime": sold.LaunchTime}
	})
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	bundle := requireValue(os.ReadFile(*bundlePath))
	s := &shop{
		gimbal: requireValue(client.New(client.Config{URL: *gimbalURL})),
		key:    requireValue(client.ParsePrivateKey(requireValue(os.ReadFile(*keyPath)))),
	}
	// The host in each pattern keeps out a page of another site whose name resolves to loopback.
	mux := http.NewServeMux()
	mux.HandleFunc("GET 127.0.0.1/{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page) })
	mux.HandleFunc("GET 127.0.0.1/gimbal.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		_, _ = w.Write(bundle)
	})
	mux.HandleFunc("POST 127.0.0.1/upload", s.startUpload)
	mux.HandleFunc("POST 127.0.0.1/announce", s.announceGame)
	mux.HandleFunc("POST 127.0.0.1/buy", s.sellGame)
	listener := requireValue(net.Listen("tcp", "127.0.0.1:"+*port))
	log.Printf("open http://%s", listener.Addr())
	log.Fatal(http.Serve(listener, http.NewCrossOriginProtection().Handler(mux)))
}
