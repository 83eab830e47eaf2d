package upload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload/spool"
	"github.com/vanterra/gimbal/internal/wire"
)

// PutRequest describes a blob to store. Put sets Target.ID.
type PutRequest struct {
	Target
	Terms
	// Body is read until io.EOF. The caller limits its length to at most blob.MaxSize.
	Body io.Reader
	// ExpectedSize, if positive, is reserved in the spool before Body is read.
	ExpectedSize int64
	// CheckID, if set, is called before anything is sent to a node. Its error is returned unchanged.
	CheckID func(blob.ID) error
	// HasCallerClosed, if set, reports whether the caller has closed at least its sending side.
	HasCallerClosed func() bool
	// DetectMediaType, if set, maps the start of the content to Record.MediaType.
	DetectMediaType func(prefix []byte) uint8
}

// Put stores a blob and adds or renews a reference to it. It returns as soon as a quorum has acknowledged it, and
// keeps sending to the other shards for a bounded time. The certificate's record has the effective expiry.
func (u *Uploader) Put(ctx context.Context, request PutRequest) (*committee.Certificate, error) {
	params, err := u.getParams()
	if err != nil {
		return nil, err
	}
	if err := u.checkQueueTime(params, request.ExpectedSize); err != nil {
		return nil, err
	}
	if err := admitWrite(ctx, &u.uploadSlots, request.Reference.Owner); err != nil {
		return nil, err
	}
	defer u.uploadSlots.Release(request.Reference.Owner, 1)

	content, err := u.spooler.ReadBody(ctx, params, request.Reference.Owner, request.Body, request.ExpectedSize)
	if err != nil {
		return nil, err
	}
	defer content.ReleaseCharge() // A certified write may keep the file for its stragglers.
	defer content.Release()
	request.ID = blob.ComputeID(content.GetStripeHashes())
	if request.CheckID != nil {
		if err := request.CheckID(request.ID); err != nil {
			return nil, err
		}
	}
	// Concurrent uploads of one content wait for the first, and then find it stored.
	first := &firstUpload{finished: make(chan struct{})}
	value, isFollower := u.firstUploads.LoadOrStore(request.ID, first)
	var releaseFollowers func()
	if isFollower {
		first.metadata = value.(*firstUpload).waitForMetadata(ctx)
	} else {
		releaseFollowers = sync.OnceFunc(func() {
			u.firstUploads.Delete(request.ID)
			close(first.finished)
		})
		defer releaseFollowers()
		defer u.sendQueue.addUpload(content.Layout.Size)()
	}
	if first.metadata == nil {
		if first.metadata, err = u.spooler.BuildMetadata(ctx, content); err != nil {
			return nil, err
		}
	}
	if u.config.Agent.GetStorageLayout().IsLean() {
		content.OmitSecondaries()
	}
	return u.storeContent(ctx, request, content, first.metadata, releaseFollowers)
}

// firstUpload is the earliest of the concurrent uploads of one content.
type firstUpload struct {
	finished chan struct{}
	metadata *blob.Metadata
}

// waitForMetadata waits until the upload has finished or ctx ends. The result may be nil.
func (f *firstUpload) waitForMetadata(ctx context.Context) *blob.Metadata {
	select {
	case <-f.finished:
		return f.metadata
	case <-ctx.Done():
		return nil
	}
}

// storeContent is the part of Put that talks to the nodes. releaseFollowers is nil for a follower. It is called before a
// wait for other writes, since those may be yielding to the reservation of a follower.
func (u *Uploader) storeContent(
	ctx context.Context, request PutRequest, content *spool.Content, metadata *blob.Metadata, releaseFollowers func(),
) (*committee.Certificate, error) {
	params := content.Layout.Params
	description := blob.Record{Size: content.Layout.Size, MetadataHash: metadata.GetHash()}
	if request.DetectMediaType != nil {
		description.MediaType = request.DetectMediaType(content.Prefix)
	}
	// The votes in Held have marked their pairs pending.
	isStored := func(tally *wire.Tally) bool {
		return tally.Held.Count() >= params.GetQuorum() ||
			tally.Held.Intersect(tally.Live).Count() >= params.GetDecodeThreshold()
	}
	var (
		isTransferred, isAbandonmentHandled bool
		quorumTime                          time.Time
	)
	put := operation{
		Target: request.Target, needsContent: true, onWait: releaseFollowers,
		// A request that names a reservation repeats one that has passed this check. Another tombstone could void that reservation.
		withPublicWrites: request.isPrivate() && request.NamedReservationCount == 0,
		isLikelyFirst:    releaseFollowers != nil && content.Layout.Size <= maxFirstWriteSize,
		isIndependentOf:  func(_ []blob.Record, tally *wire.Tally) bool { return !request.hasConflict(tally) },
		// The first quorum to vote need not be the one that holds the pairs.
		isDecided: func(tally *wire.Tally) bool {
			if !request.isDecided(tally) {
				return false
			}
			quorumTime = cmp.Or(quorumTime, time.Now())
			return isStored(tally) || tally.Answered.Subtract(tally.Held).Count() >= params.GetDecodeThreshold() ||
				time.Since(quorumTime) >= spareReplyTimeout
		},
		makePlan: func(tally *wire.Tally) (plan, error) {
			// The first quorum to vote may have few of the denials.
			mayBecomePublic := request.isPrivate() &&
				(!tally.Abandoned.IsEmpty() && tally.Held.Count() < params.GetDecodeThreshold() || mayHaveFailedPublicWrite(tally))
			if !isAbandonmentHandled && (mayBecomePublic || tally.Abandoned.Count() >= params.GetDecodeThreshold()) {
				return plan{}, errAbandoned
			}
			result, err := request.planReference(tally, description)
			err = cmp.Or(err, u.lookUpDefaultVisibility(ctx, result, request.Target, tally))
			result.content, result.metadata, result.hasCallerClosed = content, metadata, request.HasCallerClosed
			if isStored(tally) {
				result.held = committee.NewFullSet(params.ShardCount)
			} else {
				result.held, isTransferred = tally.Held, true
			}
			return result, err
		},
	}
	certificate, err := u.runOperation(ctx, put)
	if errors.Is(err, errAbandoned) && !errors.Is(err, ErrUnavailable) {
		if err = u.deleteAbandonedRecords(ctx, request); err == nil {
			isAbandonmentHandled, put.isLikelyFirst = true, false
			certificate, err = u.runOperation(ctx, put)
		}
	}
	if err == nil && isTransferred && u.config.OnStored != nil && content.Layout.GetGroupCount() == 1 {
		u.config.OnStored(certificate.Record, certificate.Epoch, content.ReadAll)
	}
	return certificate, err
}
