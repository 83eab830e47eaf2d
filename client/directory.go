package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

var errReplaced = errors.New("the path names another file than when it was listed")

// ListFiles returns path itself, or the regular files under it in lexical order if it is a directory.
// Inside a directory it skips special files and symbolic links, and PutFiles refuses a listed file that has
// since been replaced, so an upload never leaves the tree. A path that cannot be read is listed with Err set.
func ListFiles(path string) (files []File, skippedPaths []string) { return listFiles(path, false) }

// isHidden reports whether a site omits a file or directory of that name by default. "Icon\r" is the hidden icon of a macOS directory.
func isHidden(name string) bool {
	return strings.HasPrefix(name, ".") && name != ".well-known" || name == "Icon\r"
}

func listFiles(path string, skipsHidden bool) (files []File, skippedPaths []string) {
	info, err := os.Stat(path)
	if err != nil {
		return []File{{Path: path, Err: err}}, nil
	}
	if !info.IsDir() {
		return []File{{Path: path, Size: info.Size()}}, nil
	}
	result := listing{skipsHidden: skipsHidden}
	result.addDirectory(path, func() (*os.Root, error) { return os.OpenRoot(path) })
	return result.files, result.skippedPaths
}

// listing reads each directory through its descriptor, so a symbolic link that appears meanwhile is not followed.
type listing struct {
	skipsHidden  bool
	files        []File
	skippedPaths []string
}

func (l *listing) addDirectory(path string, openDirectory func() (*os.Root, error)) {
	var entries []fs.DirEntry
	directory, err := openDirectory()
	if err == nil {
		defer directory.Close()
		entries, err = fs.ReadDir(directory.FS(), ".")
	}
	if err != nil {
		l.files = append(l.files, File{Path: path, Err: err})
	}
	for _, entry := range entries {
		entryPath := joinPath(path, entry.Name())
		switch info, err := directory.Lstat(entry.Name()); {
		case l.skipsHidden && isHidden(entry.Name()):
			l.skippedPaths = append(l.skippedPaths, entryPath)
		case err != nil:
			l.files = append(l.files, File{Path: entryPath, Err: err})
		case info.IsDir():
			l.addDirectory(entryPath, func() (*os.Root, error) { return directory.OpenRoot(entry.Name()) })
		case info.Mode().IsRegular():
			l.files = append(l.files, File{Path: entryPath, Size: info.Size(), listedInfo: info})
		default:
			l.skippedPaths = append(l.skippedPaths, entryPath)
		}
	}
}

// joinPath is filepath.Join, but keeps "LINK/..", whose removal would change the directory.
func joinPath(directory, name string) string {
	if !slices.Contains(strings.Split(filepath.ToSlash(directory), "/"), "..") {
		return filepath.Join(directory, name)
	}
	const separator = string(filepath.Separator)
	return strings.TrimRight(directory, separator) + separator + name
}

func (c *Client) putListedFile(ctx context.Context, path string, listedInfo fs.FileInfo, list []Option) (*Certificate, error) {
	file, err := openListedFile(ctx, path, listedInfo)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return c.Put(ctx, file, list...)
}

// openListedFile opens path for reading. If listedInfo is not nil, the opened file must be the one that it describes.
func openListedFile(ctx context.Context, path string, listedInfo fs.FileInfo) (*os.File, error) {
	flags := os.O_RDONLY
	if listedInfo != nil {
		flags |= nonblockingFlag // Opening a FIFO that has replaced the file would wait for a writer.
	}
	file, err := openFile(ctx, path, flags)
	if err != nil {
		return nil, err
	}
	if listedInfo != nil {
		if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || !os.SameFile(info, listedInfo) {
			_ = file.Close()
			return nil, &fs.PathError{Op: "open", Path: path, Err: cmp.Or(err, errReplaced)}
		}
	}
	return file, nil
}
