package density

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/disk"
	"github.com/vanterra/gimbal/internal/node/store"
)

const (
	sizeSigma = 0.8
	// A batch of the fill ends after this many blobs or content bytes.
	maxBatchBlobs = 1024
	maxBatchBytes = 16 << 20
	rangeBlobs    = 1 << 16
	// pairAge backdates the pairs. A node treats one from just before its start as pending, and collects it late.
	pairAge = 24 * time.Hour
)

// corpus is the blobs of a run. The first MissedCount are withheld from one node, and the next ExpiringCount expire
// or are deleted.
type corpus struct {
	Options
	random []byte
	// expiresAt is in Unix milliseconds.
	expiresAt int64
}

func newCorpus(options Options, expiryTime time.Time) *corpus {
	c := &corpus{Options: options, random: make([]byte, 32*options.MedianBytes), expiresAt: expiryTime.UnixMilli()}
	_, _ = rand.NewChaCha8([32]byte{}).Read(c.random) // never fails
	return c
}

func (c *corpus) getSize(number int) int {
	normal := rand.New(rand.NewPCG(uint64(number), 0)).NormFloat64()
	return min(int(float64(c.MedianBytes)*math.Exp(sizeSigma*normal)), len(c.random))
}

func (c *corpus) getContent(number int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(number)), c.random[:c.getSize(number)]...)
}

// filler writes a corpus to the stores of stopped nodes in arrival order, as uploads would, but without a network.
type filler struct {
	*corpus
	committee *committee.Committee
	writerKey ed25519.PrivateKey
	codec     *erasure.Codec
	stores    map[committee.NodeID]*store.Store
	// laggingNode misses the corpus's first writes.
	laggingNode committee.NodeID
}

func (f *filler) fillStores(ctx context.Context, dataDirectories map[committee.NodeID]string) (err error) {
	if f.codec, err = erasure.NewCodec(f.committee.Params); err != nil {
		return err
	}
	f.stores = map[committee.NodeID]*store.Store{}
	for node, directory := range dataDirectories {
		opened, openError := store.Open(store.Config{
			FS: disk.DefaultFS, Directory: filepath.Join(directory, "store"), Params: f.committee.Params,
		})
		if openError != nil {
			return openError
		}
		defer func() { err = errors.Join(err, opened.Close()) }()
		f.stores[node] = opened
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	batchBlobs := min(max(maxBatchBytes/max(f.MedianBytes, 1), 1), maxBatchBlobs)
	for _, numbers := range f.groupByRange() {
		for batch := range slices.Chunk(numbers, batchBlobs) {
			workers.Go(func() error { return cmp.Or(ctx.Err(), f.storeBlobs(batch)) })
		}
	}
	return workers.Wait()
}

// groupByRange returns the blobs' numbers by range of IDs, each of about rangeBlobs. Filling one range at a time spares
// the index most of its compactions, and the pairs of a range still lie in random order.
func (c *corpus) groupByRange() [][]int {
	ranges := make([][]int, 1+c.BlobCount/rangeBlobs)
	for number := range c.BlobCount {
		index := 0
		if len(ranges) > 1 {
			id := blob.Sum(c.getContent(number))
			index = int(binary.BigEndian.Uint16(id[:])) * len(ranges) >> 16
		}
		ranges[index] = append(ranges[index], number)
	}
	return ranges
}

func (f *filler) storeBlobs(numbers []int) error {
	writers, records := map[*store.Store][]*store.PairWriter{}, map[*store.Store][]blob.Record{}
	for _, number := range numbers {
		metadata, groups, err := f.codec.EncodeBlob(f.getContent(number))
		if err != nil {
			return err
		}
		id, layout := metadata.GetID(), metadata.GetLayout()
		record := blob.Record{ID: id, Size: layout.Size, MetadataHash: metadata.GetHash(), ExpiresAt: blob.NoExpiry}
		if f.DeleterCount > 0 {
			record.Reference.Owner = membership.InitialTokenName
		} else if number >= f.MissedCount && number < f.MissedCount+f.ExpiringCount {
			record.ExpiresAt = f.expiresAt
		}
		record = record.Sign(f.writerKey)
		for node, target := range f.stores {
			shards := f.committee.GetOwnedShards(node, layout.GetPartition(id))
			if shards.IsEmpty() || node == f.laggingNode && number < f.MissedCount {
				continue
			}
			records[target] = append(records[target], record)
			for shard := range shards.All() {
				writer, err := target.CreatePair(metadata, shard, 0)
				for group := 0; err == nil && group < len(groups); group++ {
					err = writer.WriteGroup(group, groups[group][layout.GetSliverIndex(id, shard)])
				}
				if err != nil {
					return err
				}
				writer.LimitUpdateTime(f.expiresAt - pairAge.Milliseconds())
				writers[target] = append(writers[target], writer)
			}
		}
	}
	for target, written := range writers {
		slices.SortFunc(records[target], func(a, b blob.Record) int { return blob.CompareIDs(a.ID, b.ID) })
		if _, err := target.MergeRecords(records[target]...); err != nil {
			return err
		}
		if err := errors.Join(target.CommitPairs(written, nil)...); err != nil {
			return err
		}
	}
	return nil
}
