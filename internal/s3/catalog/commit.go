package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/versity/versitygw/s3err"
)

// ErrObjectChanged means that another request has changed an object during its publication, or a copy onto its own key.
// Clients do not retry it.
var ErrObjectChanged error = s3err.APIError{
	Code: "OperationAborted", Description: "The object changed during the request.", HTTPStatusCode: http.StatusConflict,
}

// Precondition receives the current object of a key, or nil. Its error cancels the write.
type Precondition func(current *Object) error

// Write describes the request that writes or deletes a key.
type Write struct {
	Order Order
	// Check is nil for an unconditional write.
	Check Precondition
	// IsPublication is set if the write copies its own key and names a public ACL.
	IsPublication bool
	// BaseSequence, if set, refuses the write with ErrObjectChanged once its key has a write with a higher sequence.
	BaseSequence *int64
	// IsPending is set if BeginWrite has recorded the object's reference. The write is refused once that record has been released.
	IsPending bool
}

// Commit is the result of a write.
type Commit struct {
	// Entries are all that the key has in the outbox. The caller must execute them before it reports success.
	Entries []Entry
	// Moves are the references through which a signed token still reads earlier content of the key. The caller must move them
	// before it reports success.
	Moves []Reference
	// IsSkipped is set if the write changes nothing: an earlier attempt has committed, or a later write has had its effect.
	IsSkipped bool
	// AwaitsRetry accompanies the ErrOvertaken of a deletion whose next attempt can show that its client's clock is slow.
	AwaitsRetry bool
}

// PutObject adds or replaces object, whose retention reference exists and is named by NewRetentionName.
func (c *Catalog) PutObject(ctx context.Context, bucket *Bucket, object *Object, write Write) (commit Commit, err error) {
	err = c.changeKey(ctx, bucket, object.Key, func(t *transaction) (err error) {
		commit, err = t.writeKey(bucket, object.Key, object, write)
		return err
	})
	return commit, c.recordDateRefusal(ctx, writeTarget{bucket, object.Key, ""}, write.Order, err)
}

// DeleteObject removes the object of key, if there is one.
func (c *Catalog) DeleteObject(ctx context.Context, bucket *Bucket, key string, write Write) (commit Commit, err error) {
	if len(key) > MaxKeySize { // Such a key has no object, and may exceed the limit of an index.
		return Commit{}, nil
	}
	err = c.changeKey(ctx, bucket, key, func(t *transaction) (err error) {
		commit, err = t.writeKey(bucket, key, nil, write)
		return err
	})
	_, isDateRefusal := errors.AsType[dateRefusal](err)
	commit.AwaitsRetry = isDateRefusal && write.Order.Invocation.canRetry()
	return commit, c.recordDateRefusal(ctx, writeTarget{bucket, key, ""}, write.Order, err)
}

// deletionPart is the part under which last_writes keeps the last deletion of a key's object, also after later writes.
const deletionPart = "deletion"

// WasDeletedAfter reports whether the key of object has been deleted since the write of object, within maxWriteDuration.
func (c *Catalog) WasDeletedAfter(ctx context.Context, bucket *Bucket, object *Object) (bool, error) {
	name, _ := ParseName(object.Reference)
	deletion, err := findLastWrite(ctx, c, writeTarget{bucket, object.Key, deletionPart})
	return deletion.Sequence > name.Sequence, err
}

func isPrivate(object *Object) bool { return object != nil && !object.IsPublic }

// isSameObject reports whether a client can distinguish next from current only by its modification time. current may be nil.
func isSameObject(current, next *Object) bool {
	return current != nil && current.BlobID == next.BlobID && current.ETag == next.ETag && current.IsPublic == next.IsPublic &&
		maps.EqualFunc(current.Headers, next.Headers, bytes.Equal) && current.Checksum == next.Checksum && slices.Equal(current.Parts, next.Parts)
}

// writeKey replaces the object of key with next, which is nil for a deletion.
func (t *transaction) writeKey(bucket *Bucket, key string, next *Object, write Write) (commit Commit, _ error) {
	current, err := t.findObject(bucket, key)
	if err != nil {
		return commit, err
	}
	ordered := writeAttempt{
		orderedWrite: orderedWrite{write.Order, overwrite}, replacesObject: current != nil,
		isPublication: write.IsPublication, baseSequence: write.BaseSequence,
	}
	ordered.canSkip = func(last writeKind) bool {
		if next != nil {
			return isSameObject(current, next)
		}
		// The object that the deletion addressed is gone, and the key's object has not inherited its privacy.
		return last == overwrite || !isPrivate(current)
	}
	if next != nil {
		next = new(*next)
		if ordered.blobID = next.BlobID; next.IsPublic && next.FollowsBucket {
			next.IsPublic, ordered.kind = !isPrivate(current), privacyKeepingOverwrite
		}
		if current != nil && next.ModifiedAt.Before(current.ModifiedAt) {
			next.ModifiedAt = current.ModifiedAt
		}
		if write.IsPending {
			if err := t.requireChange(ErrWriteExpired, deletePendingWrite, next.Reference, &next.BlobID); err != nil {
				return commit, err
			}
		}
		// A repeated completion has a higher sequence than the reference that it commits.
		if name, _ := ParseName(next.Reference); name.Sequence < write.Order.Sequence {
			if err := t.checkSequence(name.Sequence); err != nil {
				return commit, err
			}
		}
	}
	if write.Check != nil {
		if err := checkPrecondition(t.ctx, t, writeTarget{bucket, key, ""}, write.Order, write.Check, current); err != nil {
			return commit, err
		}
		ordered.kind = dependentWrite
	}
	if commit.IsSkipped, err = t.orderWrite(writeTarget{bucket, key, ""}, ordered); err != nil {
		return commit, err
	} else if !commit.IsSkipped {
		if err = t.replaceObject(bucket, current, next); err == nil && current != nil && next == nil {
			err = t.saveLastWrite(writeTarget{bucket, key, deletionPart}, ordered.orderedWrite)
		}
		current = next
	} else if next != nil {
		err = t.queueGarbage(bucket.Name, Reference{next.Reference, next.BlobID, bucket.Owner}, dueNow)
	}
	if err != nil {
		return commit, err
	}
	if commit.Moves, err = t.listMoves(bucket.ID, key, current); err != nil {
		return commit, err
	}
	commit.Entries, err = t.listEntries(bucket.ID, key)
	return commit, err
}

// SetVisibility publishes or withdraws the object of key, and returns it.
func (c *Catalog) SetVisibility(
	ctx context.Context, bucket *Bucket, key string, isPublic bool, order Order,
) (current *Object, commit Commit, err error) {
	target := writeTarget{bucket, key, ""}
	err = c.changeKey(ctx, bucket, key, func(t *transaction) (err error) {
		if current, err = t.findObject(bucket, key); err != nil {
			return err
		}
		write := writeAttempt{orderedWrite: orderedWrite{order, dependentWrite}, replacesObject: true, isPublication: isPublic}
		if current != nil {
			write.blobID = current.BlobID
		}
		commit.IsSkipped, err = t.orderWrite(target, write)
		switch {
		case isPublic && errors.Is(err, ErrWriteExpired):
			return ErrObjectChanged // A retry could undo a withdrawal, or publish a replacement.
		case err != nil || current == nil:
			return cmp.Or[error](err, s3err.GetAPIError(s3err.ErrNoSuchKey))
		case commit.IsSkipped && current.IsPublic != isPublic:
			return ErrObjectChanged
		case current.IsLegacy && !isPublic:
			if err := t.withdrawLegacyObject(bucket, current); err != nil {
				return err
			}
		case !commit.IsSkipped:
			next := *current
			next.IsPublic = isPublic
			if err := t.replaceObject(bucket, current, &next); err != nil {
				return err
			}
		}
		commit.Entries, err = t.listEntries(bucket.ID, key)
		return err
	})
	return current, commit, c.recordDateRefusal(ctx, target, order, err)
}

// replaceObject writes the row, the garbage and the outbox. Either object may be nil. It sets next.Grant.
func (t *transaction) replaceObject(bucket *Bucket, current, next *Object) error {
	keepsGrant := current != nil && next != nil && current.IsPublic && next.IsPublic && current.BlobID == next.BlobID
	if current != nil && current.IsPublic && !keepsGrant {
		if err := t.endGrant(bucket.ID, current.Key, Reference{current.Grant, current.BlobID, bucket.Owner}); err != nil {
			return err
		}
	}
	if current != nil && (next == nil || next.Reference != current.Reference) {
		released := Reference{current.Reference, current.BlobID, bucket.Owner}
		if err := t.queueKeyMove(bucket.ID, current.Key, released, next == nil || next.BlobID != current.BlobID); err != nil {
			return err
		}
		if err := t.saveGarbage(bucket.Name, released, t.catalog.GetLatestTime()); err != nil {
			return err
		}
	}
	if next == nil {
		if current == nil {
			return nil
		}
		return t.runStatement("DELETE FROM objects WHERE bucket_id = $1 AND object_key = $2", bucket.ID, current.Key)
	}
	if next.Grant = ""; keepsGrant {
		next.Grant = current.Grant
	} else if next.IsPublic {
		next.Grant = t.catalog.newGrantName()
	}
	if next.IsPublic {
		if err := t.queueAdd(bucket.ID, next.Key, Reference{next.Grant, next.BlobID, bucket.Owner}); err != nil {
			return err
		}
	}
	return t.saveObject(bucket, next)
}

func (t *transaction) saveObject(bucket *Bucket, object *Object) error {
	return t.runStatement(`INSERT INTO objects (bucket_id, `+objectColumns+`) VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)
		ON CONFLICT (bucket_id, object_key) DO UPDATE SET size = excluded.size, etag = excluded.etag,
		modified_at = excluded.modified_at, blob_id = excluded.blob_id, reference = excluded.reference,
		is_public = excluded.is_public, details = excluded.details, grant_name = excluded.grant_name`,
		append([]any{bucket.ID}, encodeLegacyObject(object).getColumns()...)...)
}
