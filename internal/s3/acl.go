package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const allUsersURI = "http://acs.amazonaws.com/groups/global/AllUsers"

// PutObjectAcl makes an object public or private, by key and by ID. A public reference cannot become private, so
// either change replaces the reference.
func (b *backend) PutObjectAcl(ctx context.Context, input *s3.PutObjectAclInput) error { //nolint:revive
	bucket, err := b.getOwnedBucket(ctx, *input.Bucket)
	if err != nil {
		return err
	}
	fields := getRequest(ctx).getFields()
	isPublic, err := parseVisibility(fields)
	if err == nil && fields["x-amz-acl"] == "" {
		err = checkPrivateACLDocument(getRequest(ctx).BodyRaw(), bucket.Owner)
	}
	if err != nil {
		return err
	}
	isVisited := false
	return b.visitReadableObject(ctx, bucket.Name, *input.Key, getRequest(ctx).getVersionID(), func(*catalog.Object) error {
		if isVisited && isPublic { // Another request has changed the object since the first visit.
			return catalog.ErrObjectChanged
		}
		isVisited = true
		isRepeatable, err := b.changeVisibility(ctx, bucket, *input.Key, isPublic)
		if isRepeatable && errors.Is(err, catalog.ErrObjectChanged) {
			_, err = b.changeVisibility(ctx, bucket, *input.Key, isPublic)
		}
		return err
	})
}

// checkPrivateACLDocument accepts only the document that GetObjectAcl returns for a private object. s3cmd sends that of the
// source after a copy, and ignores NotImplemented. That of a public source would publish a copy that was requested as private.
func checkPrivateACLDocument(content []byte, owner string) error {
	type grant struct {
		ID         string `xml:"Grantee>ID"`
		URI        string `xml:"Grantee>URI"`
		Permission string
	}
	var document struct {
		XMLName xml.Name `xml:"AccessControlPolicy"`
		OwnerID string   `xml:"Owner>ID"`
		Grants  []grant  `xml:"AccessControlList>Grant"`
	}
	err := xml.Unmarshal(content, &document)
	if err != nil || cmp.Or(document.OwnerID, owner) != owner || !slices.Equal(document.Grants, []grant{{ID: owner, Permission: "FULL_CONTROL"}}) {
		return newNotImplementedError("Only the canned ACLs private and public-read, and the document of private, are implemented.")
	}
	return nil
}

// changeVisibility also reports whether to repeat it after a conflict, which repairRestoredObject may have caused. That
// replaces dead references, and withdraws outdated objects. A publication is never repeated, since it could undo a
// withdrawal or publish a replacement.
func (b *backend) changeVisibility(ctx context.Context, bucket *catalog.Bucket, key string, isPublic bool) (isRepeatable bool, _ error) {
	current, err := b.Catalog.BeginVisibilityChange(b.ctx, bucket, key, isPublic)
	if err != nil {
		return false, err
	} else if current == nil {
		return false, errNoSuchKey
	}
	getRequest(ctx).Set(blobIDHeader, current.BlobID.String())
	isLive, _, err := getReferenceState(b.ctx, b.getClient(ctx), current, current.Reference)
	if err != nil {
		return false, b.translateGatewayError(err)
	}
	skipCount, isOutdated, err := b.findLostReferences(b.ctx, b.getClient(ctx), current, isLive)
	if err != nil || !isOutdated && current.IsPublic == isPublic {
		return false, err
	}
	return isOutdated && !isPublic, b.replaceReference(b.getWriter(ctx), bucket, current, isPublic, skipCount)
}

// replaceReference gives current a new reference, and deletes the skipCount references that would have preceded it.
func (b *backend) replaceReference(
	w writer, bucket *catalog.Bucket, current *catalog.Object, isPublic bool, skipCount int,
) (err error) {
	next, cluster := *current, b.accounts.getClient(w.account.SessionToken)
	next.IsPublic, next.IsRepair = isPublic, w.isRepair
	if next.Reference, err = b.Catalog.AllocateReference(b.ctx, bucket, current, skipCount); err != nil {
		return err
	}
	defer func() {
		// Clients retry these errors, which precede the commit.
		if isPublic && (errors.Is(err, errClusterUnavailable) || errors.Is(err, s3err.GetAPIError(s3err.ErrSlowDown))) {
			if isRetryable, readErr := b.Catalog.IsPublicationRetryable(b.ctx, bucket, current, &next); readErr == nil && !isRetryable {
				err = catalog.ErrObjectChanged
			}
		}
	}()
	if err := writeMarkers(b.ctx, cluster, current, &next); err != nil {
		return b.translateGatewayError(err)
	}
	if _, err := cluster.AddReference(b.ctx, next.BlobID, b.getReferenceOptions(&next)...); err != nil {
		if errors.Is(err, client.ErrNotFound) && !hasGatewayCode(err, "not_found") { // A proxy's 404 does not prove a deletion.
			return errClusterUnavailable
		}
		return b.translateGatewayError(err)
	}
	acceptObject := func(*catalog.Object) error { return nil } // ReserveReference checks a change of visibility.
	startTime := time.Now()
	err = b.commitObject(w, bucket, &next, acceptObject, func() error {
		return b.Catalog.ReplaceReference(b.ctx, bucket, current, &next, w.confirmCaller)
	})
	if !errors.Is(err, catalog.ErrReservationExpired) {
		return err
	}
	// Clients retry err, but not ErrObjectChanged. Only the expiry of the lease may be retried.
	if isPublic && time.Since(startTime) >= catalog.PublicationLeaseDuration {
		if isRetryable, _ := b.Catalog.IsPublicationRetryable(b.ctx, bucket, current, &next); isRetryable {
			return err
		}
	}
	return catalog.ErrObjectChanged
}

// GetObjectAcl writes the response itself, because versitygw's is not the document that clients expect.
func (b *backend) GetObjectAcl( //nolint:revive
	ctx context.Context, input *s3.GetObjectAclInput,
) (*s3.GetObjectAclOutput, error) {
	bucket, err := b.getOwnedBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	object, err := b.getReadableObject(ctx, bucket.Name, *input.Key, getRequest(ctx).getVersionID())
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
		allUsers := grantee{Schema: schema, Type: "Group", URI: allUsersURI}
		document.Grants = append(document.Grants, grant{allUsers, "READ"})
	}
	encoded, err := xml.Marshal(document)
	r := getRequest(ctx)
	r.finishResponse = func() { r.Response().SetBodyString(xml.Header + string(encoded)) }
	return &s3.GetObjectAclOutput{}, err
}
