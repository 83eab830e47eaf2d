package client

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// GetSite downloads and verifies the files of a site, as they were stored, and returns its manifest. It creates directory, replaces
// the files there that differ, and leaves all others. It writes nothing outside directory, also not through a symbolic link. Each
// file appears only when it is complete, and a second call resumes the first. It takes WithProgress and WithParallelism.
func (c *Client) GetSite(ctx context.Context, id ID, directory string, list ...Option) (*Manifest, error) {
	manifest, err := c.GetManifest(ctx, id)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	// No manifest can have a path with its own ID.
	download := siteDownload{client: c, id: id, root: root, stagingName: ".gimbal-" + id.String()}
	if err := root.MkdirAll(download.stagingName, 0o777); err != nil {
		return nil, err
	}
	if info, err := c.Stat(ctx, id); err == nil {
		download.visibility = info.Visibility // It saves each file of a private site a request without the token.
	}
	settings, paths := applyOptions(list), slices.Sorted(maps.Keys(manifest.Files))
	progress := &sharedProgress{onProgress: settings.onProgress}
	for _, file := range manifest.Files {
		progress.totalBytes += file.Size
	}
	err = runConcurrently(ctx, len(paths), settings.parallelism, func(ctx context.Context, index int) error {
		file := manifest.Files[paths[index]]
		return wrapFileError(paths[index], download.getFile(ctx, index, paths[index], file, progress.addTransfer(file.Size)))
	})
	if err != nil {
		_ = root.Remove(download.stagingName) // It stays if it has a partial file.
		return nil, err
	}
	if err := root.RemoveAll(download.stagingName); err != nil {
		return nil, err
	}
	return manifest, checkCaseCollisions(root, manifest, paths)
}

// siteDownload receives each file under a name that the manifest does not choose, and lets root confine its rename.
type siteDownload struct {
	client      *Client
	id          ID
	visibility  Visibility
	root        *os.Root
	stagingName string
	pathMutex   sync.Mutex
}

func (d *siteDownload) getFile(ctx context.Context, index int, path string, file SiteFile, progress Option) error {
	name, err := filepath.Localize(path)
	if err != nil {
		return fmt.Errorf("this system has no file name for it: %w", err)
	}
	if d.hasFile(ctx, name, file) {
		applyOptions([]Option{progress}).onProgress(file.Size, file.Size)
		return nil
	}
	// The site's path also serves a token that is limited to the site.
	sitePath := (&url.URL{Path: "/v1/sites/" + d.id.String() + "/" + path}).EscapedPath()
	stagedName := filepath.Join(d.stagingName, strconv.Itoa(index))
	_ = d.root.Remove(stagedName) // GetFile would follow a symbolic link.
	_, err = d.client.GetFile(ctx, file.BlobID, joinPath(d.root.Name(), stagedName), progress, WithVisibility(d.visibility),
		func(o *options) { o.readPath, o.contentEncoding = sitePath, file.ContentEncoding })
	if err == nil {
		err = d.preparePath(name)
	}
	if err != nil {
		return err
	}
	return d.root.Rename(stagedName, name)
}

// preparePath creates the directories above name, and removes what an earlier version of the site may have left in their way or
// in that of name: a regular file, or an empty directory.
func (d *siteDownload) preparePath(name string) error {
	d.pathMutex.Lock()
	defer d.pathMutex.Unlock()
	for parent := filepath.Dir(name); parent != "."; parent = filepath.Dir(parent) {
		if info, err := d.root.Lstat(parent); err == nil && info.Mode().IsRegular() {
			if err := d.root.Remove(parent); err != nil {
				return err
			}
		}
	}
	if info, err := d.root.Lstat(name); err == nil && info.IsDir() {
		if err := d.root.Remove(name); err != nil {
			return fmt.Errorf("the site has a file where %q has a directory: %w", d.root.Name(), err)
		}
	}
	return d.root.MkdirAll(filepath.Dir(name), 0o777)
}

// hasFile reports whether name is a regular file with the content of file.
func (d *siteDownload) hasFile(ctx context.Context, name string, file SiteFile) bool {
	if info, err := d.root.Lstat(name); err != nil || !info.Mode().IsRegular() || info.Size() != file.Size {
		return false
	}
	existing, err := d.root.Open(name)
	if err != nil {
		return false
	}
	defer existing.Close()
	id, err := ComputeID(bindContext(ctx, existing))
	return err == nil && id == file.BlobID
}

// checkCaseCollisions returns an error if the file system, ignoring case, has let one of paths replace another with other content.
func checkCaseCollisions(root *os.Root, manifest *Manifest, paths []string) error {
	firstPaths := map[string]string{}
	for _, path := range paths {
		first, isRepeated := firstPaths[strings.ToLower(path)]
		if !isRepeated {
			firstPaths[strings.ToLower(path)] = path
			continue
		}
		firstInfo, _ := root.Stat(first)
		if info, _ := root.Stat(path); os.SameFile(firstInfo, info) && manifest.Files[first].BlobID != manifest.Files[path].BlobID {
			return fmt.Errorf("%q and %q differ in the site, but are one file in %q: use a case-sensitive file system", first, path, root.Name())
		}
	}
	return nil
}
