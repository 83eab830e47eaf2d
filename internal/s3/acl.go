package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// PutObjectAcl makes an object public or private, by key and by ID. A public reference cannot become private, so
// either change replaces the reference.
func (b *backend) PutObjectAcl(ctx context.Context, input *s3.PutObjectAclInput) error { //nolint:revive
	bucket, err := b.getOwnedBucket(ctx, *input.Bucket)
	if err != nil {
		return err
	}
	fields := getRequest(ctx).getFields()
	isPublic, err := parseVisibility(fields)
	switch {
	case err != nil:
		return err
	case fields["x-amz-acl"] == "":
		return newNotImplementedError("Only the canned ACLs private and public-read are implemented.")
	}
	return b.visitReadableObject(ctx, bucket.Name, *input.Key, nil, func(*catalog.Object) error {
		current, err := b.Catalog.BeginVisibilityChange(b.ctx, bucket, *input.Key, isPublic)
		if err != nil {
			return err
		} else if current == nil {
			return errNoSuchKey
		}
		if getRequest(ctx).Set(blobIDHeader, current.BlobID.String()); current.IsPublic == isPublic {
			return nil
		}
		if err = b.invertVisibility(ctx, bucket, current); errors.Is(err, catalog.ErrReservationExpired) {
			return errObjectChanged
		}
		return err
	})
}

var errObjectChanged = newError(http.StatusConflict, "OperationAborted", "The object changed during the request.")

// invertVisibility reserves the new reference before it exists, so that a withdrawal finds it after a crash.
func (b *backend) invertVisibility(ctx context.Context, bucket *catalog.Bucket, current *catalog.Object) error {
	object, w := *current, b.getWriter(ctx)
	object.IsPublic = !current.IsPublic
	options := b.assignReference(&object)
	if err := b.Catalog.ReserveReference(b.ctx, bucket, &object, b.CommitTimeout); err != nil {
		return err
	}
	err := w.confirmCaller()
	if err == nil {
		_, err = b.getClient(ctx).AddReference(b.ctx, object.BlobID, options...)
		err = b.translateGatewayError(err)
	}
	if err != nil {
		_ = b.Catalog.CancelReservation(b.ctx, object.Reference) // Without this, the deletion only comes later.
		return err
	}
	return b.commitReservedObject(w, &object, func() error {
		object.ModifiedAt = current.ModifiedAt
		return b.Catalog.PutObject(b.ctx, bucket, &object, func(latest *catalog.Object) error {
			if latest == nil || latest.Reference != current.Reference {
				return errObjectChanged
			}
			return nil
		}, w.confirmCaller)
	})
}

// GetObjectAcl writes the response itself, because versitygw's is not the document that clients expect.
func (b *backend) GetObjectAcl( //nolint:revive
	ctx context.Context, input *s3.GetObjectAclInput,
) (*s3.GetObjectAclOutput, error) {
	bucket, err := b.getOwnedBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	object, err := b.getReadableObject(ctx, bucket.Name, *input.Key, nil)
	if err != nil {
		return nil, err
	}
	// Some clients find the namespace of xsi:type only on the element itself.
	const schema = "http://www.w3.org/2001/XMLSchema-instance"
	type grantee struct {
		Schema          string `xml:"xmlns:xsi,attr,omitempty"`
		Type            string `xml:"xsi:type,attr,omitempty"`
		ID, DisplayName string `xml:",omitempty"`
		URI             string `xml:",omitempty"`
	}
	type grant struct {
		Grantee    grantee
		Permission string
	}
	document := struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ AccessControlPolicy"`
		Owner   grantee
		Grants  []grant `xml:"AccessControlList>Grant"`
	}{
		Owner:  grantee{ID: bucket.Owner, DisplayName: bucket.Owner},
		Grants: []grant{{grantee{Schema: schema, Type: "CanonicalUser", ID: bucket.Owner}, "FULL_CONTROL"}},
	}
	if object.IsPublic {
		allUsers := grantee{Schema: schema, Type: "Group", URI: "http://acs.amazonaws.com/groups/global/AllUsers"}
		document.Grants = append(document.Grants, grant{allUsers, "READ"})
	}
	encoded, err := xml.Marshal(document)
	r := getRequest(ctx)
	r.finishResponse = func() { r.Response().SetBodyString(xml.Header + string(encoded)) }
	return &s3.GetObjectAclOutput{}, err
}
