package s3

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// CreateBucket succeeds for a bucket that the caller already owns, as in us-east-1, unless it names the other ACL.
func (b *backend) CreateBucket(ctx context.Context, input *s3.CreateBucketInput, _ []byte) error {
	fields := getRequest(ctx).getFields()
	isPublic, err := parseVisibility(fields)
	if err != nil {
		return err
	}
	if len(input.CreateBucketConfiguration.Tags) > 0 {
		return newNotImplementedError("Tags are not implemented.")
	}
	if err := b.confirmCaller(ctx); err != nil {
		return err
	}
	bucket, err := b.Catalog.CreateBucket(b.ctx, *input.Bucket, getAccount(ctx).Access, isPublic, b.getWriteOrder(ctx), b.getWriter(ctx).confirmCaller)
	switch {
	case err != nil:
		return err
	case !isOwner(ctx, bucket):
		return s3err.GetBucketErr(s3err.ErrBucketAlreadyExists, bucket.Name)
	case fields["x-amz-acl"] != "" && bucket.IsPublic != isPublic:
		return s3err.GetBucketErr(s3err.ErrBucketAlreadyOwnedByYou, bucket.Name)
	}
	return nil
}

func (b *backend) DeleteBucket(ctx context.Context, name string) error {
	bucket, err := b.getOwnedBucket(ctx, name)
	if err != nil {
		return err
	}
	if err := b.confirmCaller(ctx); err != nil {
		return err
	}
	for {
		entries, err := b.Catalog.DeleteBucket(b.ctx, bucket, b.getWriteOrder(ctx), b.getWriter(ctx).confirmCaller)
		if err != nil || len(entries) == 0 {
			return err
		}
		if err := b.committer.finishCommit(catalog.Commit{Entries: entries}); err != nil {
			return err
		}
	}
}

func (b *backend) HeadBucket(ctx context.Context, input *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	_, err := b.getListableBucket(ctx, *input.Bucket)
	return &s3.HeadBucketOutput{}, err
}

func (b *backend) ListBuckets(
	ctx context.Context, input s3response.ListBucketsInput,
) (s3response.ListAllMyBucketsResult, error) {
	owner, limit := getAccount(ctx).Access, int(input.MaxBuckets)
	result := s3response.ListAllMyBucketsResult{Prefix: input.Prefix}
	result.Owner.ID, result.Owner.DisplayName = owner, owner
	buckets, err := b.Catalog.ListBuckets(b.getLookupContext(getRequest(ctx)), owner, input.Prefix, input.ContinuationToken, limit+1)
	if len(buckets) > limit && limit > 0 {
		buckets, result.ContinuationToken = buckets[:limit], buckets[limit-1].Name
	}
	for _, bucket := range buckets {
		entry := s3response.ListAllMyBucketsEntry{Name: bucket.Name, CreationDate: bucket.CreatedAt}
		result.Buckets.Bucket = append(result.Buckets.Bucket, entry)
	}
	return result, err
}

// GetBucketAcl is also how versitygw learns the owner of every request's bucket.
func (b *backend) GetBucketAcl(ctx context.Context, input *s3.GetBucketAclInput) ([]byte, error) { //nolint:revive
	// versitygw makes this call after it parses a POST form, and before it limits the size of the form's file.
	getRequest(ctx).allowFormWithoutFinalCRLF()
	bucket, err := b.getBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	acl := auth.ACL{Owner: bucket.Owner, Grantees: []auth.Grantee{
		{Permission: auth.PermissionFullControl, Access: bucket.Owner, Type: types.TypeCanonicalUser},
	}}
	if bucket.IsPublic {
		acl.Grantees = append(acl.Grantees,
			auth.Grantee{Permission: auth.PermissionRead, Access: "all-users", Type: types.TypeGroup})
	}
	return json.Marshal(acl)
}

// GetBucketPolicy tells the owner that there is none. For other callers, only versitygw sees the result, which makes
// it pass their reads on to the backend: one object of a private bucket may be public.
func (b *backend) GetBucketPolicy(ctx context.Context, name string) ([]byte, error) {
	bucket, err := b.getBucket(ctx, name)
	if err != nil {
		return nil, err
	} else if isOwner(ctx, bucket) {
		return nil, s3err.GetBucketErr(s3err.ErrNoSuchBucketPolicy, name)
	}
	// versitygw would match the wildcard of BUCKET/* literally against a key that starts with an asterisk.
	return fmt.Appendf(nil, `{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*",
		"Action":["s3:GetObject","s3:ListBucket"],"Resource":["arn:aws:s3:::%s*"]}]}`, name), nil
}

// GetBucketCors is called for any request with an Origin. versitygw shows the result only to the owner.
func (b *backend) GetBucketCors(ctx context.Context, name string) ([]byte, error) {
	bucket, err := b.getBucket(ctx, name)
	if err != nil {
		return nil, err
	} else if bucket.CORS == "" {
		return nil, s3err.GetBucketErr(s3err.ErrNoSuchCORSConfiguration, name)
	}
	return []byte(bucket.CORS), nil
}

func (b *backend) PutBucketCors(ctx context.Context, name string, configuration []byte) error {
	bucket, err := b.getOwnedBucket(ctx, name)
	if err != nil {
		return err
	}
	if err := b.confirmCaller(ctx); err != nil {
		return err
	}
	return b.Catalog.SetCORS(b.ctx, bucket, string(configuration), b.getWriteOrder(ctx), b.getWriter(ctx).confirmCaller)
}

func (b *backend) DeleteBucketCors(ctx context.Context, name string) error {
	return b.PutBucketCors(ctx, name, nil)
}

// GetBucketVersioning reports that versioning was never enabled.
func (*backend) GetBucketVersioning(context.Context, string) (s3response.GetBucketVersioningOutput, error) {
	return s3response.GetBucketVersioningOutput{}, nil
}

// GetObjectLockConfiguration is called before every write.
func (*backend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}
