package importer

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
)

// maxDirectoryDepth ends a cycle of symbolic links.
const maxDirectoryDepth = 16

// backupFilePattern matches the names of backups and of compressed segments, in which a scan may find no pair.
var backupFilePattern = regexp.MustCompile(`(?i)\.(tar|tgz|txz|zip|7z|segment|archive)(\.|$)`)

// inputs is the files and the index directories of an import.
type inputs struct {
	filePaths, indexPaths []string
	// isOptional has the files that lie beside a store's content, such as a log. They may have no pair.
	isOptional map[string]bool
	// unlisted has a failure for each directory that was skipped.
	unlisted []Result
}

func listInputs(fileSystem vfs.FS, paths []string) (found inputs, _ error) {
	found.isOptional = map[string]bool{}
	for _, path := range paths {
		previousCount := len(found.filePaths) + len(found.indexPaths)
		if err := found.addPath(fileSystem, path, 0, false); err != nil {
			return found, err
		}
		if len(found.filePaths)+len(found.indexPaths) == previousCount {
			return found, fmt.Errorf("%s contains no file; check that its disk is mounted", path)
		}
	}
	// A node would report its own pairs as present, and the operator would delete them.
	directories := slices.Clone(found.indexPaths)
	for _, path := range found.filePaths {
		directories = append(directories, fileSystem.PathDir(path))
	}
	for _, directory := range slices.Compact(directories) {
		if store.IsInUse(fileSystem, directory) {
			return found, fmt.Errorf("%s belongs to a running node; import only its lost+found, or stop it if it is not a member", directory)
		}
	}
	return found, nil
}

func (i *inputs) addPath(fileSystem vfs.FS, path string, depth int, isOptional bool) error {
	info, err := fileSystem.Stat(path)
	switch {
	case err != nil:
		return err
	case info.IsDir() && depth == maxDirectoryDepth:
		return fmt.Errorf("%s is more than %d directories deep", path, maxDirectoryDepth)
	case !info.IsDir() && !info.Mode().IsRegular() && isOptional:
		return nil
	case !info.IsDir() && !info.Mode().IsRegular():
		return fmt.Errorf("%s is neither a regular file nor a directory", path)
	case !info.IsDir():
		i.filePaths, i.isOptional[path] = append(i.filePaths, path), isOptional && !mayHavePairs(fileSystem.PathBase(path))
		return nil
	}
	names, err := fileSystem.List(path)
	if errors.Is(err, fs.ErrPermission) && isOptional && fileSystem.PathBase(path) == "lost+found" {
		// Only root can list this directory of ext4, into which fsck may have moved segments. Any other could hold a store whose deletions count.
		err = fmt.Errorf("%w; repeat the import as root, or, if root finds that directory empty, import only %s", err,
			fileSystem.PathJoin(fileSystem.PathDir(path), findStoreParent(fileSystem, fileSystem.PathDir(path))))
		i.unlisted = append(i.unlisted, Result{Path: path, Outcome: Failed, Err: err})
		return nil
	} else if err != nil {
		return err
	}
	isIndex := store.IsIndexDirectory(names)
	if isIndex {
		i.indexPaths = append(i.indexPaths, path)
	}
	isStore, storeParentName := store.IsStoreDirectory(names), findStoreParent(fileSystem, path)
	for _, name := range slices.Sorted(slices.Values(names)) {
		childPath, isChildOptional := fileSystem.PathJoin(path, name), isOptional
		switch {
		case isIndex && store.IsIndexFile(name), isStore && store.IsDisposable(name), storeParentName != "" && name == "identity":
			if isChildOptional = true; !containsDataFile(fileSystem, childPath, depth+1) {
				continue
			}
		case isStore:
			isChildOptional = !store.HasContent(name)
		case storeParentName != "":
			isChildOptional = name != storeParentName
		case isIndex:
			isChildOptional = !store.HasContent(name)
		}
		if err := i.addPath(fileSystem, childPath, depth+1, isChildOptional); err != nil {
			return err
		}
	}
	return nil
}

func mayHavePairs(name string) bool {
	return store.IsPairFile(name) || backupFilePattern.MatchString(name)
}

// containsDataFile reports whether path, or an entry below it, has the name of a whole copy or of a file with pairs.
func containsDataFile(fileSystem vfs.FS, path string, depth int) bool {
	if _, err := blob.ParseID(fileSystem.PathBase(path)); err == nil || mayHavePairs(fileSystem.PathBase(path)) {
		return true
	}
	names, _ := fileSystem.List(path) // It fails for a file, and for the identity of another user.
	return depth < maxDirectoryDepth && slices.ContainsFunc(names, func(name string) bool {
		return containsDataFile(fileSystem, fileSystem.PathJoin(path, name), depth+1)
	})
}

// findStoreParent returns the entry of a node's directory or data directory that leads to its store, or "" for any other
// directory.
func findStoreParent(fileSystem vfs.FS, directory string) string {
	for _, child := range [][]string{{"store"}, {"data", "store"}} {
		if children, _ := fileSystem.List(fileSystem.PathJoin(append([]string{directory}, child...)...)); store.IsStoreDirectory(children) {
			return child[0]
		}
	}
	return ""
}
