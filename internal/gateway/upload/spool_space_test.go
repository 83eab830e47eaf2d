package upload

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// boundedFS counts the space that its files have preallocated or written.
type boundedFS struct {
	vfs.FS
	freeSize atomic.Int64
}

type boundedFile struct {
	vfs.File
	fs   *boundedFS
	size atomic.Int64
}

func (b *boundedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(name, category)
	return &boundedFile{File: file, fs: b}, err
}

func (b *boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, b.freeSize.Load()))}, nil
}

func (f *boundedFile) Preallocate(offset, length int64) error {
	addedSize := max(0, offset+length-f.size.Load())
	f.size.Add(addedSize)
	f.fs.freeSize.Add(-addedSize)
	return nil
}

func (f *boundedFile) WriteAt(data []byte, offset int64) (int, error) {
	_ = f.Preallocate(offset, int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *boundedFile) Close() error {
	f.fs.freeSize.Add(f.size.Load())
	return f.File.Close()
}

func (h *harness) limitSpool(capacity int64) {
	fs := &boundedFS{FS: h.fs}
	fs.freeSize.Store(capacity)
	h.setSpoolFS(fs)
}

func TestCertifiedUploadDoesNotCountAgainstTheSpoolShare(t *testing.T) {
	runInBubble(t, func(_ *testing.T, h *harness) {
		h.limitSpool(32 << 20)
		h.interceptCalls(wire.MethodStore, delayBy(time.Hour), 0)
		for index := range 2 {
			h.requireCertified(h.putBlob(getRandomBytes()[index:][:12<<20], blob.NoTTL))
		}
	})
}

func TestStalledUploadsOfOneOwnerLeaveSpoolSpaceForOthers(t *testing.T) {
	const capacity = 32 << 20
	for name, test := range map[string]struct{ count, expectedSize, sentSize int }{
		"one reservation":      {1, capacity - 1<<20, 0},
		"several reservations": {4, 15 << 19, 0},
		"chunked bodies":       {8, 0, 4 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T, h *harness) {
				h.limitSpool(capacity)
				stalled, writer := io.Pipe()
				defer writer.CloseWithError(io.ErrUnexpectedEOF)
				for range test.count {
					body := io.MultiReader(bytes.NewReader(getRandomBytes()[:test.sentSize]), stalled)
					go func() {
						_, _ = h.uploader.Put(t.Context(), PutRequest{Body: body, ExpectedSize: int64(test.expectedSize)})
					}()
					synctest.Wait()
				}
				h.requireCertified(h.uploader.Put(t.Context(), PutRequest{
					Target: Target{Reference: blob.Reference{Owner: "other"}},
					Body:   bytes.NewReader(getRandomBytes()[:12<<20]), ExpectedSize: 12 << 20,
				}))
			})
		})
	}
}
