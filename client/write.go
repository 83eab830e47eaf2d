package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
)

const (
	reservationHeader = "X-Reservation"
	// maxReservationCount limits the requests of one attempt whose reservations other writes keep overtaking.
	maxReservationCount = 16
	// reservedRetryCount limits the immediate retries of a write that holds a reservation.
	reservedRetryCount = 3
)

func (r *request) isWrite() bool { return r.method != http.MethodGet && r.method != http.MethodHead }

// getImmediateRetryCount returns how many retries Config.RetriesWritesImmediately gives r.
func (r *request) getImmediateRetryCount() int {
	switch {
	case !r.isWrite() && !strings.HasSuffix(r.path, "/certificate"): // A read-only gateway refuses that too.
		return 0
	case len(r.reservations) > 1: // The first is "none".
		return reservedRetryCount
	default:
		return 1
	}
}

// sendWrite makes one attempt of the write r, whose requests send sends. A gateway starts a generation of a reference only
// for a request that names its reservation, so an attempt that arrives late cannot overtake a later write. The next
// attempt keeps the reservations: a load balancer may send every second request to a gateway that fails.
func (r *request) sendWrite(ctx context.Context, send func() error) error {
	if r.reservations == nil || len(r.reservations) > maxReservationCount {
		r.reservations = []string{"none"}
	}
	for len(r.reservations) <= maxReservationCount {
		err := send()
		refusal, isRefusal := errors.AsType[*StatusError](err)
		if !isRefusal || refusal.reservation == "" {
			return r.classifyWriteError(err)
		}
		if refusal.Code == "reservation_overtaken" {
			if r.isIndeterminate = true; r.onOvertaken != nil {
				r.onOvertaken()
			}
		}
		if r.checkReservation != nil {
			if err := r.checkReservation(ctx); err != nil {
				return err
			}
		}
		if r.reservations = append(r.reservations, refusal.reservation); refusal.era > 0 {
			r.era = &refusal.era // The caller has confirmed the write since then.
		}
	}
	return fmt.Errorf("%w: other writes of the reference overtook %d reservations", ErrUnavailable, maxReservationCount)
}

// classifyWriteError marks a refusal that follows an attempt with an unknown outcome. It hides a 404 or 409,
// which would say that the reference is unchanged.
func (r *request) classifyWriteError(err error) error {
	refusal, isRefusal := errors.AsType[*StatusError](err)
	operation, isOperation := errors.AsType[*net.OpError](err)
	switch {
	case err == nil, isOperation && operation.Op == "dial", isTLSConfigurationError(err), isRefusal && refusal.Code == "overloaded":
	case isRefusal && refusal.Code == "superseded": // A retry would undo the later write.
		return fmt.Errorf("%w: the %s", ErrIndeterminate, err.Error())
	case !isRefusal || refusal.StatusCode >= http.StatusInternalServerError:
		r.isIndeterminate = true
	case errors.Is(err, ErrUnavailable):
	case r.method == http.MethodDelete && errors.Is(err, ErrNotFound): // No attempt can have deleted what never existed.
	case !r.isIndeterminate:
	case refusal.StatusCode == http.StatusNotFound || refusal.StatusCode == http.StatusConflict:
		return fmt.Errorf("%w, and then the %s", ErrIndeterminate, err.Error())
	default:
		return fmt.Errorf("%w, and then the %w", ErrIndeterminate, err)
	}
	return err
}
