package diskcache

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// ReadTimeout is the longest duration of ReadStripes while the process runs. It is counted in timeoutTickCount ticks, so
	// a pause of the process, such as that of a CPU quota, counts as one of them.
	ReadTimeout      = 100 * time.Millisecond
	timeoutTickCount = 4
	// suspensionDuration is how long reads skip a disk that has delivered nothing during ReadTimeout.
	suspensionDuration = time.Second
	// maxConcurrentReadCount limits the threads that a hung disk blocks and, with maxReadSize, their memory.
	maxConcurrentReadCount = 64
	maxReadSize            = 1 << 20
	// useTimeResolution limits how often a read changes a file's modification time.
	useTimeResolution = time.Minute
)

var errTimeout = fmt.Errorf("a read took more than %s", ReadTimeout)

type readState struct {
	slots chan struct{}
	// hitCount counts the calls of ReadStripes that returned a stripe.
	hitCount    atomic.Int64
	timeoutTime atomic.Pointer[time.Time] // the start of the last suspension, or nil
}

// ReadRequest names consecutive stripes.
type ReadRequest struct {
	ID                       blob.ID
	Params                   blob.Params
	FirstStripe, StripeCount int
	// HasMemory is called once the read may begin, and cancels it by returning false.
	HasMemory func() bool
}

// ReadStripes returns a prefix of the requested stripes, which is empty after any failure. The caller owns their Data,
// which is from bufferpool.
func (c *Cache) ReadStripes(request ReadRequest) []Stripe {
	if timeoutTime := c.reads.timeoutTime.Load(); timeoutTime != nil && wait.GetAge(*timeoutTime) < suspensionDuration {
		return nil
	}
	hitCount, ticker := c.reads.hitCount.Load(), time.NewTicker(ReadTimeout/timeoutTickCount)
	defer ticker.Stop()
	slots, results := c.reads.slots, make(chan []Stripe, 1)
	for tickCount := 0; tickCount < timeoutTickCount || len(results) > 0; {
		select {
		case slots <- struct{}{}:
			slots = nil
			go func() {
				defer func() { <-c.reads.slots }()
				c.runRead(request, results)
			}()
		case stripes := <-results:
			return c.reportStripes(stripes)
		case <-ticker.C:
			tickCount++
		}
	}
	return c.reportTimeout(hitCount)
}

// reportStripes counts and returns the result of a read.
func (c *Cache) reportStripes(stripes []Stripe) []Stripe {
	for _, stripe := range stripes {
		c.metrics.readBytes.Add(float64(len(stripe.Data)))
	}
	if len(stripes) > 0 {
		c.reads.hitCount.Add(1)
	}
	return stripes
}

// reportTimeout suspends all reads if none has succeeded since earlierHitCount. It returns no stripes.
func (c *Cache) reportTimeout(earlierHitCount int64) []Stripe {
	if c.reportError(causeTimeout, errTimeout); c.reads.hitCount.Load() == earlierHitCount {
		c.reads.timeoutTime.Store(new(time.Now()))
	}
	return nil
}

// runRead sends the stripes to results, and only then records their use, which may wait for the file system's journal.
func (c *Cache) runRead(request ReadRequest, results chan<- []Stripe) {
	if !request.HasMemory() {
		results <- nil
		return
	}
	var stripes []Stripe
	var staleNames []fileName
	for offset := range min(request.StripeCount, max(maxReadSize/request.Params.StripeSize, 1)) {
		name := c.getFileName(request.ID, request.FirstStripe+offset, false)
		stripe, isStale := c.readStripe(name, request.Params)
		if stripe.Proof == nil && c.hasPrivateFiles.Load() {
			name = c.getFileName(request.ID, name.index, true)
			stripe, isStale = c.readStripe(name, request.Params)
		}
		if stripe.Proof == nil {
			break
		}
		if stripes = append(stripes, stripe); isStale {
			staleNames = append(staleNames, name)
		}
		if name.index == (blob.Layout{Params: request.Params, Size: stripe.Proof.BlobSize}).GetStripeCount()-1 {
			break
		}
	}
	results <- stripes
	for _, name := range staleNames { // A failure only makes the eviction earlier.
		if _ = os.Chmod(c.getPath(name), reusedFileMode); !name.isPrivate() {
			_ = os.Chtimes(c.getPath(name), time.Time{}, time.Now())
		}
	}
}

// readStripe returns the zero Stripe for a miss. isStale means that the file's mode or time does not show a recent use.
func (c *Cache) readStripe(name fileName, params blob.Params) (stripe Stripe, isStale bool) {
	if queued := c.queue.copyFile(name); queued != nil {
		defer bufferpool.Put(queued)
		stripe, _ = c.decodeFile(bytes.NewReader(queued), name, params)
		return stripe, false
	}
	stripe, isStale, err := c.readFile(name, params)
	switch {
	case err == nil || errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, errCorrupt):
		c.reportError(causeCorrupt, fmt.Errorf("%s: %w", c.getPath(name), err))
		c.removeFile(name, causeInvalid)
	case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EINTR): // The file is not at fault.
		c.reportError(causeIO, err)
	default:
		c.reportError(causeIO, err)
		c.removeFile(name, causeInvalid)
	}
	return stripe, isStale
}

func (c *Cache) readFile(name fileName, params blob.Params) (stripe Stripe, isStale bool, err error) {
	path := c.getPath(name)
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0) // os.Open spends five more calls on the poller.
	if err != nil {
		return stripe, false, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), path)
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return stripe, false, err
	}
	stripe, err = c.decodeFile(file, name, params)
	return stripe, info.Mode().Perm() != reusedFileMode || !name.isPrivate() && time.Since(info.ModTime()).Abs() > useTimeResolution, err
}
