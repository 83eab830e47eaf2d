package upload

import (
	"cmp"
	"context"

	"github.com/vanterra/gimbal/internal/committee"
)

// admitWrite takes one of slots for owner, or returns ErrOverloaded after admissionTimeout.
func admitWrite(ctx context.Context, slots *fairBudget[string], owner string) error {
	admissionContext, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if !slots.acquire(admissionContext, owner, 1) {
		return cmp.Or(ctx.Err(), ErrOverloaded)
	}
	return nil
}

// runAdmitted runs a caller's write without content in one of referenceSlots.
func (u *Uploader) runAdmitted(
	ctx context.Context, o operation, run func(context.Context, operation) (*committee.Certificate, error),
) (*committee.Certificate, error) {
	if err := admitWrite(ctx, &u.referenceSlots, o.Reference.Owner); err != nil {
		return nil, err
	}
	defer u.referenceSlots.release(o.Reference.Owner, 1)
	return run(ctx, o)
}
