package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	evictionPeriod = 250 * time.Millisecond
	extentBytes    = 8 << 20
)

// LimitCache calls TrimCache periodically until ctx ends. Unlike a memory cgroup, it leaves the processes' heaps
// out of the limit.
func LimitCache(ctx context.Context, directory string, share float64, random *rand.Rand) error {
	// Nodes do not sync their whole copies, and dirty pages cannot be evicted.
	if err := useFile(directory, unix.Syncfs); err != nil {
		return err
	}
	for {
		if _, err := TrimCache(directory, share, random); err != nil || !wait.Sleep(ctx, evictionPeriod) {
			return err
		}
	}
}

// extent is a part of a file of which cachedBytes are in the page cache and not dirty.
type extent struct {
	path                string
	offset, cachedBytes int64
}

// TrimCache evicts random extents until the clean cached bytes of the files under directory are at most share of
// their allocated bytes. It returns the fraction that was cached before, and needs Linux 6.5.
func TrimCache(directory string, share float64, random *rand.Rand) (cachedShare float64, err error) {
	var extents []extent
	var totalBytes, cachedBytes int64
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return ignoreMissing(err)
		}
		return useFile(path, func(descriptor int) error {
			var status unix.Stat_t
			if err := unix.Fstat(descriptor, &status); err != nil {
				return err
			}
			totalBytes += status.Blocks * 512
			for offset := int64(0); offset < status.Size; offset += extentBytes {
				var pages unix.Cachestat_t
				if err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: uint64(offset), Len: extentBytes},
					&pages, 0); err != nil {
					return fmt.Errorf("cachestat of %s: %w", path, err)
				}
				if size := int64(pages.Cache-pages.Dirty) * int64(os.Getpagesize()); size > 0 {
					extents, cachedBytes = append(extents, extent{path, offset, size}), cachedBytes+size
				}
			}
			return nil
		})
	})
	random.Shuffle(len(extents), func(i, j int) { extents[i], extents[j] = extents[j], extents[i] })
	for excess := cachedBytes - int64(share*float64(totalBytes)); excess > 0 && err == nil; extents = extents[1:] {
		evicted := extents[0]
		excess -= evicted.cachedBytes
		err = useFile(evicted.path, func(descriptor int) error {
			return unix.Fadvise(descriptor, evicted.offset, extentBytes, unix.FADV_DONTNEED)
		})
	}
	return float64(cachedBytes) / float64(totalBytes), err
}

// useFile calls action with the open file, unless its owner has deleted it meanwhile.
func useFile(path string, action func(descriptor int) error) error {
	file, err := os.Open(path)
	if err != nil {
		return ignoreMissing(err)
	}
	defer file.Close()
	return action(int(file.Fd()))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
