package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
)

// finishUnknownBlobs extracts the blobs without a record, if that is requested and possible, and reports their pairs.
func (m *importer) finishUnknownBlobs(ctx context.Context) {
	codec, codecError := erasure.NewCodec(m.params)
	for _, id := range slices.SortedFunc(maps.Keys(m.unknownResults), blob.CompareIDs) {
		if ctx.Err() != nil {
			return
		}
		sources := map[int]Result{}
		for _, result := range m.unknownResults[id] {
			if result.Pair.IsIntact {
				sources[result.Pair.Shard] = result
			}
		}
		outcome, threshold := Unknown, m.params.GetDecodeThreshold()
		var err error
		switch {
		case m.extractedIDs[id]:
			outcome = Extracted
		case len(sources) < threshold:
			err = fmt.Errorf("the input has %d of the %d shards that decode it", len(sources), threshold)
		case m.OutputDirectory != "":
			if outcome, err = Extracted, codecError; err == nil {
				err = m.writeOutputFile(id, func(output io.Writer) error {
					return m.decodeBlob(codec, slices.Collect(maps.Values(sources))[:threshold], output)
				})
			}
			if err != nil {
				outcome = Failed
			}
		}
		for _, result := range m.unknownResults[id] {
			result.Outcome, result.Err = outcome, err
			m.reportResult(result)
		}
	}
}

// writeOutputFile durably writes the content of a blob to a file whose name is its ID.
func (m *importer) writeOutputFile(id blob.ID, writeContent func(io.Writer) error) error {
	if err := durable.CreateDirectory(m.FS, m.OutputDirectory); err != nil {
		return err
	}
	path := m.FS.PathJoin(m.OutputDirectory, id.String())
	temporaryPath := path + ".partial"
	output, err := m.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(writeContent(output), output.Sync(), output.Close()); err != nil {
		return errors.Join(err, m.FS.Remove(temporaryPath))
	}
	if err := m.FS.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(m.FS, m.OutputDirectory)
}

// decodeBlob writes the content that the pairs of sources encode, and fails unless it has their ID.
func (m *importer) decodeBlob(codec *erasure.Codec, sources []Result, output io.Writer) error {
	id, layout := sources[0].Pair.ID, sources[0].Pair.Layout
	files := make([]vfs.File, len(sources))
	for index, source := range sources {
		if source.Pair.Layout.Size != layout.Size {
			return fmt.Errorf("its pairs give the sizes %d and %d", layout.Size, source.Pair.Layout.Size)
		}
		var err error
		if files[index], err = m.FS.Open(source.Path); err != nil {
			return err
		}
		defer files[index].Close()
	}
	var hashes []blob.StripeHash
	slivers, remaining, buffer := make([]erasure.Sliver, len(sources)), make([][]byte, len(sources)), make([]byte, layout.StripeSize)
	for group := range layout.GetGroupCount() {
		for index, source := range sources {
			transfer, err := source.Pair.ReadTransfer(files[index], group)
			if err != nil {
				return err
			}
			remaining[index] = transfer[len(transfer)-source.Pair.Layout.GetPairGroupSize(group):]
		}
		firstStripe, stripeCount := layout.GetGroupStripes(group)
		for stripe := firstStripe; stripe < firstStripe+stripeCount; stripe++ {
			for index, source := range sources {
				size := layout.GetPrimarySize(stripe)
				slivers[index] = erasure.Sliver{Index: layout.GetSliverIndex(id, source.Pair.Shard), Data: remaining[index][:size]}
				remaining[index] = remaining[index][size:]
			}
			content := buffer[:layout.GetStripeLength(stripe)]
			if err := codec.DecodeStripe(layout, stripe, slivers, content); err != nil {
				return err
			}
			hashes = append(hashes, layout.HashStripe(stripe, content))
			if _, err := output.Write(content); err != nil {
				return err
			}
		}
	}
	if actual := blob.ComputeID(hashes); actual != id {
		return fmt.Errorf("its pairs decode to content with the ID %s", actual)
	}
	return nil
}
