// Package spool keeps the bodies of uploads in temporary files, and encodes them within a memory budget.
package spool

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
)

const (
	// EncodingMemory limits the encoded groups of all uploads that a quorum has not stored yet.
	EncodingMemory = 96 << 20
	// maxMemoryBodySize is the largest body that is kept in memory, as the parts of most S3 tools are. bodyMemorySize
	// limits all of them; further ones go to files.
	maxMemoryBodySize = 16 << 20
	bodyMemorySize    = 64 << 20
	// maxWorkerCount limits the stripes that are being hashed and written concurrently, in memory and for files each.
	maxWorkerCount = 8
)

// Errors of the Spooler's methods.
var (
	// ErrBody wraps an error from reading the body.
	ErrBody = errors.New("incomplete body")
	// ErrOverloaded means that there is room once other uploads have ended.
	ErrOverloaded = errors.New("too many uploads in progress")
	// ErrUnavailable means that the file system is too small or failing.
	ErrUnavailable = errors.New("write unavailable")
)

// Config holds the dependencies of a Spooler.
type Config struct {
	FS        vfs.FS
	Directory string
	// EncodingBudget has the capacity EncodingMemory.
	EncodingBudget *semaphore.Weighted
	ReceivedBytes  prometheus.Counter
	Logger         *slog.Logger
}

// Spooler creates and encodes Content. It is safe for concurrent use.
type Spooler struct {
	config Config
	space  *space
	disk   *disk
	// The stripes in memory have their own workers, so that they never wait for the disk.
	memoryWorkerSlots, fileWorkerSlots *semaphore.Weighted
	bodyMemory                         *semaphore.Weighted

	mutex sync.Mutex
	codec *erasure.Codec // created on first use, because the parameters come with the committee
}

// New creates the directory, and removes the files of a process that crashed.
func New(config Config) (*Spooler, error) {
	if err := prepareDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("prepare spool directory %s: %w", config.Directory, err)
	}
	spoolDisk, workerCount := &disk{fs: config.FS}, int64(min(runtime.GOMAXPROCS(0), maxWorkerCount))
	return &Spooler{
		config:            config,
		space:             &space{disk: spoolDisk, directory: config.Directory, sizes: map[string]int64{}},
		disk:              spoolDisk,
		memoryWorkerSlots: semaphore.NewWeighted(workerCount),
		fileWorkerSlots:   semaphore.NewWeighted(workerCount),
		bodyMemory:        semaphore.NewWeighted(bodyMemorySize),
	}, nil
}

func prepareDirectory(fs vfs.FS, directory string) error {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	names, err := fs.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, filePrefix) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return err
}

func (s *Spooler) getCodec(params blob.Params) (codec *erasure.Codec, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.codec == nil {
		s.codec, err = erasure.NewCodec(params)
	}
	return s.codec, err
}
