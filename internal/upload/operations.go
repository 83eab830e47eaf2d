package upload

import (
	"context"
	"io"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// NoTTL is the time to live of a blob that never expires.
const NoTTL time.Duration = 0

// PutRequest describes a blob to store.
type PutRequest struct {
	// Body is read until io.EOF. The caller limits its length to at most blob.MaxSize.
	Body io.Reader
	// TTL counts from the commit. A blob that is already stored keeps a later expiry.
	TTL time.Duration
	// CheckID, if set, is called before anything is sent to a node. Its error is returned unchanged.
	CheckID func(blob.ID) error
	// DetectMediaType, if set, maps the first 512 bytes of the content to Record.MediaType.
	DetectMediaType func(prefix []byte) uint8
}

// Put stores a blob. It returns as soon as a quorum has acknowledged it, and keeps sending to the
// other shards for a bounded time. The certificate's record has the effective expiry.
func (u *Uploader) Put(ctx context.Context, request PutRequest) (*committee.Certificate, error) {
	params, err := u.getParams()
	if err != nil {
		return nil, err
	}
	admissionContext, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if u.uploadSlots.Acquire(admissionContext, 1) != nil {
		return nil, ErrOverloaded
	}
	defer u.uploadSlots.Release(1)

	content, err := u.spoolBody(ctx, params, request.Body)
	if err != nil {
		return nil, err
	}
	defer content.release()
	record := blob.Record{ID: blob.ComputeID(content.getStripeHashes()), Size: content.layout.Size}
	if request.CheckID != nil {
		if err := request.CheckID(record.ID); err != nil {
			return nil, err
		}
	}
	if request.DetectMediaType != nil {
		record.MediaType = request.DetectMediaType(content.prefix)
	}
	metadata, err := u.buildMetadata(ctx, content)
	if err != nil {
		return nil, err
	}
	record.MetadataHash = metadata.GetHash()

	return u.runOperation(ctx, record.ID, (*wire.Tally).HasQuorum, func(tally *wire.Tally) (plan, error) {
		result := plan{record: record, ttl: &request.TTL, content: content, metadata: metadata}
		switch current := tally.Record; {
		case current == nil:
		case current.IsTombstone():
			result.record.Generation = current.Generation + 1
		default:
			result.record.Generation, result.record.ExpiresAt = current.Generation, current.ExpiresAt
			result.isStored = tally.Held.Intersect(tally.Live).Count() >= params.GetDecodeThreshold()
		}
		return result, nil
	})
}

// Extend makes a live blob expire no earlier than ttl from now, or never if ttl is NoTTL.
func (u *Uploader) Extend(ctx context.Context, id blob.ID, ttl time.Duration) (*committee.Certificate, error) {
	return u.recommitRecord(ctx, id, &ttl)
}

// Certify returns a certificate of a live blob from the current committee.
func (u *Uploader) Certify(ctx context.Context, id blob.ID) (*committee.Certificate, error) {
	return u.recommitRecord(ctx, id, nil)
}

func (u *Uploader) recommitRecord(ctx context.Context, id blob.ID, ttl *time.Duration) (*committee.Certificate, error) {
	// One tombstone rules out a commit, but ErrNotFound has to wait for a quorum (invariant I5).
	isDecided := func(tally *wire.Tally) bool {
		return tally.IsAbsent() || (tally.HasQuorum() && !tally.Record.IsTombstone() &&
			tally.Live.Count() >= tally.Committee.Params.GetDecodeThreshold())
	}
	return u.runOperation(ctx, id, isDecided, func(tally *wire.Tally) (plan, error) {
		if tally.IsAbsent() {
			return plan{}, ErrNotFound
		}
		return plan{record: *tally.Record, ttl: ttl, isStored: true}, nil
	})
}

// Delete returns the certificate of a tombstone. Deleting again succeeds. The error is ErrNotFound
// only for a blob that has never been stored.
func (u *Uploader) Delete(ctx context.Context, id blob.ID) (*committee.Certificate, error) {
	return u.runOperation(ctx, id, (*wire.Tally).HasQuorum, func(tally *wire.Tally) (plan, error) {
		if tally.Record == nil {
			return plan{}, ErrNotFound
		}
		tombstone := *tally.Record
		tombstone.Generation |= 1
		tombstone.ExpiresAt = blob.NoExpiry
		return plan{record: tombstone, isStored: true}, nil
	})
}
