package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/crc32c"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const partReadConcurrency = 4

var errDamagedSpoolFile = errors.New("a spool file is damaged")

// localPart is a part in a file of the spool.
type localPart struct {
	*io.SectionReader
	endOffset int64  // in the object
	checksum  uint32 // CRC-32C of the bytes that were written to the file
}

// joinedParts is the content of an object.
type joinedParts []localPart

func (parts joinedParts) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	first, _ := slices.BinarySearchFunc(parts, offset+1, func(part localPart, end int64) int { return cmp.Compare(part.endOffset, end) })
	for _, part := range parts[first:] {
		remainingSize := part.endOffset - offset - int64(byteCount)
		destination := buffer[byteCount:][:min(int64(len(buffer)-byteCount), remainingSize)]
		count, err := part.ReadAt(destination, part.Size()-remainingSize)
		if byteCount += count; count < len(destination) {
			return byteCount, err
		} else if byteCount == len(buffer) {
			return byteCount, nil
		}
	}
	return byteCount, io.EOF
}

// computeID fails if a file has changed since it was written, because the ID would cover the corruption.
func (parts joinedParts) computeID() (client.ID, error) {
	readers, checksums := make([]io.Reader, len(parts)), make([]checksumWriter, len(parts))
	for index, part := range parts {
		readers[index] = io.TeeReader(io.NewSectionReader(part, 0, part.Size()), &checksums[index])
	}
	id, err := client.ComputeID(io.MultiReader(readers...))
	for index, part := range parts {
		if err == nil && uint32(checksums[index]) != part.checksum {
			err = fmt.Errorf("the spooled part before offset %d has the checksum %08x, expected %08x", part.endOffset, checksums[index], part.checksum)
		}
	}
	if err != nil {
		return client.ID{}, fmt.Errorf("%w: %w", errDamagedSpoolFile, err)
	}
	return id, nil
}

// checksumWriter is the CRC-32C of the bytes written to it.
type checksumWriter uint32

func (w *checksumWriter) Write(data []byte) (int, error) {
	*w = checksumWriter(crc32c.Update(uint32(*w), data))
	return len(data), nil
}

// joinParts stores the parts as one blob. It downloads those that cachedFiles lacks into a file.
func (r *completer) joinParts(c *completion, cachedFiles []*spoolFile, pending *pendingWrite) error {
	downloads, err := r.spool.createFile()
	if err != nil {
		return err
	}
	defer downloads.Close()
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(partReadConcurrency)
	parts, size, downloadSize := make(joinedParts, len(c.parts)), int64(0), int64(0)
	requests := make([]func() error, len(c.parts))
	for index, part := range c.parts {
		size += part.Size
		if found := slices.IndexFunc(cachedFiles, func(file *spoolFile) bool { return file.id == part.BlobID && file.size == part.Size }); found >= 0 {
			parts[index] = localPart{io.NewSectionReader(cachedFiles[found], 0, part.Size), size, cachedFiles[found].checksum}
			requests[index] = func() error { // It fails like a download if the part is blocked or deleted.
				_, err := c.cluster.Stat(ctx, part.BlobID, client.WithVisibility(client.Private))
				return err
			}
			continue
		}
		parts[index] = localPart{SectionReader: io.NewSectionReader(downloads, downloadSize, part.Size), endOffset: size}
		destination := io.MultiWriter(io.NewOffsetWriter(downloads, downloadSize), (*checksumWriter)(&parts[index].checksum))
		downloadSize += part.Size
		requests[index] = func() error { return copyPart(ctx, c.cluster, destination, part) }
	}
	endReservation := r.spool.parts.reserveSpace(downloadSize)
	for _, sendRequest := range requests {
		group.Go(sendRequest)
	}
	err = group.Wait()
	if endReservation(); err == nil {
		c.blobID, err = parts.computeID()
	}
	if err == nil {
		close(c.hasBlobID)
		err = pending.recordBlob(c.blobID)
	}
	if err == nil {
		_, err = c.cluster.PutWithID(r.ctx, c.blobID, io.NewSectionReader(parts, 0, size), pending.getOptions()...)
	}
	return err
}

func copyPart(ctx context.Context, cluster *client.Client, destination io.Writer, part catalog.Part) error {
	if part.Size == 0 {
		return nil
	}
	if part.Size == part.BlobSize { // Its ID is ten times faster to check than its MD5.
		_, err := cluster.Stream(ctx, part.BlobID, destination, client.WithVisibility(client.Private))
		return err
	}
	reader, err := cluster.OpenRange(ctx, part.BlobID, part.Offset, part.Size, client.WithVisibility(client.Private))
	if err != nil {
		return err
	}
	defer reader.Close()
	// OpenRange verifies nothing, and the joined blob's ID would cover any corruption.
	digest, err := computeDigest(catalog.Checksum{}, func(hashes io.Writer) (int64, error) {
		return copyContent(io.MultiWriter(destination, hashes), reader)
	})
	if err == nil && digest.ETag != part.ETag {
		return fmt.Errorf("part %d was read with the MD5 %s, expected %s", part.Number, digest.ETag, part.ETag)
	}
	return err
}
