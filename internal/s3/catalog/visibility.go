package catalog

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"
)

// ErrObjectChanged means that another request has changed an object during a change of its visibility, or a copy onto its own key.
var ErrObjectChanged = s3err.APIError{
	Code: "OperationAborted", Description: "The object changed during the request, or the request's reservation expired.",
	HTTPStatusCode: http.StatusConflict,
}

// A change of visibility replaces the reference s3/NAME with s3/NAME/1, s3/NAME/2 and so on, so that a restored
// catalog can derive the references that it lacks. No number is given out twice.

// MarkerInterval is the distance between the numbers of markers, which are never given out. A change gives each marker that
// it passes a tombstone, so that fewer than MarkerInterval consecutive numbers before its own are absent from the cluster.
const MarkerInterval = 16

// ListMarkersBefore returns the names of the markers between the references of o and next.
func (o *Object) ListMarkersBefore(next *Object) (names []string) {
	_, number := o.splitReference()
	_, nextNumber := next.splitReference()
	for number += MarkerInterval - number%MarkerInterval; number < nextNumber; number += MarkerInterval {
		names = append(names, o.GetNumberedReference(number))
	}
	return names
}

// ListLaterReferences returns the names that follow o.Reference, up to skipCount numbers after o.ReferenceNumber, the last one first.
func (o *Object) ListLaterReferences(skipCount int) (names []string) {
	_, currentNumber := o.splitReference()
	for number := o.ReferenceNumber + skipCount; number > currentNumber; number-- {
		names = append(names, o.GetNumberedReference(number))
	}
	return names
}

// splitReference returns the name of the object's first reference, and the number of its current one.
func (o *Object) splitReference() (firstName string, number int) {
	if strings.Count(o.Reference, "/") < 2 {
		return o.Reference, 0
	}
	index := strings.LastIndex(o.Reference, "/")
	number, _ = strconv.Atoi(o.Reference[index+1:]) // GetNumberedReference has written it.
	return o.Reference[:index], number
}

// HasUncommittedReference reports whether AllocateReference has given out a later number than that of o.Reference.
func (o *Object) HasUncommittedReference() bool {
	_, number := o.splitReference()
	return o.ReferenceNumber > number
}

// hasSameOrigin reports whether other, which may be nil, differs from o only by changes of visibility.
func (o *Object) hasSameOrigin(other *Object) bool {
	return other != nil && o.GetOrigin() == other.GetOrigin()
}

// GetOrigin identifies the write that created o. A change of visibility keeps it.
func (o *Object) GetOrigin() string { return o.GetNumberedReference(1) }

// GetNumberedReference returns the name of the object's reference with number, which is at least 1.
func (o *Object) GetNumberedReference(number int) string {
	firstName, _ := o.splitReference()
	return fmt.Sprintf("%s/%d", firstName, number)
}

// BeginVisibilityChange returns the object of key, or nil, once the synchronous replicas have it. It counts as a change
// of the key even if the object already has that visibility. Unless isPublic is set, it makes the unfinished public
// writes of the key with the object's blob fail, and their references due now.
func (c *Catalog) BeginVisibilityChange(
	ctx context.Context, bucket *Bucket, key string, isPublic bool,
) (current *Object, err error) {
	err = c.changeKey(ctx, bucket, key, func(t *transaction) (err error) {
		if current, err = findObject(t.ctx, t, bucket, key); current == nil {
			return err
		}
		if !isPublic {
			if err := t.runStatement("UPDATE unused_references SET is_claimed = TRUE, due_at = $1 WHERE "+isPublicReservation,
				time.Now(), &current.BlobID, bucket.ID, key); err != nil {
				return err
			}
			if err := t.recordWithdrawal(bucket, current); err != nil {
				return err
			}
		}
		if err := t.supersedeReservations(bucket, key); err != nil {
			return err
		}
		return t.requireReplication()
	})
	return current, err
}

// recordWithdrawal marks the uncommitted references of object as withdrawn. Their reservations may already be deleted.
func (t *transaction) recordWithdrawal(bucket *Bucket, object *Object) error {
	if !object.HasUncommittedReference() {
		return nil
	}
	object.WithdrawnNumber = object.ReferenceNumber
	return t.saveDetails(bucket, object)
}

func (t *transaction) saveDetails(bucket *Bucket, object *Object) error {
	return t.runStatement("UPDATE objects SET details = $1 WHERE bucket_id = $2 AND object_key = $3",
		jsonColumn{&object.Details}, bucket.ID, object.Key)
}

// IsPublicationRetryable reports whether the key still has the reference of current, and no withdrawal has followed the
// allocation of the reference of next. Otherwise a retry of that failed publication would undo another request.
func (c *Catalog) IsPublicationRetryable(ctx context.Context, bucket *Bucket, current, next *Object) (bool, error) {
	latest, err := c.FindObject(ctx, bucket, current.Key)
	_, number := next.splitReference()
	return latest != nil && latest.Reference == current.Reference && latest.WithdrawnNumber < number, err
}

// changeObject passes the latest row of current to change, unless that has another reference.
func (c *Catalog) changeObject(
	ctx context.Context, bucket *Bucket, current *Object, change func(t *transaction, latest *Object) error,
) error {
	return c.changeKey(ctx, bucket, current.Key, func(t *transaction) error {
		latest, err := findObject(t.ctx, t, bucket, current.Key)
		if err != nil {
			return err
		} else if latest == nil || latest.Reference != current.Reference {
			return ErrObjectChanged
		}
		return change(t, latest)
	})
}

// AllocateReference returns the name of the next reference of current, after it has left out skipCount numbers.
func (c *Catalog) AllocateReference(
	ctx context.Context, bucket *Bucket, current *Object, skipCount int,
) (name string, err error) {
	err = c.changeObject(ctx, bucket, current, func(t *transaction, latest *Object) error {
		if latest.ReferenceNumber += skipCount + 1; latest.ReferenceNumber%MarkerInterval == 0 {
			latest.ReferenceNumber++
		}
		name = latest.GetNumberedReference(latest.ReferenceNumber)
		return t.saveDetails(bucket, latest)
	})
	return name, err
}

// ReplaceReference is PutObject that gives current only the reference and the visibility of next. It also makes the
// references between theirs due now.
func (c *Catalog) ReplaceReference(
	ctx context.Context, bucket *Bucket, current, next *Object, confirmCaller func() error,
) error {
	return c.changeObject(ctx, bucket, current, func(t *transaction, object *Object) error {
		object.Reference, object.IsPublic, object.IsRepair = next.Reference, next.IsPublic, next.IsRepair
		if err := t.putObject(bucket, object, func(*Object) error { return nil }, confirmCaller); err != nil {
			return err
		}
		_, nextNumber := next.splitReference()
		if err := t.queueNumberedReferences(bucket.Owner, current, nextNumber, withdrawalPriority); err != nil {
			return err
		}
		if !current.IsPublic {
			return nil
		}
		return t.prioritizeDeletion(current.Reference, withdrawalPriority)
	})
}

// queueNumberedReferences makes the references of object due now that follow its own and precede endNumber.
func (t *transaction) queueNumberedReferences(owner string, object *Object, endNumber int, priority int) error {
	_, currentNumber := object.splitReference()
	for number := currentNumber + 1; number < endNumber; number++ {
		name := object.GetNumberedReference(number)
		if err := t.runStatement("INSERT INTO unused_references VALUES ($1, $2, $3, $4, FALSE) ON CONFLICT DO NOTHING",
			name, &object.BlobID, owner, time.Now()); err != nil {
			return err
		}
		if err := t.prioritizeDeletion(name, priority); err != nil {
			return err
		}
	}
	return nil
}
