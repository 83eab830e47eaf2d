package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/site"
)

// repairReference is the name of the reference of repairFile.
const repairReference = "gimbal-repair"

// ErrVisibilityRequired means that a call needs WithVisibility, since the default could publish private work. It also matches ErrVisibilityConflict.
var ErrVisibilityRequired error = visibilityRequiredError{}

type visibilityRequiredError struct{}

func (visibilityRequiredError) Error() string { return "name the visibility, private or public" }
func (visibilityRequiredError) Unwrap() error { return ErrVisibilityConflict }

// getSiteVisibility returns the visibility of the caller's own reference to the site id. A new site has no default: nothing
// stored shows whether it is the next version of a private one.
func (c *Client) getSiteVisibility(ctx context.Context, id ID) (Visibility, error) {
	certificate, err := c.GetCertificate(ctx, id, WithReference(site.GetReferenceName(id)))
	if errors.Is(err, ErrNotFound) {
		return "", fmt.Errorf("the site is new: %w", ErrVisibilityRequired)
	} else if err != nil {
		return "", err
	}
	return certificate.Visibility, nil
}

// checkDefaultVisibility returns ErrVisibilityRequired if the caller holds one of files privately, and another would get a new,
// public reference. The gateway applies its default to each file alone. The result is a copy of files with isAbsent and contentID.
func (c *Client) checkDefaultVisibility(ctx context.Context, files []File, parallelism int, reference string) ([]File, error) {
	files = slices.Clone(files)
	var privatePath, newPath atomic.Pointer[string]
	err := runConcurrently(ctx, len(files), parallelism, func(ctx context.Context, index int) error {
		file := &files[index]
		isPrivate, isNew := false, file.Err == nil
		// A stream can be read only once. The upload of an unreadable file reports its error.
		if isNew && file.isRegular() && file.computeContentID(ctx) == nil {
			var err error
			isPrivate, isNew, err = c.classifyFile(ctx, file, reference)
			if errors.Is(err, ErrUnavailable) && c.repairFile(ctx, file) == nil {
				isPrivate, isNew, err = c.classifyFile(ctx, file, reference)
			}
			if err != nil {
				return err
			}
		}
		if isPrivate {
			privatePath.CompareAndSwap(nil, &file.Path)
		} else if isNew {
			newPath.CompareAndSwap(nil, &file.Path)
		}
		if private, added := privatePath.Load(), newPath.Load(); private != nil && added != nil {
			return fmt.Errorf("%q is stored privately, and %q would become public: %w", *private, *added, ErrVisibilityRequired)
		}
		return nil
	})
	// Beside a private file, only the content that was checked may be stored. Otherwise a new file, such as a log, may still change.
	for index := range files {
		if privatePath.Load() == nil && files[index].isAbsent {
			files[index].contentID = nil
		}
	}
	return files, err
}

// repairFile uploads file, so that the references of a lost blob answer again. Its own is private, and has expired when it returns.
func (c *Client) repairFile(ctx context.Context, file *File) error {
	options := []Option{WithVisibility(Private), WithReference(repairReference), WithTTL(blob.MinTTL)}
	if _, err := c.putListedFile(ctx, file.Path, file.listedInfo, options); err != nil {
		return err
	}
	wait.Sleep(ctx, 2*blob.MinTTL)
	return ctx.Err()
}

// classifyFile reports whether the caller holds the content of file privately, and whether it lacks the named reference to it.
func (c *Client) classifyFile(ctx context.Context, file *File, reference string) (isPrivate, isNew bool, err error) {
	info, err := c.Stat(ctx, *file.contentID, WithVisibility(Private))
	switch {
	case errors.Is(err, ErrNotFound) && !errors.Is(err, ErrUnauthorized):
		file.isAbsent = true
		return false, true, nil
	case errors.Is(err, ErrBlocked):
		return false, false, nil
	case err != nil && !errors.Is(err, ErrUnauthorized): // A token that may not read still gets its certificates.
		return false, false, err
	}
	// Anybody's public reference hides the caller's private one from Stat.
	certificate, err := c.GetCertificate(ctx, *file.contentID, WithReference(reference))
	switch {
	case errors.Is(err, ErrNotFound) && info == nil:
		return false, false, fmt.Errorf("%q may be stored privately, which a token without the scope read cannot check: %w", file.Path, ErrVisibilityRequired)
	case errors.Is(err, ErrNotFound):
		return info.Visibility == Private, true, nil
	case errors.Is(err, ErrBlocked):
		return false, false, nil
	case err != nil:
		return false, false, err
	}
	return certificate.Visibility == Private, false, nil
}
