package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/internal/blob"
)

// Upload is a multipart upload. It stays in the catalog until ExpiresAt, also once it is complete.
type Upload struct {
	ID                   string
	Key                  string
	CreatedAt, ExpiresAt time.Time
	IsComplete           bool
	// Object is the template of the result: its visibility, headers, and checksum without a value.
	// Once the upload is complete, it is the result.
	Object Object
}

// Part is a range of a blob, which the upload's part reference keeps.
type Part struct {
	Digest
	Number     int32     `json:"number"`
	BlobID     blob.ID   `json:"blob_id"`
	BlobSize   int64     `json:"blob_size"`
	Offset     int64     `json:"offset"`
	ModifiedAt time.Time `json:"modified_at"`
	// SelfCopyOrigin is the GetOrigin of the object that the part was copied from, if that had the key of its upload.
	SelfCopyOrigin string `json:"self_copy_origin,omitempty"`
	// IsUnconditionalSelfCopy is set if the request did not name the ETag of that object.
	IsUnconditionalSelfCopy bool `json:"is_unconditional_self_copy,omitempty"`
	// IsPrivateCopy is set if the part was copied from a private object of any key.
	IsPrivateCopy bool `json:"is_private_self_copy,omitempty"`
}

const selectUploads = "SELECT id, object_key, created_at, expires_at, is_complete, details FROM uploads"

func (u *Upload) getColumns() []any {
	return []any{&u.ID, &u.Key, &u.CreatedAt, &u.ExpiresAt, &u.IsComplete, jsonColumn{&u.Object}}
}

func (p *Part) getColumns() []any { return []any{jsonColumn{p}} }

// GetPartReference returns the name of the reference to each blob of the upload's parts.
func (u *Upload) GetPartReference() string { return blob.PartPrefix + u.ID }

// CreateUpload sets the InitialOrigin and InitialSequence of upload, and adds it.
func (c *Catalog) CreateUpload(ctx context.Context, bucket *Bucket, upload *Upload) error {
	return c.changeKey(ctx, bucket, upload.Key, func(t *transaction) error {
		current, err := t.findObject(bucket, upload.Key)
		if err != nil {
			return err
		}
		last, err := findLastWrite(t.ctx, t, writeTarget{bucket, upload.Key, ""})
		if err != nil {
			return err
		}
		upload.Object.InitialSequence = &last.Sequence
		if upload.Object.InitialOrigin = new(""); current != nil {
			upload.Object.InitialOrigin = new(current.GetOrigin())
		}
		return t.runStatement(`INSERT INTO uploads (id, object_key, created_at, expires_at, is_complete, details,
			bucket_id) VALUES ($1, $2, $3, $4, $5, $6, $7)`, append(upload.getColumns(), bucket.ID)...)
	})
}

// GetUpload returns an upload that has not expired. It may be complete.
func (c *Catalog) GetUpload(ctx context.Context, bucket *Bucket, key, id string) (*Upload, error) {
	return queryRow[Upload](ctx, c, s3err.GetNoSuchUploadErr(id),
		selectUploads+" WHERE id = $1 AND bucket_id = $2 AND object_key = $3 AND expires_at > $4",
		id, bucket.ID, key, c.GetEarliestTime())
}

// SelectEndedUploads returns those of ids that name no upload in progress.
func (c *Catalog) SelectEndedUploads(ctx context.Context, ids []string) ([]string, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	placeholders, arguments := make([]string, len(ids)), make([]any, len(ids))
	for index, id := range ids {
		placeholders[index], arguments[index] = fmt.Sprintf("$%d", index+1), id
	}
	uploads, err := queryRows[Upload](ctx, c, selectUploads+" WHERE NOT is_complete AND id IN ("+strings.Join(placeholders, ", ")+")", arguments...)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		return slices.ContainsFunc(uploads, func(upload Upload) bool { return upload.ID == id })
	}), nil
}

// changeUpload runs change if upload is still in progress.
func (c *Catalog) changeUpload(
	ctx context.Context, bucket *Bucket, upload *Upload, change func(*transaction) error,
) error {
	return c.changeKey(ctx, bucket, upload.Key, func(t *transaction) error {
		// The update changes nothing, but locks the row against DeleteExpiredUploads.
		if err := t.requireChange(s3err.GetNoSuchUploadErr(upload.ID),
			"UPDATE uploads SET created_at = created_at WHERE id = $1 AND NOT is_complete", upload.ID); err != nil {
			return err
		}
		return change(t)
	})
}

// RecordPartBlob precedes the add of the upload's part reference to the blob id, so that the end of upload deletes that
// reference even if its part has failed or been replaced.
func (c *Catalog) RecordPartBlob(ctx context.Context, bucket *Bucket, upload *Upload, id blob.ID) error {
	return c.changeUpload(ctx, bucket, upload, func(t *transaction) error {
		return t.runStatement("INSERT INTO part_blobs VALUES ($1, $2) ON CONFLICT DO NOTHING", upload.ID, &id)
	})
}

// PutPart adds or replaces part, unless all parts would then exceed maxTotalSize. The reference to the blob of a
// replaced part may be shared with other parts, so it lasts until the upload ends. That of part is deleted if the upload has ended.
func (c *Catalog) PutPart(ctx context.Context, bucket *Bucket, upload *Upload, part Part, order Order, maxTotalSize int64) error {
	target := writeTarget{bucket, upload.Key, fmt.Sprintf("%s/%d", upload.ID, part.Number)}
	isOpen := false
	err := c.changeUpload(ctx, bucket, upload, func(t *transaction) error {
		isOpen = true
		current, err := queryRow[Part](t.ctx, t, nil, "SELECT details FROM parts WHERE upload_id = $1 AND number = $2", upload.ID, part.Number)
		if err != nil {
			return err
		}
		if isSkipped, err := t.orderWrite(target, writeAttempt{
			orderedWrite: orderedWrite{order, overwrite}, blobID: part.BlobID,
			canSkip: func(writeKind) bool {
				return current != nil && current.BlobID == part.BlobID && current.Offset == part.Offset && current.Digest == part.Digest
			},
		}); isSkipped || err != nil {
			return err
		}
		if err := t.runStatement(`INSERT INTO parts VALUES ($1, $2, $3, $4, $5) ON CONFLICT (upload_id, number)
			DO UPDATE SET size = excluded.size, blob_id = excluded.blob_id, details = excluded.details`,
			upload.ID, part.Number, part.Size, &part.BlobID, jsonColumn{&part}); err != nil {
			return err
		}
		totalSize, err := queryRow[number](t.ctx, t, nil,
			"SELECT CAST(sum(size) AS BIGINT) FROM parts WHERE upload_id = $1", upload.ID)
		if err == nil && int64(*totalSize) > maxTotalSize {
			return s3err.GetEntityTooLargeErr(int64(*totalSize), maxTotalSize)
		}
		return err
	})
	if !isOpen && !IsUnavailable(err) {
		_ = c.runTransaction(ctx, func(t *transaction) error { // Otherwise the reference expires.
			return t.queueGarbage(bucket.Name, Reference{upload.GetPartReference(), part.BlobID, bucket.Owner}, dueNow)
		})
	}
	return c.recordDateRefusal(ctx, target, order, err)
}

// ListParts returns up to limit parts whose numbers exceed after, in order.
func (c *Catalog) ListParts(ctx context.Context, upload *Upload, after, limit int) ([]Part, error) {
	return queryRows[Part](ctx, c,
		"SELECT details FROM parts WHERE upload_id = $1 AND number > $2 ORDER BY number LIMIT $3",
		upload.ID, after, limit)
}

// AbortUpload removes an upload in progress, and queues the deletion of its parts. It calls confirmCaller with the
// upload locked.
func (c *Catalog) AbortUpload(ctx context.Context, bucket *Bucket, upload *Upload, confirmCaller func() error) error {
	return c.changeUpload(ctx, bucket, upload, func(t *transaction) error {
		if err := confirmCaller(); err != nil {
			return err
		}
		if err := t.deleteParts(bucket, upload); err != nil {
			return err
		}
		return t.runStatement("DELETE FROM uploads WHERE id = $1", upload.ID)
	})
}

// CompleteUpload is PutObject that also marks upload as complete and queues the deletion of its parts.
func (c *Catalog) CompleteUpload(ctx context.Context, bucket *Bucket, upload *Upload, object *Object, write Write) (commit Commit, err error) {
	err = c.changeUpload(ctx, bucket, upload, func(t *transaction) (err error) {
		if commit, err = t.writeKey(bucket, object.Key, object, write); err != nil {
			return err
		}
		if err := t.deleteParts(bucket, upload); err != nil {
			return err
		}
		return t.runStatement("UPDATE uploads SET is_complete = TRUE, details = $1 WHERE id = $2",
			jsonColumn{object}, upload.ID)
	})
	return commit, c.recordDateRefusal(ctx, writeTarget{bucket, object.Key, ""}, write.Order, err)
}

// deleteParts makes the references of the parts due at once, since a restore aborts all uploads.
func (t *transaction) deleteParts(bucket *Bucket, upload *Upload) error {
	if err := t.runStatement(`INSERT INTO garbage SELECT $1, blob_id, $2, $3, 0 FROM (
		SELECT blob_id FROM parts WHERE upload_id = $4 UNION SELECT blob_id FROM part_blobs WHERE upload_id = $4) AS blobs`,
		upload.GetPartReference(), bucket.Owner, bucket.Name, upload.ID); err != nil {
		return err
	} else if err := t.runStatement("DELETE FROM part_blobs WHERE upload_id = $1", upload.ID); err != nil {
		return err
	}
	return t.runStatement("DELETE FROM parts WHERE upload_id = $1", upload.ID)
}

// DeleteExpiredUploads removes up to limit expired uploads. The references of their parts expire by themselves.
func (c *Catalog) DeleteExpiredUploads(ctx context.Context, limit int) error {
	return c.runStatement(ctx,
		"DELETE FROM uploads WHERE id IN (SELECT id FROM uploads WHERE expires_at <= $1 LIMIT $2)", c.GetEarliestTime(), limit)
}
