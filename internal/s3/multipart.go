package s3

import (
	"context"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/google/uuid"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// maxPartGracePeriod lets a completion that begins just before its upload expires read the parts.
const maxPartGracePeriod = 10 * time.Minute

func (b *backend) CreateMultipartUpload(
	ctx context.Context, input s3response.CreateMultipartUploadInput,
) (output s3response.InitiateMultipartUploadResult, err error) {
	bucket, object, err := b.prepareWrite(ctx, *input.Bucket, *input.Key, preconditions{})
	if err != nil {
		return output, err
	}
	object.Checksum = catalog.Checksum{Algorithm: string(input.ChecksumAlgorithm), Type: string(input.ChecksumType)}
	// Version 7 makes the IDs of a key sort by age, as a listing requires.
	id, err := uuid.NewV7()
	if err != nil {
		return output, err
	}
	now := b.Catalog.GetTime()
	output.Bucket, output.Key, output.UploadId = bucket.Name, object.Key, id.String()
	return output, b.Catalog.CreateUpload(b.ctx, bucket, &catalog.Upload{
		ID: id.String(), Key: object.Key, CreatedAt: now, ExpiresAt: b.Catalog.GetLatestTime().Add(b.UploadExpiry), Object: *object,
	})
}

// getUpload returns an upload in one of the caller's buckets. It may be complete.
func (b *backend) getUpload(ctx context.Context, bucketName, key, id string) (*catalog.Bucket, *catalog.Upload, error) {
	bucket, err := b.getOwnedBucket(ctx, bucketName)
	if err != nil {
		return nil, nil, err
	}
	if _, err := parseVisibility(getRequest(ctx).getFields()); err != nil {
		return nil, nil, err
	}
	upload, err := b.Catalog.GetUpload(b.ctx, bucket, key, id)
	return bucket, upload, err
}

func (b *backend) getOpenUpload(
	ctx context.Context, bucketName, key, id string,
) (*catalog.Bucket, *catalog.Upload, error) {
	bucket, upload, err := b.getUpload(ctx, bucketName, key, id)
	if err == nil && upload.IsComplete {
		err = s3err.GetNoSuchUploadErr(id)
	}
	return bucket, upload, err
}

// getPartOptions describes the reference of a part. It expires soon after its upload, whatever the catalog holds.
func (b *backend) getPartOptions(bucket *catalog.Bucket, upload *catalog.Upload) []client.Option {
	return []client.Option{
		// A part that arrives after the end of upload must not revive the reference that this end has deleted.
		client.WithReservationCheck(func(ctx context.Context) error {
			current, err := b.Catalog.GetUpload(ctx, bucket, upload.Key, upload.ID)
			if err == nil && current.IsComplete {
				return s3err.GetNoSuchUploadErr(upload.ID)
			}
			return err
		}),
		client.WithReference(upload.GetPartReference()), client.WithVisibility(client.Private),
		client.WithTTL(max(upload.ExpiresAt.Sub(b.Catalog.GetEarliestTime()), 0) + min(b.UploadExpiry, maxPartGracePeriod)),
	}
}

func (b *backend) UploadPart(ctx context.Context, input *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	bucket, upload, err := b.getOpenUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return nil, err
	}
	content := body{
		Reader: input.Body, size: *input.ContentLength, checksum: getChecksum(input, input.ChecksumAlgorithm), uploadID: upload.ID,
		prepareUpload: func(id client.ID) error { return b.Catalog.RecordPartBlob(b.ctx, bucket, upload, id) },
	}
	if declared, sent := upload.Object.Checksum.Algorithm, content.checksum.Algorithm; sent == "" {
		content.checksum.Algorithm = declared
	} else if declared != "" && declared != sent {
		return nil, s3err.GetChecksumTypeMismatchErr(types.ChecksumAlgorithm(declared), types.ChecksumAlgorithm(sent))
	}
	digest, id, err := b.spool.storeBody(ctx, content, b.getPartOptions(bucket, upload)...)
	if err != nil {
		return nil, err
	}
	output := &s3.UploadPartOutput{ETag: &digest.ETag}
	setChecksum(output, digest.Checksum)
	return output, b.putPart(ctx, bucket, upload, catalog.Part{
		Digest: digest, Number: *input.PartNumber, BlobID: id, BlobSize: digest.Size, ModifiedAt: b.Catalog.GetTime().UTC(),
	})
}

// putPart commits part, whose reference exists.
func (b *backend) putPart(ctx context.Context, bucket *catalog.Bucket, upload *catalog.Upload, part catalog.Part) error {
	if err := b.committer.confirmWriter(b.getWriter(ctx)); err != nil {
		return err
	}
	return b.Catalog.PutPart(b.ctx, bucket, upload, part, b.getWriteOrder(ctx), b.MaxObjectSize)
}

func (b *backend) AbortMultipartUpload(ctx context.Context, input *s3.AbortMultipartUploadInput) error {
	bucket, upload, err := b.getOpenUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return err
	}
	if expected := input.IfMatchInitiatedTime; expected != nil && expected.Unix() != upload.CreatedAt.Unix() {
		return s3err.GetAPIError(s3err.ErrPreconditionFailed)
	}
	if err := b.confirmCaller(ctx); err != nil {
		return err
	}
	b.spool.parts.releaseFiles(b.spool.parts.takeFiles(upload.ID)...)
	return b.Catalog.AbortUpload(b.ctx, bucket, upload, b.getWriter(ctx).confirmCaller)
}

func (b *backend) ListParts(ctx context.Context, input *s3.ListPartsInput) (s3response.ListPartsResult, error) {
	bucket, upload, err := b.getOpenUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return s3response.ListPartsResult{}, err
	}
	marker, _ := strconv.Atoi(*input.PartNumberMarker)
	limit, owner := int(*input.MaxParts), s3response.Owner{ID: bucket.Owner, DisplayName: bucket.Owner}
	parts, err := b.Catalog.ListParts(b.ctx, upload, marker, limit+1)
	if err == nil {
		// A completion or an abort since the first lookup has removed the parts.
		_, _, err = b.getOpenUpload(ctx, bucket.Name, upload.Key, upload.ID)
	}
	result := s3response.ListPartsResult{
		Bucket: bucket.Name, Key: upload.Key, UploadID: upload.ID, Owner: owner, Initiator: s3response.Initiator(owner),
		ChecksumAlgorithm: types.ChecksumAlgorithm(upload.Object.Checksum.Algorithm),
		ChecksumType:      types.ChecksumType(upload.Object.Checksum.Type), StorageClass: types.StorageClassStandard,
		PartNumberMarker: marker, MaxParts: limit, IsTruncated: len(parts) > limit && limit > 0,
	}
	for _, part := range parts[:min(len(parts), limit)] {
		entry := s3response.Part{
			PartNumber: int(part.Number), LastModified: part.ModifiedAt, ETag: part.ETag, Size: part.Size,
		}
		setChecksum(&entry, part.Checksum)
		result.Parts, result.NextPartNumberMarker = append(result.Parts, entry), entry.PartNumber
	}
	return result, err
}

func (*backend) ValidateUploadID(id string) error { return versity.ValidateUUIDUploadID(id) }
