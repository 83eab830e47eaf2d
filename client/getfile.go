package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// GetFile downloads a blob to path and returns its size. The file appears, or is replaced, only when
// its content is complete and verified. Until then the bytes are in a file beside it whose name ends
// in ".part", from which a later call resumes, also after the process was killed.
// A device, a pipe or a descriptor such as /dev/fd/1 is not replaced: it receives the verified content.
func (c *Client) GetFile(ctx context.Context, id ID, path string, list ...Option) (int64, error) {
	existing, _ := os.Stat(path)
	special, err := duplicateDescriptor(path)
	if special == nil && err == nil && existing != nil && !existing.Mode().IsRegular() {
		special, err = openFile(ctx, path, os.O_WRONLY)
	}
	if err != nil {
		return 0, err
	}
	if special != nil {
		size, err := c.Copy(ctx, id, special, list...)
		return size, errors.Join(err, special.Close())
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	mode := os.FileMode(0o666)
	if existing != nil {
		mode = existing.Mode().Perm() | 0o600
	}
	file, err := openPartialFile(getPartialPath(path, id), mode)
	if err != nil {
		return 0, err
	}
	defer file.Close()

	size, resumedSize, err := c.resumeDownload(ctx, id, file, list)
	if errors.Is(err, ErrMismatch) && resumedSize > 0 {
		// The bytes from the earlier run may be the wrong ones.
		if err = file.Truncate(0); err == nil {
			size, _, err = c.resumeDownload(ctx, id, file, list)
		}
	}
	if err == nil {
		return size, publishFile(file, path)
	}
	if size == 0 || errors.Is(err, ErrMismatch) || errors.Is(err, ErrBlocked) {
		_ = os.Remove(file.Name())
	}
	return 0, err
}

// resumeDownload hashes the content of file and appends the rest of the blob to it.
func (c *Client) resumeDownload(ctx context.Context, id ID, file *os.File, list []Option) (size, resumedSize int64, err error) {
	var content hasher
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return 0, 0, err
	}
	if err = content.readFrom(file); err == nil {
		resumedSize = content.size
		err = c.downloadRemainder(ctx, id, &content, file, list)
	}
	return content.size, resumedSize, err
}

// getPartialPath names the blob, so a download never resumes from another blob's bytes. A long name
// is shortened to stay within the 255 bytes that file systems allow.
func getPartialPath(path string, id ID) string {
	directory, name := filepath.Split(path)
	if len(name) > 200 {
		name = fmt.Sprintf("%.50s", name)
	}
	return fmt.Sprintf("%s%s.%.16s.part", directory, name, id)
}

func openPartialFile(path string, mode os.FileMode) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, mode)
	if err != nil {
		return nil, err
	}
	err = lockFile(file)
	if err == nil {
		// The previous holder of the lock may have renamed the file, or path may be a symbolic link.
		opened, openedErr := file.Stat()
		named, namedErr := os.Lstat(path)
		if openedErr == nil && namedErr == nil && os.SameFile(opened, named) {
			return file, nil
		}
		err = errors.New("the path no longer names the opened file")
	}
	return nil, errors.Join(fmt.Errorf("lock %s, which another download may be using: %w", path, err), file.Close())
}
