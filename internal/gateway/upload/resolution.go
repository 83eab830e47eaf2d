package upload

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// A resolution ends an intent that prevents a 404, and whose write has failed. If the reference is not live on a quorum that has
// reserved its next tombstone rank, no live record has or can get a certificate, and the resolution commits that tombstone.
// It signs no live record that it has not found, so concurrent resolutions cannot disagree.

const (
	// resolutionDelay lets a running write end its own intent.
	resolutionDelay = 250 * time.Millisecond
	// settlementDelay is how long a node or a cache may serve a record after the certificate of its tombstone.
	settlementDelay = 60 * time.Second
	// maxResolutionCount limits the references that are being resolved. A later lookup reports the others again.
	maxResolutionCount = 1024
)

// errReferenceLive ends a resolution that must not delete its reference.
var errReferenceLive = errors.New("the reference of the intent has a live record")

// resolutionSet holds the references that are being resolved.
type resolutionSet struct {
	mutex     sync.Mutex
	positions map[blob.Position]bool
}

// addPosition returns false if the set has position or is full.
func (s *resolutionSet) addPosition(position blob.Position) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.positions[position] || len(s.positions) >= maxResolutionCount {
		return false
	}
	if s.positions == nil {
		s.positions = map[blob.Position]bool{}
	}
	s.positions[position] = true
	return true
}

func (s *resolutionSet) removePosition(position blob.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.positions, position)
}

// startResolution is the wire.IntentHandler of the gateway.
func (u *Uploader) startResolution(blocked wire.LookupRequest, intent blob.Record) {
	position := blob.Position{ID: intent.ID, Key: intent.Reference.GetKey()}
	if _, err := u.getParams(); err != nil || !u.resolutions.addPosition(position) {
		return
	}
	u.startGoroutine(func() {
		defer u.resolutions.removePosition(position)
		if !wait.Sleep(u.ctx, resolutionDelay) || !u.isStillBlocked(blocked) {
			return
		}
		if err := u.resolveIntent(intent); err != nil && u.ctx.Err() == nil {
			u.config.Logger.Debug("cannot resolve the intent of a failed write", "blob", intent.ID, "error", err)
		}
	})
}

// isStillBlocked reports whether a vote of a quorum has an open intent, if the read of blocked is repeated.
func (u *Uploader) isStillBlocked(blocked wire.LookupRequest) bool {
	request := wire.LookupRequest{ID: blocked.ID, Reference: blocked.Reference, Audience: blocked.Audience, NeedsLiveRecord: blocked.NeedsLiveRecord}
	tally, err := u.lookUpReference(u.ctx, request, nil, hasQuorumWithUndecided)
	return err == nil && len(tally.ListOpenIntents()) > 0
}

func hasQuorumWithUndecided(tally *wire.Tally) bool {
	return tally.HasQuorum() || len(tally.ListUndecidedRecords()) > 0
}

// resolveIntent deletes the reference of intent unless it is live, and settles that once no replaced record can be served.
func (u *Uploader) resolveIntent(intent blob.Record) error {
	delays := make(chan time.Duration, 1)
	deletion, live := u.newResolution(intent, func(delay time.Duration) { delays <- delay })
	certificate, err := u.runOperation(u.ctx, deletion)
	if errors.Is(err, errReferenceLive) {
		u.spreadRecord(*live)
		if live.IsVisibleTo(intent.GetIntentAudience()) {
			return nil // It is served, and the intent stays open.
		}
		return u.settleBelowPrivateRecord(intent)
	} else if err != nil {
		return err
	}
	if wait.Sleep(u.ctx, <-delays) {
		<-u.startEnding(blob.NewSettlement(certificate.Record), 0)
		u.config.Logger.Info("cancelled a failed write", "blob", intent.ID, "rank", intent.GetRank())
	}
	return nil
}

// newResolution returns the operation that commits a tombstone above intent. If that fails with errReferenceLive, it has
// set live.
func (u *Uploader) newResolution(intent blob.Record, onResolved func(time.Duration)) (deletion operation, live *blob.Record) {
	deletion, live = newDeletion(Target{ID: intent.ID, Reference: intent.Reference}, blob.Record{}), new(blob.Record)
	// The tombstone changes no answer, and an undecided record may be a certified one.
	deletion.isReadOnly, deletion.isIndependentOf, deletion.initialMinRank = true, nil, intent.GetRank()+1
	isLive := func(tally *wire.Tally) bool {
		// As in invariant I4, an expiry deletes a blob only if the controller's clock is past it too.
		return tally.Record != nil && (tally.Record.IsLive(tally.GetNodeTime()) || tally.Record.IsLive(u.config.Agent.GetControllerTime())) &&
			tally.Abandoned.Count() < tally.Committee.Params.GetQuorum()
	}
	var quorumTime time.Time
	deletion.isDecided = func(tally *wire.Tally) bool {
		if !tally.HasQuorum() {
			quorumTime = time.Time{}
			return false
		} else if quorumTime.IsZero() {
			quorumTime = time.Now()
		}
		// Later votes may complete a quorum that calls the blob abandoned.
		return !isLive(tally) || tally.Abandoned.IsEmpty() || time.Since(quorumTime) >= spareReplyTimeout
	}
	planDeletion := deletion.makePlan
	deletion.makePlan = func(tally *wire.Tally) (plan, error) {
		if quorumTime = (time.Time{}); isLive(tally) {
			*live = *tally.Record
			return plan{}, errReferenceLive
		}
		result, err := planDeletion(tally)
		result.onResolved = onResolved
		return result, err
	}
	return deletion, live
}

// spreadRecord sends record to every owner, since only a lying node may have shown it. It ignores the replies.
func (u *Uploader) spreadRecord(record blob.Record) {
	ctx, cancel := context.WithTimeout(u.ctx, wire.CommitLockTimeout)
	defer cancel()
	c := u.config.Agent.GetView().Committee
	var calls sync.WaitGroup
	for node := range wire.GetOwners(c, c.Params.GetPartition(record.ID)) {
		member, _ := c.GetMember(node)
		calls.Go(func() {
			_, part, _ := wire.Call[wire.CommitReply](ctx, u.config.Client, member, wire.Request{
				Method: wire.MethodCommit, Class: rpc.ClassControl, Header: wire.CommitRequest{Epoch: c.Epoch, Record: record},
			})
			part.Release()
		})
	}
	calls.Wait()
}

// settleBelowPrivateRecord ends a public intent whose reference is live and private. It certifies that record above the
// intent, which for the public is a deletion of every lower rank.
func (u *Uploader) settleBelowPrivateRecord(intent blob.Record) error {
	recommit := newRecommit(Target{ID: intent.ID, Reference: intent.Reference}, func(*plan) {})
	recommit.isReadOnly, recommit.isIndependentOf, recommit.initialMinRank = true, nil, intent.GetRank()+1
	certificate, err := u.runOperation(u.ctx, recommit)
	if err == nil && wait.Sleep(u.ctx, settlementDelay) {
		settlement := blob.NewSettlement(certificate.Record.WithRank(certificate.Record.GetRank() - 1))
		settlement.ExpiresAt = blob.NoExpiry
		<-u.startEnding(settlement, 0)
	}
	return err
}
