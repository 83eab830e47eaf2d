package client

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"os"
	"slices"
	"sync"
)

// maxUnreportedCount bounds how far uploads run ahead of the earliest unfinished one.
const maxUnreportedCount = 1024

// File is a file to upload and, once PutFiles has yielded it, the outcome.
type File struct {
	Path string
	Size int64
	// Content, if not nil, is uploaded instead of the file at Path.
	Content io.Reader
	// Certificate is nil if Err is not.
	Certificate *Certificate
	Err         error

	// listedInfo identifies a file that ListFiles found inside a directory.
	listedInfo fs.FileInfo
	contentID  *ID // as in options
	// isAbsent spares the request of WithDeduplication.
	isAbsent bool
}

func (f *File) isRegular() bool {
	if f.Content != nil {
		return false
	}
	info, err := os.Stat(f.Path)
	return err == nil && info.Mode().IsRegular()
}

// computeContentID hashes the file at Path, and sets contentID and Size.
func (f *File) computeContentID(ctx context.Context) error {
	file, err := openListedFile(ctx, f.Path, f.listedInfo)
	if err != nil {
		return err
	}
	defer file.Close()
	var content hasher
	if err = content.readFrom(bindContext(ctx, file)); err == nil {
		f.contentID, f.Size = new(content.computeID()), content.size
	}
	return err
}

// PutFiles uploads up to parallelism files at a time and yields each outcome in the order of files.
// A failure does not stop the others; ending the iteration does. Progress covers all files together.
// An upload that times out is repeated once another has finished, since together they may have saturated the link.
// Without WithVisibility, it hashes several files before it stores any. If the caller holds one privately and another would become
// public, or if a token that may not read has a new file, all fail with ErrVisibilityRequired.
func (c *Client) PutFiles(ctx context.Context, files []File, parallelism int, list ...Option) iter.Seq[File] {
	return func(yield func(File) bool) {
		files := files
		if settings := applyOptions(list); settings.visibility == "" && len(files) > 1 {
			var err error
			if files, err = c.checkDefaultVisibility(ctx, files, max(parallelism, 1), settings.reference); err != nil {
				for _, file := range files {
					if file.Err = err; !yield(file) {
						break
					}
				}
				return
			}
		}
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		progress := newSharedProgress(files, applyOptions(list).onProgress)
		group := new(uploadGroup)
		jobs := make(chan func(), maxUnreportedCount)
		defer close(jobs)
		for range min(max(parallelism, 1), len(files), maxUnreportedCount) {
			workers.Go(func() {
				for run := range jobs {
					run()
				}
			})
		}
		var results []chan File
		for _, file := range files {
			if len(results) == maxUnreportedCount {
				if !yield(<-results[0]) {
					return
				}
				results = results[1:]
			}
			result := make(chan File, 1)
			results = append(results, result)
			jobs <- func() {
				list := append(slices.Clip(list), progress.addTransfer(file.Size), func(o *options) {
					o.group, o.contentID, o.deduplicates = group, file.contentID, o.deduplicates && !file.isAbsent
					o.sendsContentID = file.contentID != nil
				})
				if file.Content != nil {
					file.Certificate, file.Err = c.Put(ctx, file.Content, list...)
				} else if file.Err == nil {
					file.Certificate, file.Err = c.putListedFile(ctx, file.Path, file.listedInfo, list)
				}
				result <- file
			}
		}
		for _, result := range results {
			if !yield(<-result) {
				return
			}
		}
	}
}

// sharedProgress sums the progress of concurrent transfers.
type sharedProgress struct {
	mutex                        sync.Mutex
	transferredBytes, totalBytes int64
	onProgress                   func(transferredBytes, totalBytes int64)
}

func newSharedProgress(files []File, onProgress func(transferredBytes, totalBytes int64)) *sharedProgress {
	progress := &sharedProgress{onProgress: onProgress}
	for _, file := range files {
		progress.totalBytes += file.Size
	}
	return progress
}

func (p *sharedProgress) addTransfer(expectedBytes int64) Option {
	var reportedBytes int64
	return WithProgress(func(transferredBytes, totalBytes int64) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.transferredBytes += transferredBytes - reportedBytes
		p.totalBytes += totalBytes - expectedBytes
		reportedBytes, expectedBytes = transferredBytes, totalBytes
		p.onProgress(p.transferredBytes, p.totalBytes)
	})
}
