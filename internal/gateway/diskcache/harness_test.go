package diskcache

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
)

const testStripeSize = 2 << 10

var testParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: testStripeSize}

type testBlob struct {
	id      blob.ID
	params  blob.Params
	stripes []Stripe
}

func newTestBlob(t testing.TB, params blob.Params, seed, size int) testBlob {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content)
	b, layout := testBlob{id: blob.ID(blob.Sum(content)), params: params}, blob.Layout{Params: params, Size: int64(size)}
	if layout.GetStripeCount() == 1 {
		b.stripes = []Stripe{{0, content, &blob.RangeProof{StripeCount: 1, BlobSize: layout.Size}}}
		return b
	}
	codec, err := erasure.NewCodec(params)
	require.NoError(t, err)
	metadata, _, err := codec.EncodeBlob(content)
	require.NoError(t, err)
	for index := range layout.GetStripeCount() {
		proof := &blob.RangeProof{FirstStripe: index &^ 15, StripeCount: layout.ClampStripeCount(index&^15, 16), BlobSize: layout.Size}
		proof.Hashes, err = blob.ReadProof(bytes.NewReader(metadata.Bytes()), layout, proof.FirstStripe, proof.StripeCount)
		require.NoError(t, err)
		b.stripes = append(b.stripes, Stripe{index, content[layout.GetStripeOffset(index):][:layout.GetStripeLength(index)], proof})
	}
	return b
}

// harness is a Cache on a real directory, and the cluster that it asks.
type harness struct {
	*Cache
	t         testing.TB
	directory string
	capacity  int64

	// blocked, revoked and listed (by the feed) are sets of blob IDs, and checkErrors maps an ID to the error of its check.
	blocked, revoked, listed, checkErrors sync.Map
	// expiries maps an ID to a time.Time, unless it never expires.
	expiries            sync.Map
	epoch, feedMinEpoch atomic.Uint64
}

func (h *harness) getExpiry(id blob.ID) int64 {
	if expiry, hasExpiry := h.expiries.Load(id); hasExpiry {
		return expiry.(time.Time).UnixMilli()
	}
	return blob.NoExpiry
}

// runInBubble runs test in virtual time, which stands still during each access to the disk.
func runInBubble(t *testing.T, capacity int64, test func(t *testing.T, h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{t: t, directory: filepath.Join(t.TempDir(), "cache"), capacity: capacity}
		h.startCache()
		test(t, h)
	})
}

func (h *harness) createCache() {
	h.Cache = New(Config{
		Directory: h.directory, Capacity: h.capacity, QueueCapacity: 64 << 20,
		IsBlocked: func(id blob.ID) bool {
			_, isBlocked := h.blocked.Load(id)
			return isBlocked
		},
		HasRevocation: func(id blob.ID) bool {
			_, isListed := h.listed.Load(id)
			return isListed
		},
		HasFeedGap: func(_ blob.ID, firstEpoch uint64) bool { return firstEpoch < h.feedMinEpoch.Load() },
		GetEpoch:   h.epoch.Load,
		GetPublicExpiry: func(_ context.Context, id blob.ID) (int64, error) {
			if err, hasError := h.checkErrors.Load(id); hasError {
				return 0, err.(error)
			}
			if _, isRevoked := h.revoked.Load(id); isRevoked || h.getExpiry(id) <= time.Now().UnixMilli() {
				return 0, nil
			}
			return h.getExpiry(id), nil
		},
	})
	h.usage.readSpace = func(string) (int64, int64, error) { return 1 << 50, 1 << 50, nil }
}

func (h *harness) startCache() {
	h.createCache()
	h.Start()
	h.t.Cleanup(h.Close)
}

func (h *harness) restartCache() {
	h.Close()
	h.startCache()
	synctest.Wait()
}

func (h *harness) queueBlob(b testBlob, isPrivate bool) {
	for _, stripe := range b.stripes {
		h.AddStripe(b.id, stripe, isPrivate, h.getExpiry(b.id))
	}
}

// storeBlob returns once the writes have ended. It needs a bubble.
func (h *harness) storeBlob(seed, size int, isPrivate bool) testBlob {
	b := newTestBlob(h.t, testParams, seed, size)
	h.queueBlob(b, isPrivate)
	synctest.Wait()
	return b
}

func (h *harness) readStripes(b testBlob, firstStripe, stripeCount int) []Stripe {
	return h.ReadStripes(ReadRequest{
		ID: b.id, Params: b.params, FirstStripe: firstStripe, StripeCount: stripeCount, HasMemory: func() bool { return true },
	})
}

// countHits reads each stripe of b, and requires that every hit is right.
func (h *harness) countHits(b testBlob) (hitCount int) {
	for index, expected := range b.stripes {
		for _, stripe := range h.readStripes(b, index, 1) {
			require.True(h.t, stripe.Index == index && bytes.Equal(expected.Data, stripe.Data), "stripe %d has other content", index)
			bufferpool.Put(stripe.Data)
			hitCount++
		}
	}
	return hitCount
}

func (h *harness) getStripePath(b testBlob, index int, isPrivate bool) string {
	return h.getPath(h.getFileName(b.id, index, isPrivate))
}

// listPaths returns the files of the stripes, and their size.
func (h *harness) listPaths() (paths []string, size int64) {
	require.NoError(h.t, filepath.WalkDir(h.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == sweepFileName {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			paths, size = append(paths, path), size+getAllocatedSize(info.Size())
		}
		return err
	}))
	return paths, size
}

func (h *harness) getErrorCount(cause errorCause) int {
	return int(testutil.ToFloat64(h.metrics.errors.WithLabelValues(string(cause))))
}

func (h *harness) waitForSweep() {
	for count := testutil.ToFloat64(h.metrics.sweeps); testutil.ToFloat64(h.metrics.sweeps) == count; {
		time.Sleep(time.Second)
	}
}
