package gateway

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	requestIDHeader  = "X-Request-Id"
	maxRequestIDSize = 64
	requestIDRunes   = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_."
)

// identifyRequest returns the address of the client and the ID of the request. Only an edge or a trusted proxy may
// name either. A service token replaces the ID later, in authenticateRequest.
func (g *Gateway) identifyRequest(r *http.Request) (address netip.Addr, requestID string) {
	address = parseAddress(r.RemoteAddr)
	if session := getForwardSession(r); session != nil {
		address, requestID = session.head.Client, session.head.RequestID
	} else if g.isTrustedProxy(address) {
		requestID = r.Header.Get(requestIDHeader)
		// Each proxy appends its own peer, so everything before the last untrusted address is the client's claim.
		for _, text := range slices.Backward(strings.Split(strings.Join(r.Header["X-Forwarded-For"], ","), ",")) {
			forwarded := parseAddress(strings.TrimSpace(text))
			if !forwarded.IsValid() || !g.isTrustedProxy(address) {
				break
			}
			address = forwarded
		}
	}
	return address, selectRequestID(requestID)
}

func (w *responseWriter) setRequestID(requestID string) {
	w.requestID, w.Header()[requestIDHeader] = requestID, []string{requestID}
}

// selectRequestID returns proposed if it is valid, and otherwise a new ID.
func selectRequestID(proposed string) string {
	if proposed == "" || len(proposed) > maxRequestIDSize || strings.Trim(proposed, requestIDRunes) != "" {
		return fmt.Sprintf("%016x", rand.Uint64())
	}
	return proposed
}

// parseAddress accepts an IP address with or without a port, and otherwise returns the zero address.
func parseAddress(text string) netip.Addr {
	withPort, err := netip.ParseAddrPort(text)
	address := withPort.Addr()
	if err != nil {
		address, _ = netip.ParseAddr(text)
	}
	return address.Unmap().WithZone("")
}

func (g *Gateway) isTrustedProxy(address netip.Addr) bool {
	return slices.ContainsFunc(g.config.TrustedProxies, func(proxy netip.Prefix) bool { return proxy.Contains(address) })
}

// logAccess writes the line of a finished request. It omits the query, which may name a private reference.
func (g *Gateway) logAccess(w *responseWriter, r *http.Request, isReset bool) {
	if g.config.AccessLogger == nil {
		return
	}
	attributes := []slog.Attr{
		slog.String("request_id", w.requestID), slog.String("client", w.clientAddress.String()),
		slog.String("method", r.Method), slog.String("path", getLoggedPath(r)), slog.Int("status", w.status),
		slog.Int64("bytes", w.sentBytes), slog.Bool("reset", isReset),
	}
	if w.caller.Owner != "" {
		attributes = append(attributes, slog.String("owner", w.caller.Owner))
	}
	if w.caller.signed != nil {
		attributes = append(attributes, slog.String("issuer", w.caller.signed.Issuer))
	}
	if w.siteID != (blob.ID{}) {
		attributes = append(attributes, slog.String("site", w.siteID.String()))
	}
	if w.edgeID != "" {
		attributes = append(attributes, slog.String("edge", w.edgeID))
	}
	addDuration := func(name string, duration time.Duration) {
		attributes = append(attributes, slog.Float64(name, float64(duration.Microseconds())/1000))
	}
	if trace := w.trace; trace != nil {
		attributes = append(attributes, slog.String("range", r.Header.Get("Range")), slog.String("source", trace.SourceName))
		addDuration("admission_ms", trace.Admission)
		addDuration("record_ms", trace.Record)
	}
	addDuration("status_ms", w.statusTime.Sub(w.startTime))
	addDuration("total_ms", time.Since(w.startTime))
	g.config.AccessLogger.LogAttrs(r.Context(), slog.LevelInfo, "request", attributes...)
}
