package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

const (
	reservationHeader = "X-Reservation"
	eraHeader         = "X-Era"
)

var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For"}

var errReservationRequired = &apiError{http.StatusPreconditionRequired, "reservation_required",
	"repeat the request, and add the value of this response's " + reservationHeader + " header to the request's"}

var errReservationOvertaken = &apiError{http.StatusPreconditionRequired, "reservation_overtaken",
	"the request may have taken effect before it was interrupted; " + errReservationRequired.Message}

// setCallerChecks keeps a write from taking effect after the later requests of a client that has abandoned r.
func (g *Gateway) setCallerChecks(target *upload.Target, r *http.Request) error {
	if isCertificateRequest(r) {
		return nil
	}
	if text := r.Header.Get(eraHeader); text != "" {
		era, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return newMalformedError("%s is %.40q, expected the value of an earlier response", eraHeader, text)
		}
		target.Era = new(blob.Era(era))
	}
	target.ConfirmCaller = func(ctx context.Context) error { return httpserver.ConfirmRequest(ctx, r) }
	if session := getForwardSession(r); session != nil {
		target.ConfirmCaller = session.confirmCaller
	}
	if values := r.Header.Values(reservationHeader); len(values) > 0 || g.isProxied(r) {
		target.AllowsUnnamedRenewal = len(values) == 0
		target.NamedReservationCount = strings.Count(strings.Join(values, ","), ",") // The first element is "none".
		target.IsReservationNamed = func(reservation upload.Reservation) bool {
			return httpguts.HeaderValuesContainsToken(values, formatReservation(reservation))
		}
	}
	return nil
}

// isProxied reports whether r has passed a proxy other than an edge. Such a proxy answers ConfirmRequest itself, even after
// its client has timed out. The headers need no trust, since they only add a check.
func (g *Gateway) isProxied(r *http.Request) bool {
	c := httpserver.GetConn(r.Context())
	return c != nil && c.HasProxyHeader() || g.isTrustedProxy(parseAddress(r.RemoteAddr)) ||
		slices.ContainsFunc(proxyHeaders, func(name string) bool { return len(r.Header[name]) > 0 })
}

func formatReservation(reservation upload.Reservation) string {
	if reservation.IsLegacy {
		return fmt.Sprint("legacy-", reservation.Rank)
	}
	return fmt.Sprint(reservation.Rank)
}

// setEraHeader follows the lookups of a request, so that their era is not later.
func (g *Gateway) setEraHeader(w *responseWriter) {
	w.Header().Set(eraHeader, fmt.Sprint(g.config.GetCommittee().GetEra()))
}
