package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

const reservationHeader = "X-Reservation"

var errReservationRequired = &apiError{http.StatusPreconditionRequired, "reservation_required",
	"repeat the request, and add the value of this response's " + reservationHeader + " header to the request's"}

var errReservationOvertaken = &apiError{http.StatusPreconditionRequired, "reservation_overtaken",
	"the request may have taken effect before it was interrupted; " + errReservationRequired.Message}

// setCallerChecks keeps a write from taking effect after the later requests of a client that has abandoned r.
func setCallerChecks(target *upload.Target, r *http.Request) {
	if isCertificateRequest(r) {
		return
	}
	target.ConfirmCaller = func(ctx context.Context) error { return httpserver.ConfirmRequest(ctx, r) }
	if session := getForwardSession(r); session != nil {
		target.ConfirmCaller = session.confirmCaller
	}
	if values := r.Header.Values(reservationHeader); len(values) > 0 {
		target.NamedReservationCount = strings.Count(strings.Join(values, ","), ",") // The first element is "none".
		target.IsReservationNamed = func(reservation upload.Reservation) bool {
			return httpguts.HeaderValuesContainsToken(values, formatReservation(reservation))
		}
	}
}

func formatReservation(reservation upload.Reservation) string {
	if reservation.IsLegacy {
		return fmt.Sprint("legacy-", reservation.Rank)
	}
	return fmt.Sprint(reservation.Rank)
}
