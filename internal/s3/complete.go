package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	maxPartCount        = 10000
	partReadConcurrency = 4
)

// completionKey is equal for the requests that can share one completion.
type completionKey struct {
	uploadID, etag string
	preconditions
}

// completion joins the parts of an upload. It outlives its request, so that a retry finds it, but commits only while a
// client waits for it.
type completion struct {
	completionKey
	account auth.Account
	cluster *client.Client
	bucket  *catalog.Bucket
	upload  *catalog.Upload
	parts   []catalog.Part
	// hasBlobID is closed once blobID is set, and isDone once object and err are final.
	hasBlobID, isDone chan struct{}
	blobID            client.ID
	object            *catalog.Object
	err               error
	// probes asks one waiting request to confirm its client. The request sends the result to the channel that it receives.
	probes chan chan<- error
	// sequence is the highest WriteOrder.Sequence of the requests that have waited for the completion.
	sequence atomic.Int64
}

func (b *backend) CompleteMultipartUpload(
	ctx context.Context, input *s3.CompleteMultipartUploadInput,
) (output s3response.CompleteMultipartUploadResult, versionID string, err error) {
	bucket, upload, err := b.getUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return output, "", err
	}
	etag, err := versity.ComputeMultipartETagFromPartETags(upload.ID, input.MultipartUpload.Parts)
	if err != nil {
		return output, "", err
	}
	c := &completion{
		completionKey: completionKey{upload.ID, etag, newPreconditions(input.IfMatch, input.IfNoneMatch)},
		account:       getAccount(ctx), cluster: b.getClient(ctx), bucket: bucket, upload: upload,
		hasBlobID: make(chan struct{}), isDone: make(chan struct{}), probes: make(chan chan<- error),
	}
	order, err := b.getWriteOrder(ctx, bucket, upload.Key, false)
	if err != nil {
		return output, "", err
	}
	if err := b.planCompletion(c, input); err != nil {
		b.finishCompletion(c, err)
	} else if running, isRunning := b.completions.LoadOrStore(c.completionKey, c); isRunning {
		c = running.(*completion)
	} else {
		b.tasks.Go(func() {
			defer b.completions.Delete(c.completionKey)
			b.finishCompletion(c, b.runCompletion(c))
			// The line of a slow request is logged before its outcome is known.
			b.Logger.Info("completion", "path", "/"+c.bucket.Name+"/"+c.upload.Key, "blob_id", c.blobID, "error", c.err,
				"is_skipped", c.object.IsSkipped)
		})
	}
	c.raiseSequence(order.Sequence) // The commit follows a probe, which a request answers only after this.
	output, err = b.waitForCompletion(ctx, c)
	return output, "", err
}

// raiseSequence keeps an overwrite from making c obsolete if it precedes a request that has joined c.
func (c *completion) raiseSequence(sequence int64) {
	for current := c.sequence.Load(); current < sequence; current = c.sequence.Load() {
		c.sequence.CompareAndSwap(current, sequence)
	}
}

func (c *completion) hasSelfCopy() bool {
	return slices.ContainsFunc(c.parts, func(part catalog.Part) bool { return part.SelfCopyOrigin != "" })
}

// planCompletion checks the request against the stored parts, and sets the parts and the object of c.
func (b *backend) planCompletion(c *completion, input *s3.CompleteMultipartUploadInput) error {
	if c.upload.IsComplete {
		return s3err.GetNoSuchUploadErr(c.uploadID)
	}
	stored, err := b.Catalog.ListParts(b.ctx, c.upload, 0, maxPartCount)
	if err != nil {
		return err
	}
	if c.parts, err = selectParts(c.uploadID, stored, input.MultipartUpload.Parts); err != nil {
		return err
	}
	if isUnconditionalTruncation(c.parts) && !containsETag(c.ifMatch) {
		return newError(http.StatusConflict, "OperationAborted", "The parts omit the end of the object that they replace, "+
			"which may have changed. To truncate it, name its ETag in If-Match or x-amz-copy-source-if-match.")
	}
	object := new(c.upload.Object)
	for _, part := range c.parts {
		object.Size, object.Parts = object.Size+part.Size, append(object.Parts, part.Digest)
		if part.IsPrivateSelfCopy && object.FollowsBucket {
			object.IsPublic = false
		}
	}
	if input.MpuObjectSize != nil && *input.MpuObjectSize != object.Size {
		return s3err.GetIncorrectMpObjectSizeErr(object.Size, *input.MpuObjectSize)
	}
	expected := getChecksum(input, "")
	if declared := types.ChecksumType(object.Checksum.Type); input.ChecksumType != "" && input.ChecksumType != declared {
		return s3err.GetChecksumTypeMismatchOnMpErr(declared)
	}
	if object.Checksum, err = combineChecksums(object.Checksum, object.Parts); err != nil {
		return err
	}
	c.object, object.ETag = object, c.etag
	if err := verifyChecksum(object.Checksum, expected); err != nil {
		return err
	}
	return b.checkPreconditions(c.bucket, c.upload.Key, c.preconditions)
}

// selectParts returns the parts that requested names. stored is sorted.
func selectParts(uploadID string, stored []catalog.Part, requested []types.CompletedPart) ([]catalog.Part, error) {
	var parts []catalog.Part
	for i, entry := range requested {
		number, etag := aws.ToInt32(entry.PartNumber), aws.ToString(entry.ETag)
		if i > 0 && number <= parts[i-1].Number {
			return nil, s3err.GetInvalidPartOrderErr(uploadID)
		}
		index, isStored := slices.BinarySearchFunc(stored, number, func(part catalog.Part, number int32) int {
			return int(part.Number) - int(number)
		})
		if !isStored || !versity.AreEtagsSame(etag, stored[index].ETag) ||
			verifyChecksum(stored[index].Checksum, getChecksum(&entry, "")) != nil {
			return nil, s3err.GetInvalidPartErr(uploadID, number, etag)
		}
		if i > 0 && parts[i-1].Size < versity.MinPartSize {
			return nil, s3err.GetEntityTooSmallErr(parts[i-1].Size, versity.MinPartSize)
		}
		parts = append(parts, stored[index])
	}
	return parts, nil
}

func (b *backend) runCompletion(c *completion) error {
	if err := b.checkCurrentObject(c.bucket, c.upload.Key, func(current *catalog.Object) error {
		c.object.IsPublic = c.object.IsPublic && !c.undoesWithdrawal(current)
		return c.checkCommit(current)
	}); err != nil {
		return err
	}
	storeBlob := b.joinParts
	if isWholeBlob(c.parts) {
		storeBlob = b.referenceParts
	}
	if err := storeBlob(c, b.assignReference(c.object)); errors.Is(err, errBlobDeleted) {
		return s3err.GetAPIError(s3err.ErrInvalidPart)
	} else if err != nil {
		return err
	}
	c.object.BlobID = c.blobID
	return b.commitObject(writer{account: c.account, confirmCaller: c.confirmCaller}, c.bucket, c.object, c.checkCommit, func() error {
		c.object.Order = catalog.WriteOrder{Sequence: c.sequence.Load(), IsOverwrite: c.isEmpty() && !c.hasSelfCopy()}
		return b.Catalog.CompleteUpload(b.ctx, c.bucket, c.upload, c.object, c.checkCommit, c.confirmCaller)
	})
}

// undoesWithdrawal reports whether c would publish a copy of its own key, without an ACL, although current is private.
func (c *completion) undoesWithdrawal(current *catalog.Object) bool {
	return c.object.IsPublic && c.object.FollowsBucket && current != nil && !current.IsPublic && c.hasSelfCopy()
}

func (c *completion) checkCommit(current *catalog.Object) error {
	isOutdated := func(part catalog.Part) bool {
		return part.SelfCopyOrigin != "" && (current == nil || current.GetOrigin() != part.SelfCopyOrigin)
	}
	if slices.ContainsFunc(c.parts, isOutdated) || c.undoesWithdrawal(current) {
		return catalog.ErrObjectChanged
	}
	return c.checkObject(current)
}

// finishCompletion turns any failure into a success if another request has completed the upload with the same parts.
func (b *backend) finishCompletion(c *completion, err error) {
	defer close(c.isDone)
	if c.err = err; err == nil {
		return
	}
	upload, err := b.Catalog.GetUpload(b.ctx, c.bucket, c.upload.Key, c.uploadID)
	if err != nil {
		c.err = err
	} else if upload.IsComplete && upload.Object.ETag == c.etag {
		c.object, c.err = &upload.Object, b.Catalog.WaitForReplicas(b.ctx)
	}
}

// isWholeBlob reports whether parts are exactly the content of one blob, as a single part or a multipart copy is.
func isWholeBlob(parts []catalog.Part) bool {
	size, isPrefix := getPrefixSize(parts)
	return isPrefix && size == parts[0].BlobSize
}

// isUnconditionalTruncation reports whether parts copy a proper prefix of their own key's object without naming its ETag.
// Their client may have derived the ranges from the size of an earlier object.
func isUnconditionalTruncation(parts []catalog.Part) bool {
	size, isPrefix := getPrefixSize(parts)
	return isPrefix && size < parts[0].BlobSize &&
		!slices.ContainsFunc(parts, func(part catalog.Part) bool { return !part.IsUnconditionalSelfCopy })
}

// getPrefixSize returns the total size of parts, if they are consecutive ranges of one blob from offset 0.
func getPrefixSize(parts []catalog.Part) (size int64, isPrefix bool) {
	for _, part := range parts {
		if part.BlobID != parts[0].BlobID || part.Offset != size {
			return 0, false
		}
		size += part.Size
	}
	return size, len(parts) > 0
}

func (b *backend) referenceParts(c *completion, options []client.Option) error {
	c.blobID = c.parts[0].BlobID
	close(c.hasBlobID)
	_, err := c.cluster.AddReference(b.ctx, c.blobID, options...)
	return b.translateGatewayError(err)
}

// joinParts reads the parts into a file, and stores that as one blob.
func (b *backend) joinParts(c *completion, options []client.Option) error {
	file, err := b.createSpoolFile()
	if err != nil {
		return err
	}
	defer file.Close()
	group, ctx := errgroup.WithContext(b.ctx)
	group.SetLimit(partReadConcurrency)
	offset := int64(0)
	for _, part := range c.parts {
		destination := io.NewOffsetWriter(file, offset)
		offset += part.Size
		group.Go(func() error { return copyPart(ctx, c.cluster, destination, part) })
	}
	if err := group.Wait(); err != nil {
		return b.translateGatewayError(err)
	}
	if c.blobID, err = client.ComputeID(io.NewSectionReader(file, 0, offset)); err != nil {
		return err
	}
	close(c.hasBlobID)
	_, err = c.cluster.Put(b.ctx, file, options...)
	return b.translateGatewayError(err)
}

func copyPart(ctx context.Context, cluster *client.Client, destination io.Writer, part catalog.Part) error {
	if part.Size == 0 {
		return nil
	}
	reader, err := cluster.OpenRange(ctx, part.BlobID, part.Offset, part.Size, client.WithVisibility(client.Private))
	if err != nil {
		return err
	}
	defer reader.Close()
	// OpenRange verifies nothing, and the joined blob's ID would cover any corruption.
	digest, err := computeDigest(destination, reader, catalog.Checksum{})
	if err == nil && digest.ETag != part.ETag {
		return fmt.Errorf("part %d was read with the MD5 %s, expected %s", part.Number, digest.ETag, part.ETag)
	}
	return err
}

func (c *completion) getResult() s3response.CompleteMultipartUploadResult {
	result := s3response.CompleteMultipartUploadResult{Bucket: &c.bucket.Name, Key: &c.upload.Key, ETag: &c.object.ETag}
	if checksum := c.object.Checksum; checksum.Value != "" {
		result.ChecksumType = new(types.ChecksumType(checksum.Type))
		setChecksum(&result, checksum)
	}
	return result
}
