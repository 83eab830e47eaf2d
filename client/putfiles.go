package client

import (
	"context"
	"io"
	"io/fs"
	"iter"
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

// PutFiles uploads up to parallelism files at a time and yields each outcome in the order of files.
// A failure does not stop the others; ending the iteration does. Progress covers all files together.
// An upload that times out is repeated once another has finished, since together they may have saturated the link.
func (c *Client) PutFiles(ctx context.Context, files []File, parallelism int, list ...Option) iter.Seq[File] {
	return func(yield func(File) bool) {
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
