package importer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/copystore"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

var errTooFewOwnersAnswered = errors.New("it is a whole copy, and fewer than f + 1 shards have answered whether its blob is deleted")

// wholeCopy is a file of a node's copy store. After a loss, it can have the only decodable content of its blob.
type wholeCopy struct {
	path string
	id   blob.ID
	size int64
}

// findWholeCopy reports whether file, which has fileSize bytes, is an intact whole copy.
func (m *importer) findWholeCopy(path string, file io.ReaderAt, fileSize int64) (_ wholeCopy, isFound bool) {
	id, err := blob.ParseID(m.FS.PathBase(path))
	found := wholeCopy{path: path, id: id, size: fileSize - copystore.HeaderSize}
	if err != nil || found.size <= 0 || found.size > wire.GetMaxCopySize(m.params) {
		return found, false
	}
	_, err = m.readWholeCopy(found, file)
	return found, err == nil
}

func (m *importer) readWholeCopy(source wholeCopy, file io.ReaderAt) ([]byte, error) {
	content := make([]byte, source.size)
	if _, err := io.ReadFull(io.NewSectionReader(file, copystore.HeaderSize, source.size), content); err != nil {
		return nil, err
	}
	if actual := blob.ComputeID(m.params.HashStripes(content)); actual != source.id {
		return nil, fmt.Errorf("its content has the ID %s", actual)
	}
	return content, nil
}

// finishWholeCopies extracts or reports the whole copies of the blobs that the cluster cannot decode. It must follow the
// import of all pairs.
func (m *importer) finishWholeCopies(ctx context.Context) {
	var copies errgroup.Group
	copies.SetLimit(fileConcurrency * pairConcurrency)
	for _, source := range m.wholeCopies {
		copies.Go(func() error {
			if err := m.checkCopyIsRedundant(ctx, source); errors.Is(err, errTooFewOwnersAnswered) && ctx.Err() == nil {
				m.reportResult(Result{Path: source.path, Outcome: Failed, Err: err})
			} else if err != nil && ctx.Err() == nil {
				m.extractWholeCopy(source, err)
			}
			return nil
		})
	}
	_ = copies.Wait()
}

// checkCopyIsRedundant returns nil if the blob of source is deleted, or if its owners have enough pairs to decode it.
func (m *importer) checkCopyIsRedundant(ctx context.Context, source wholeCopy) error {
	presentCount, failedCount, threshold := 0, 0, m.params.GetDecodeThreshold()
	for sliverIndex := 0; sliverIndex < m.params.ShardCount && ctx.Err() == nil; sliverIndex++ {
		pair := store.FilePair{ID: source.id, Shard: m.params.GetShard(source.id, sliverIndex), Layout: blob.Layout{Params: m.params, Size: source.size}}
		outcome := m.getFinalOutcome(m.offerPair(ctx, source.path, pair, nil))
		if outcome == Present {
			presentCount++
		}
		if outcome == Failed {
			failedCount++
		}
		// The import is incomplete anyway while a blob is Restorable.
		if presentCount == threshold || outcome == Deleted || outcome == Restorable {
			return nil
		}
	}
	// Any f + 1 shards include one of the 2f + 1 that have acknowledged a deletion.
	if m.params.ShardCount-failedCount < threshold {
		return errTooFewOwnersAnswered
	}
	return fmt.Errorf("it is a whole copy, and the cluster has confirmed %d of the %d shards that decode its blob", presentCount, threshold)
}

// extractWholeCopy writes the content of source to the output directory, or without one reports cause.
func (m *importer) extractWholeCopy(source wholeCopy, cause error) {
	m.mutex.Lock() // Two inputs can have a copy of one blob.
	defer m.mutex.Unlock()
	result := Result{Path: source.path, Outcome: Failed, Err: fmt.Errorf("%w; --output extracts it for 'gimbal put'", cause)}
	if m.OutputDirectory != "" {
		result.Err = m.writeOutputFile(source.id, func(output io.Writer) error {
			file, err := m.FS.Open(source.path)
			if err != nil {
				return err
			}
			defer file.Close()
			content, err := m.readWholeCopy(source, file)
			if err == nil {
				_, err = output.Write(content)
			}
			return err
		})
	}
	if result.Err == nil {
		result.Outcome, m.extractedIDs[source.id] = Extracted, true
	}
	m.OnResult(result)
}
