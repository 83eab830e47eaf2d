package upload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	lookupTimeout = 5 * time.Second
	// maxLookupCount limits the restarts of an operation that races with deletions and uploads.
	maxLookupCount = 16
)

// runOperation looks the blob up until isDecided, and executes the plan made from the votes. It
// starts again if a node reveals a later generation.
//
// The first record of a generation is signed only after a quorum has reserved that generation, as in
// the first phase of Paxos. A failed operation may leave its record on one node, from where it spreads
// at any later time. The reservation is on a quorum, so every operation in between meets it and takes
// at least that generation: a failed deletion never removes what was certified after it.
func (u *Uploader) runOperation(
	ctx context.Context, id blob.ID, isDecided func(*wire.Tally) bool, makePlan func(*wire.Tally) (plan, error),
) (*committee.Certificate, error) {
	if _, err := u.getParams(); err != nil {
		return nil, err
	}
	var (
		request       = wire.LookupRequest{ID: id}
		newest        *blob.Record
		minGeneration uint32
	)
	for range maxLookupCount {
		tally, err := u.lookUpBlob(ctx, request, newest, isDecided)
		if err != nil {
			return nil, err
		}
		p, err := makePlan(tally)
		if err != nil {
			return nil, err
		}
		p.current, newest = tally.Record, tally.Record
		p.clockLag = max(0, tally.GetNodeTime().Sub(u.config.Now()))
		p.raiseGeneration(minGeneration)
		if p.needsReservation(request.Reservation) {
			request.Reservation = new(blob.NewReservation(id, p.record.Generation).Sign(u.config.WriterKey))
			continue
		}
		certificate, err := u.executePlan(ctx, p)
		superseded, isSuperseded := errors.AsType[*supersededError](err)
		if !isSuperseded {
			return certificate, err
		}
		request.Reservation, minGeneration = nil, superseded.generation
		if superseded.record != nil {
			newest = superseded.record
		}
	}
	return nil, fmt.Errorf("%w: blob %s kept changing generation during %d lookups", ErrUnavailable, id, maxLookupCount)
}

// lookUpBlob counts newest, which the quorum may not hold yet, among the records of the votes.
func (u *Uploader) lookUpBlob(
	ctx context.Context, request wire.LookupRequest, newest *blob.Record, isDecided func(*wire.Tally) bool,
) (*wire.Tally, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	tally, err := u.config.Client.SendLookup(ctx, request, func(tally *wire.Tally) bool {
		if newest != nil && (tally.Record == nil || newest.Supersedes(*tally.Record)) {
			tally.Record = newest
		}
		return isDecided(tally)
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return tally, nil
}
