package store

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/vanterra/gimbal/internal/base/durable"
)

// Another program can take all free space. The reserve files then supply the blocks with which the index opens for
// writing and records deletions. They are removed one at a time, so that this program cannot take them all.
const (
	reserveDirectoryName = "reserve"
	reserveFileSize      = 64 << 10
	minReserveFileCount  = 16
)

// retryWithReserve repeats operation, which must be idempotent, while it lacks space and a reserve file can be removed.
func (d *storeDirectory) retryWithReserve(operation func() error) error {
	err := operation()
	for durable.IsOutOfSpace(err) && d.removeReserveFile() {
		err = operation()
	}
	return err
}

// removeReserveFile reports whether this call or a concurrent one has removed a reserve file.
func (d *storeDirectory) removeReserveFile() bool {
	fileSystem, directory := d.fs, d.getPath(reserveDirectoryName)
	names, _ := fileSystem.List(directory)
	if len(names) == 0 {
		return false
	}
	err := fileSystem.Remove(fileSystem.PathJoin(directory, slices.Max(names)))
	_ = durable.SyncDirectory(fileSystem, directory) // A journaling file system reuses the blocks only after a commit.
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

func (m *diskMonitor) refillReserveFiles(ctx context.Context) error {
	return m.createReserveFiles(m.store.getReserveFileCount(), func(write func() error) error {
		return m.store.runBackground(ctx, reserveFileSize, write)
	})
}

// createReserveFiles creates the missing ones of the first fileCount files through runWrite, as far as the free space allows.
func (m *diskMonitor) createReserveFiles(fileCount int, runWrite func(func() error) error) error {
	fileSystem, directory := m.store.config.FS, m.store.getPath(reserveDirectoryName)
	names, _ := fileSystem.List(directory)
	for index := range fileCount {
		name := strconv.Itoa(index)
		if slices.Contains(names, name) {
			continue
		}
		if usage, err := fileSystem.GetDiskUsage(m.store.config.Directory); err == nil && usage.AvailBytes < 2*reserveFileSize || m.isDiskFailing() {
			return nil
		}
		content := make([]byte, reserveFileSize)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content) // A file system may compress or deduplicate other content.
		if err := runWrite(func() error {
			if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
				return err
			}
			return durable.WriteFile(fileSystem, fileSystem.PathJoin(directory, name), content)
		}); err != nil {
			return err
		}
	}
	return nil
}

// getReserveFileCount returns enough files for the next Open, in which Pebble converts its logs to tables and rewrites
// its manifest. A table can be up to a quarter larger than its log.
func (d *storeDirectory) getReserveFileCount() int {
	fileSystem, directory := d.fs, d.getPath(indexDirectoryName)
	names, _ := fileSystem.List(directory)
	var size int64
	for _, name := range names {
		if path.Ext(name) != ".log" && !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		if info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name)); err == nil {
			size += info.Size()
		}
	}
	return minReserveFileCount + int((size+size/4)/reserveFileSize)
}
