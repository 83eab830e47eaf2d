// Package upload implements the two-phase write: it stores sliver pairs on a quorum of shards,
// commits a signed record, and returns the certificate. Extension, certification and deletion are
// commits without the first phase.
//
// Put (put.go) spools and hashes the body (package spool). Each operation (references.go) then runs attempts (attempt.go),
// which look the reference up and choose a record (plan.go). One event loop (write.go) executes that plan in two steps:
// transferStep sends the pairs, and commitStep signs the record and collects the acknowledgements.
package upload

import (
	"container/list"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/base/fairbudget"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload/spool"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// maxUploadCount limits the uploads in progress, and the writes without content too, and one owner to half of those that others leave.
	// An upload holds one stripe buffer and at most one spool file.
	maxUploadCount = 512
	// admissionTimeout is how long an upload waits for another to end when there are maxUploadCount.
	admissionTimeout = 800 * time.Millisecond
	// maxBackgroundCount limits the certified writes that are still sending to their last shards.
	maxBackgroundCount = 1024
	// stragglerMemory limits the pair groups in flight to nodes that are behind the quorum.
	stragglerMemory = 64 << 20
)

// Errors of the Uploader's methods.
var (
	// ErrBody wraps an error from reading the content.
	ErrBody = spool.ErrBody
	// ErrNotFound means that a quorum of shards called the reference absent, deleted or expired.
	ErrNotFound = errors.New("blob not found")
	// ErrReferenceEnded is the ErrNotFound of a reference that has a tombstone or an expired record of its own.
	ErrReferenceEnded = fmt.Errorf("%w: the reference is deleted or expired", ErrNotFound)
	// ErrVisibility means that the reference is live and has the other visibility.
	ErrVisibility = errors.New("the reference has another visibility")
	// ErrOverloaded means that the upload was refused before its record was signed.
	ErrOverloaded = spool.ErrOverloaded
	// ErrUnavailable means that there is no certificate. The operation may still take effect.
	ErrUnavailable = spool.ErrUnavailable
	// ErrContentLost is the ErrUnavailable of a record whose blob cannot be rebuilt.
	ErrContentLost = fmt.Errorf("%w: too few shards have the content", ErrUnavailable)
)

// Config holds the dependencies of an Uploader.
type Config struct {
	Client    *wire.Client
	Agent     *membership.Agent
	WriterKey ed25519.PrivateKey
	FS        vfs.FS
	// SpoolDirectory holds the content of uploads in progress, as unlinked files. New creates it.
	SpoolDirectory string
	// OnStored, if set, follows a certificate for which content of at most one group was sent. It must not block, and
	// may call readContent, which fills a buffer of the blob's size, before it returns.
	OnStored   func(record blob.Record, epoch uint64, readContent func([]byte) error)
	Now        func() time.Time // the wall clock, for expiry; nil means time.Now
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Uploader writes blobs. It is safe for concurrent use.
type Uploader struct {
	config  Config
	metrics *metrics

	uploadSlots fairbudget.Budget[string] // by owner
	// referenceSlots is for the writes without content, so that slow uploads delay no deletion.
	referenceSlots fairbudget.Budget[string]
	spooler        *spool.Spooler
	encodingBudget *semaphore.Weighted
	backlog        *backlog
	sendQueue      sendQueue
	// firstUploads maps a blob ID to its *firstUpload.
	firstUploads    sync.Map
	referenceQueues referenceQueues
	resolutions     resolutionSet

	ctx       context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup

	mutex              sync.Mutex // guards the fields below, and orders waitGroup.Go before Close
	backgroundWrites   list.List  // of *write, oldest first
	verificationQueues map[committee.NodeID]*verificationQueue
}

// New returns an Uploader, after it has removed the spool files of a process that crashed.
func New(config Config) (*Uploader, error) {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	metrics, encodingBudget := newMetrics(config.Registerer), semaphore.NewWeighted(spool.EncodingMemory)
	spooler, err := spool.New(spool.Config{
		FS: config.FS, Directory: config.SpoolDirectory, EncodingBudget: encodingBudget,
		ReceivedBytes: metrics.receivedBytes, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	u := &Uploader{
		config:          config,
		metrics:         metrics,
		uploadSlots:     fairbudget.Budget[string]{Capacity: maxUploadCount},
		referenceSlots:  fairbudget.Budget[string]{Capacity: maxUploadCount},
		spooler:         spooler,
		backlog:         newBacklog(),
		referenceQueues: referenceQueues{queues: map[blob.Position]*referenceQueue{}},
		encodingBudget:  encodingBudget,
		ctx:             ctx,
		cancel:          cancel,

		verificationQueues: map[committee.NodeID]*verificationQueue{},
	}
	config.Client.SetIntentHandler(u.startResolution)
	return u, nil
}

// Close aborts all writes and waits for their goroutines. Repair completes the certified ones.
func (u *Uploader) Close() {
	u.mutex.Lock()
	u.cancel()
	u.mutex.Unlock()
	u.waitGroup.Wait()
}

// startGoroutine runs task unless the Uploader is closed, and reports whether it did.
func (u *Uploader) startGoroutine(task func()) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.ctx.Err() != nil {
		return false
	}
	u.waitGroup.Go(task)
	return true
}

// addBackgroundWrite registers a certified write until remove is called. Beyond maxBackgroundCount it
// ends the oldest, which waits only for real stragglers, whereas w may still lack a third of its shards.
func (u *Uploader) addBackgroundWrite(w *write) (remove func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.backgroundWrites.Len() >= maxBackgroundCount {
		u.backgroundWrites.Remove(u.backgroundWrites.Front()).(*write).cancel(nil)
	}
	element := u.backgroundWrites.PushBack(w)
	u.metrics.backgroundWrites.Inc()
	return func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.backgroundWrites.Remove(element)
		u.metrics.backgroundWrites.Dec()
	}
}

// getParams returns the cluster's coding parameters, or an error if this gateway cannot write.
func (u *Uploader) getParams() (blob.Params, error) {
	view := u.config.Agent.GetView()
	if view == nil {
		return blob.Params{}, fmt.Errorf("%w: no committee has been received", ErrUnavailable)
	}
	keyID := blob.GetWriterKeyID(u.config.WriterKey.Public().(ed25519.PublicKey))
	if !view.Committee.IsWriterKeyActive(keyID) {
		return blob.Params{}, fmt.Errorf("%w: writer key %08x is not active in epoch %d",
			ErrUnavailable, keyID, view.Committee.Epoch)
	}
	return view.Committee.Params, nil
}
