package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const allUsersURI = "http://acs.amazonaws.com/groups/global/AllUsers"

// PutObjectAcl makes an object public or private, by key and by ID.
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
	if err := b.prepareVisibilityChange(ctx, bucket, *input.Key, isPublic); err != nil {
		return err
	}
	if err := b.committer.confirmWriter(b.getWriter(ctx)); err != nil {
		return err
	}
	object, commit, err := b.Catalog.SetVisibility(b.ctx, bucket, *input.Key, isPublic, b.getWriteOrder(ctx))
	if err != nil {
		return err
	}
	getRequest(ctx).Set(blobIDHeader, object.BlobID.String())
	getRequest(ctx).isSkipped = commit.IsSkipped
	return b.committer.finishCommit(commit)
}

// prepareVisibilityChange refuses to publish a blocked object.
func (b *backend) prepareVisibilityChange(ctx context.Context, bucket *catalog.Bucket, key string, isPublic bool) error {
	object, err := b.getReadableObject(ctx, bucket.Name, key, getRequest(ctx).getVersionID())
	if err != nil || !isPublic {
		return err
	}
	err = b.committer.checkPublishable(b.gateways.getReader(object, bucket.Owner), object.BlobID)
	if errors.Is(err, errBlobDeleted) {
		if current, err := b.Catalog.FindObject(b.ctx, bucket, key); err != nil {
			return err
		} else if current == nil || current.Reference != object.Reference {
			return catalog.ErrObjectChanged
		}
	}
	return err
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
