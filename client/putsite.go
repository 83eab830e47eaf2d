package client

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/site"
)

// StoredSite is the outcome of PutSite.
type StoredSite struct {
	// Certificate is that of the manifest, so its ID is the site's.
	*Certificate
	Manifest *Manifest
	// SkippedPaths are the symbolic links and special files, and without WithHiddenFiles the hidden files and directories.
	SkippedPaths []string
}

// WithHiddenFiles adds to a site the files and directories whose names start with a dot. Without it, only .well-known is added.
func WithHiddenFiles() Option { return func(o *options) { o.includesHiddenFiles = true } }

// PutSite stores the files under directory and then their manifest, by references named "site/ID". The same files give the same ID.
// It sends no content that the caller can already read, so a second call resumes the first. It takes WithTTL, WithVisibility,
// WithHiddenFiles, WithProgress and WithParallelism. The TTL counts from the first upload, and no file expires before the
// certificate. Without a visibility, a site that the caller has stored keeps its own, and any other gives ErrVisibilityRequired.
func (c *Client) PutSite(ctx context.Context, directory string, list ...Option) (*StoredSite, error) {
	settings := applyOptions(list)
	local, err := scanSite(ctx, directory, settings)
	if err != nil {
		return nil, err
	}
	isListed := map[ID]bool{}
	files := slices.DeleteFunc(local.files, func(file File) bool { // Concurrent writes of one reference would delay each other.
		isRepeated := isListed[*file.contentID]
		isListed[*file.contentID] = true
		return isRepeated
	})
	if settings.visibility == "" {
		if settings.visibility, err = c.getSiteVisibility(ctx, local.id); err != nil {
			return nil, err
		}
	}
	expiry := newSiteExpiry(settings.ttl)
	list = append(slices.Clip(list), WithReference(site.GetReferenceName(local.id)), WithVisibility(settings.visibility), WithDeduplication(),
		WithTTL(expiry.getFileTTL()))
	for file := range c.PutFiles(ctx, files, settings.parallelism, list...) {
		if file.Err != nil {
			return nil, wrapFileError(file.Path, file.Err)
		}
		expiry.addFile(file.Certificate)
	}
	certificate, err := c.PutBytes(ctx, local.encodedManifest, append(list, WithProgress(func(int64, int64) {}), WithTTL(expiry.getManifestTTL()))...)
	if err != nil {
		return nil, fmt.Errorf("store the manifest: %w", err)
	}
	if err := expiry.extendEarlyFiles(ctx, c, certificate, settings.parallelism); err != nil {
		return nil, err
	}
	return &StoredSite{certificate, local.manifest, local.skippedPaths}, nil
}

// localSite is a directory whose files have been hashed.
type localSite struct {
	id              ID
	manifest        *Manifest
	encodedManifest []byte
	files           []File
	skippedPaths    []string
}

func scanSite(ctx context.Context, directory string, settings options) (local localSite, err error) {
	if info, err := os.Stat(directory); err == nil && !info.IsDir() {
		return local, fmt.Errorf("%q is not a directory", directory)
	}
	local.files, local.skippedPaths = listFiles(directory, !settings.includesHiddenFiles)
	if local.manifest, err = buildManifest(ctx, directory, local.files); err != nil {
		return local, err
	}
	local.encodedManifest, err = local.manifest.Encode()
	local.id = ID(blob.Sum(local.encodedManifest))
	return local, err
}

// buildManifest hashes files, which ListFiles has found in directory, and sets their contentID and Size.
func buildManifest(ctx context.Context, directory string, files []File) (*Manifest, error) {
	err := runConcurrently(ctx, len(files), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		if files[index].Err != nil {
			return files[index].Err
		}
		return files[index].computeContentID(ctx)
	})
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{Files: make(map[string]SiteFile, len(files))}
	for _, file := range files {
		path, err := filepath.Rel(directory, file.Path)
		if err != nil {
			return nil, err
		}
		path = filepath.ToSlash(path)
		entry := site.DescribeFile(path)
		entry.BlobID, entry.Size = *file.contentID, file.Size
		manifest.Files[path] = entry
	}
	return manifest, nil
}
