package upload

import (
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// A request can start or resume after its caller has timed out and sent later requests. Its record must then rank below
// theirs. That holds if the caller was still waiting after a quorum had the reservation: all later requests meet that.
// The proof is either Target.ConfirmCaller, or a request that names the reservation of an earlier one.

// Reservation names a generation that a quorum has reserved.
type Reservation struct {
	// IsLegacy selects the legacy reference instead of the request's. A deletion may write both.
	IsLegacy bool
	Rank     blob.Rank
}

// ReservationError asks the caller to repeat its request with Reservation. The request has written no record of it.
type ReservationError struct {
	Reservation
	// HasSentRecord means that a record of an earlier generation may have taken effect.
	HasSentRecord bool
}

func (e *ReservationError) Error() string {
	return fmt.Sprintf("the request does not name the reservation of rank %d", e.Rank)
}

func (p *plan) getReservation() Reservation {
	return Reservation{p.record.Reference.IsLegacy(), p.record.GetRank()}
}

// namesReservation reports whether the request names the reservation of p's generation.
func (t Target) namesReservation(p plan) bool {
	return t.IsReservationNamed != nil && t.IsReservationNamed(p.getReservation())
}

// bindPlan gives p the checks of the caller. It follows the reservation of p's generation, or precedes a first write.
// A renewal must name its generation too, which may have begun after a deletion that followed the request.
//
// A first rank is below every later deletion, unless its tombstone was dropped while the request was delayed.
// Target.Era rules that out, and so does ConfirmCaller.
func (t Target) bindPlan(p *plan, era blob.Era) error {
	p.checkAccess, p.onSigned = t.CheckAccess, t.OnSigned
	isFirst := p.record.GetRank().IsFirst()
	precedesDeletions := isFirst && (t.Era == nil || era.KeepsTombstonesSince(*t.Era))
	mayBeDelayed := isFirst && t.Era == nil && !era.KeepsTombstonesSince(0) && !t.namesReservation(*p)
	isRenewal := p.kind != blob.KindTombstone && !p.changesState
	mayPrecedeDeletion := p.highest != nil && p.highest.MayFollowDeletion()
	requiresName := t.IsReservationNamed != nil && (!isRenewal || !t.AllowsUnnamedRenewal || mayPrecedeDeletion)
	if t.IsReservationNamed == nil || t.AllowsUnnamedRenewal || p.current != nil || mayBeDelayed {
		p.confirmCaller = t.ConfirmCaller
	}
	if requiresName && !precedesDeletions && p.mayChangeRecord() && !t.namesReservation(*p) {
		return &ReservationError{Reservation: p.getReservation()}
	}
	return nil
}

// signForCaller signs the record once the caller's checks have passed.
func (s *commitStep) signForCaller() {
	if s.lock != nil && (s.lockDeadline.IsZero() || s.isLocking) {
		s.startLocking()
		return
	}
	// A connection allows few confirmations, so none is spent on an attempt that fails to get its lock.
	if s.confirmCaller != nil {
		s.startConfirmation()
		return
	}
	if s.checkAccess != nil {
		if err := s.checkAccess(); err != nil {
			s.cancel(err)
			return
		}
	}
	if !s.preconditionDeadline.IsZero() && time.Now().After(s.preconditionDeadline) {
		s.cancel(&supersededError{}) // The next lookup decides whether the record has expired.
		return
	}
	s.signed = new(s.uploader.signRecord(s.plan, s.committee))
	s.effects.addRecord(s.plan, s.signed)
	if s.onSigned != nil {
		s.onSigned(*s.signed)
	}
}

func (s *commitStep) startConfirmation() {
	if s.isConfirming {
		return
	}
	s.isConfirming = true
	confirmCaller := s.confirmCaller
	s.confirmation.Add(1)
	s.startTask(func() func() {
		defer s.confirmation.Done()
		err := confirmCaller(s.ctx)
		return func() {
			if err != nil {
				s.cancel(fmt.Errorf("%w: %w", ErrUnavailable, err))
				return
			}
			s.confirmCaller = nil
			s.recordProgress()
			if s.lock != nil && time.Until(s.lockDeadline) < wire.CommitLockTimeout/2 {
				s.startLocking()
			}
		}
	})
}

// markIndeterminate returns the error of a request that has sent a record. Nodes merge even a record that they refuse,
// so the result matches no error that rules out an effect.
func markIndeterminate(err error) error {
	if required, isRequired := errors.AsType[*ReservationError](err); isRequired {
		return &ReservationError{Reservation: required.Reservation, HasSentRecord: true}
	}
	if err == nil || errors.Is(err, ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w: the request may have taken effect before it was interrupted: %s", ErrUnavailable, err.Error())
}
