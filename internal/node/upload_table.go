package node

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	maxUploadCount = 1024
	// uploadActivityWindow is how long after its last request an upload postpones repair.
	uploadActivityWindow = 3 * time.Second
	// An upload syncs its groups once it has written maxUnsyncedSize bytes, or all uploads maxTotalUnsyncedSize. Its last
	// call would otherwise wait for the disk to write the whole pair, for longer than the gateway does.
	maxUnsyncedSize      = 32 << 20
	maxTotalUnsyncedSize = 128 << 20
)

type uploadKey struct {
	gateway  string
	uploadID uint64
}

// upload is the pairs of one blob that one gateway is sending.
type upload struct {
	metadata *blob.Metadata
	shards   committee.ShardSet
	// reference and rank are those of the record that will follow.
	reference blob.Reference
	rank      blob.Rank
	// isImport means that no record will follow, since the index has one.
	isImport bool
	// writers has one element per shard, in ascending order.
	writers []*store.PairWriter
	// isCommitting is set by the request that commits the writers.
	isCommitting atomic.Bool
	// The fields below are guarded by uploadTable.mutex.
	unsyncedSize int
	activeAt     time.Time
	idleTimer    *time.Timer
	lastCall     *rpc.Call
}

func (u *upload) abort() {
	for _, writer := range u.writers {
		writer.Abort()
	}
}

// runOnWriters calls action concurrently, so that the writers share their fsyncs.
func (u *upload) runOnWriters(action func(*store.PairWriter) error) error {
	var actions errgroup.Group
	for _, writer := range u.writers {
		actions.Go(func() error { return action(writer) })
	}
	return actions.Wait()
}

// uploadTable holds the open uploads.
type uploadTable struct {
	mutex   sync.Mutex
	uploads map[uploadKey]*upload
}

func newUploadTable() *uploadTable { return &uploadTable{uploads: map[uploadKey]*upload{}} }

func (t *uploadTable) addUpload(key uploadKey, opened *upload) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.uploads[key] != nil {
		return fmt.Errorf("upload %d is already open", key.uploadID)
	}
	if len(t.uploads) >= maxUploadCount {
		return fmt.Errorf("%d uploads are open, which is the limit", maxUploadCount)
	}
	opened.activeAt = time.Now()
	opened.idleTimer = time.AfterFunc(wire.UploadIdleTimeout, func() { t.removeUpload(key) })
	t.uploads[key] = opened
	return nil
}

func (t *uploadTable) getUpload(key uploadKey, call *rpc.Call) (*upload, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.uploads[key]
	if found == nil {
		return nil, fmt.Errorf("upload %d is not open", key.uploadID)
	}
	found.activeAt, found.lastCall = time.Now(), call
	found.idleTimer.Reset(wire.UploadIdleTimeout)
	return found, nil
}

// addUnsyncedSize counts size written bytes of open, and reports whether the caller must sync it.
func (t *uploadTable) addUnsyncedSize(open *upload, size int) (needsSync bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.unsyncedSize += size
	totalSize := 0
	for _, other := range t.uploads {
		totalSize += other.unsyncedSize
	}
	if needsSync = open.unsyncedSize >= maxUnsyncedSize || totalSize >= maxTotalUnsyncedSize; needsSync {
		open.unsyncedSize = 0
	}
	return needsSync
}

// removeUpload forgets an upload, and discards its pairs unless they are committed.
func (t *uploadTable) removeUpload(key uploadKey) {
	t.mutex.Lock()
	found := t.uploads[key]
	delete(t.uploads, key)
	t.mutex.Unlock()
	if found != nil {
		found.idleTimer.Stop()
		found.abort()
	}
}

// removeDisconnectedUploads removes the uploads whose latest request came over a connection that has closed since.
func (t *uploadTable) removeDisconnectedUploads() {
	var keys []uploadKey
	t.mutex.Lock()
	for key, open := range t.uploads {
		if open.lastCall != nil && open.lastCall.IsConnectionClosed() {
			keys = append(keys, key)
		}
	}
	t.mutex.Unlock()
	for _, key := range keys {
		t.removeUpload(key)
	}
}

func (t *uploadTable) abortAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range t.uploads {
		open.idleTimer.Stop()
		open.abort()
	}
	clear(t.uploads)
}

func (t *uploadTable) isUploading(id blob.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range t.uploads {
		if time.Since(open.activeAt) < uploadActivityWindow && open.metadata.GetID() == id {
			return true
		}
	}
	return false
}
