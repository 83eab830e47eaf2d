package client

import (
	"context"
	"errors"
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
	// SkippedPaths are the symbolic links and special files, which ListFiles skips.
	SkippedPaths []string
}

// PutSite stores the files under directory and then their manifest, by references named "site/ID". The same files give the same ID.
// It sends no content that the caller can already read, so a second call resumes the first. It takes WithTTL, WithVisibility,
// WithProgress and WithParallelism. Without a visibility, a stored site keeps its own, and a new one is public unless the caller
// holds one of its files privately, which gives ErrVisibilityConflict.
func (c *Client) PutSite(ctx context.Context, directory string, list ...Option) (*StoredSite, error) {
	local, err := scanSite(ctx, directory)
	if err != nil {
		return nil, err
	}
	id, settings := local.id, applyOptions(list)
	isListed := map[ID]bool{}
	files := slices.DeleteFunc(local.files, func(file File) bool { // Concurrent writes of one reference would delay each other.
		isRepeated := isListed[*file.contentID]
		isListed[*file.contentID] = true
		return isRepeated
	})
	if settings.visibility == "" {
		if settings.visibility, err = c.selectVisibility(ctx, id, files, settings.parallelism); err != nil {
			return nil, err
		}
	}
	list = append(slices.Clip(list), WithReference(site.GetReferenceName(id)), WithVisibility(settings.visibility), WithDeduplication())
	for file := range c.PutFiles(ctx, files, settings.parallelism, list...) {
		if file.Err != nil {
			return nil, wrapFileError(file.Path, file.Err)
		}
	}
	certificate, err := c.PutBytes(ctx, local.encodedManifest, append(list, WithProgress(func(int64, int64) {}))...)
	if err != nil {
		return nil, fmt.Errorf("store the manifest: %w", err)
	}
	return &StoredSite{certificate, local.manifest, local.skippedPaths}, nil
}

// selectVisibility returns the default for the site id, and sets isAbsent in files. The gateway's default applies per file, so it
// would publish the new files of a private site's next version before it refused the old ones.
func (c *Client) selectVisibility(ctx context.Context, id ID, files []File, parallelism int) (Visibility, error) {
	switch info, err := c.Stat(ctx, id, WithVisibility(Private)); {
	case err == nil && info.Visibility == Private:
		return Private, nil
	case errors.Is(err, ErrUnauthorized) && c.config.Token != "":
		return "", fmt.Errorf("the default visibility needs a valid token that may read: %w", err)
	case err != nil && !errors.Is(err, ErrNotFound):
		return "", err
	}
	return "", runConcurrently(ctx, len(files), parallelism, func(ctx context.Context, index int) error {
		file := &files[index]
		info, err := c.Stat(ctx, *file.contentID, WithVisibility(Private))
		if file.isAbsent = errors.Is(err, ErrNotFound); file.isAbsent {
			return nil
		} else if err == nil && info.Visibility == Private {
			err = fmt.Errorf("%w: name the visibility of the site, private or public", ErrVisibilityConflict)
		}
		return wrapFileError(file.Path, err)
	})
}

// localSite is a directory whose files have been hashed.
type localSite struct {
	id              ID
	manifest        *Manifest
	encodedManifest []byte
	files           []File
	skippedPaths    []string
}

func scanSite(ctx context.Context, directory string) (local localSite, err error) {
	if info, err := os.Stat(directory); err == nil && !info.IsDir() {
		return local, fmt.Errorf("%q is not a directory", directory)
	}
	local.files, local.skippedPaths = ListFiles(directory)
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
		listed := &files[index]
		if listed.Err != nil {
			return listed.Err
		}
		file, err := openListedFile(ctx, listed.Path, listed.listedInfo)
		if err != nil {
			return err
		}
		defer file.Close()
		var content hasher
		if err = content.readFrom(bindContext(ctx, file)); err == nil {
			listed.contentID, listed.Size = new(content.computeID()), content.size
		}
		return err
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
