package s3

import (
	"bytes"
	"context"
	"errors"
	"hash"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/versity/versitygw/auth"
	"golang.org/x/sync/semaphore"
	"lukechampine.com/blake3"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	// takedownCheckInterval is how often a running download checks its row and its blob.
	takedownCheckInterval = 5 * time.Second
	// maxUnconfirmedDuration is how long a download continues while the checks of its row or its access key fail. It outlasts a
	// failover of the catalog.
	maxUnconfirmedDuration = 30 * time.Second
	// watcherDelay spares most downloads three goroutines.
	watcherDelay = 50 * time.Millisecond
	// maxSerialHashSize is the largest write for which package blake3 starts no goroutines.
	maxSerialHashSize = 48 << 10
)

// hasherPool saves a download the allocation of 18 KiB.
var hasherPool = sync.Pool{New: func() any { return blake3.New(len(client.ID{}), nil) }}

// downloader starts the downloads of an instance.
type downloader struct {
	ctx      context.Context
	catalog  *catalog.Catalog
	accounts *accounts
	gateways *gateways
	logger   *slog.Logger
	relays   *semaphore.Weighted
}

// download is the body of a GetObject response.
type download struct {
	*downloader
	object      readableObject
	account     auth.Account
	connection  net.Conn
	options     []client.Option
	reader      io.ReadCloser
	offset, end int64
	isResumed   bool
	// sentBytes is the result of WriteTo.
	sentBytes int64
	// isOwner is set while the download has a working access key of the bucket's owner.
	isOwner atomic.Bool
	// release ends the context of the first request.
	release func()
	// hasher is nil for a range, which has only the gateway's checksums.
	hasher hash.Hash
}

// isFromS3Client reports whether r comes from an S3 tool or SDK, and not from a plain or presigned URL.
func (r *request) isFromS3Client() bool {
	return r.Get("Authorization") != "" || r.Get("Amz-Sdk-Request") != ""
}

// openObject starts to read length bytes of object from offset.
func (s *downloader) openObject(
	ctx context.Context, object readableObject, offset, length int64,
) (io.ReadCloser, error) {
	if length == 0 {
		return http.NoBody, s.gateways.checkBlobReadable(getRequest(ctx).clientContext, object.blobReader, object.BlobID)
	} else if err := getRequest(ctx).reserveDownloadMemory(length); err != nil {
		return nil, err
	}
	d := &download{
		downloader: s, object: object, connection: getRequest(ctx).RequestCtx().Conn(),
		account: getAccount(ctx), reader: http.NoBody, offset: offset, end: offset + length,
		options: []client.Option{object.visibility, client.WithChecksums()},
	}
	d.isOwner.Store(isOwner(ctx, object.bucket))
	// An S3 tool sends many reads at once, and makes too few attempts to wait until a slow link has delivered them all.
	if getRequest(ctx).isFromS3Client() {
		d.options = append(d.options, client.WithStreaming())
	}
	var err error
	d.release, err = s.gateways.readSilence.runRequest(getRequest(ctx).clientContext, func(readContext context.Context) error {
		return d.openRemainder(readContext, object.fastClient)
	})
	if err != nil {
		_ = d.Close() // err is the cause of any failure.
		return nil, s.gateways.translateError(err)
	}
	if length == object.Size {
		d.hasher = hasherPool.Get().(hash.Hash)
		d.hasher.Reset()
	}
	getRequest(ctx).download = d
	return d, nil
}

func (d *download) openRemainder(ctx context.Context, cluster *client.Client) error {
	length := d.end - d.offset
	if d.end == d.object.Size {
		length = client.ToEnd
	}
	reader, err := cluster.OpenRange(ctx, d.object.BlobID, d.offset, length, d.options...)
	if err == nil {
		d.reader = reader
	}
	return err
}

// Read withholds the last bytes of an object that does not match its blob ID.
func (d *download) Read(buffer []byte) (int, error) {
	byteCount, err := d.reader.Read(buffer)
	if d.offset += int64(byteCount); err != nil && err != io.EOF && !d.isResumed { //nolint:errorlint // A wrapped EOF is a failure.
		d.isResumed = true
		err = errors.Join(d.reader.Close(), d.openRemainder(d.ctx, d.object.client))
	}
	if d.hasher != nil {
		for chunk := range slices.Chunk(buffer[:byteCount], maxSerialHashSize) {
			d.hasher.Write(chunk)
		}
		if d.offset >= d.end && !bytes.Equal(d.hasher.Sum(nil), d.object.BlobID[:]) {
			d.logger.Warn("the content from the gateway does not match its ID", "blob_id", d.object.BlobID)
			return 0, client.ErrMismatch
		}
	}
	return byteCount, err
}

func (d *download) Close() error {
	defer d.release()
	if d.hasher != nil {
		hasherPool.Put(d.hasher)
		d.hasher = nil
	}
	return d.reader.Close()
}

// WriteTo replaces fasthttp's copy, which makes a system call for every 4 KiB. It returns once the kernel has sent all but
// the 4 KiB that fasthttp buffers. Afterwards the connection counts as idle, and a shutdown closes it without a reset.
func (d *download) WriteTo(destination io.Writer) (sentBytes int64, err error) {
	setResetOnClose(d.connection, true) // Otherwise the kernel sends its buffer after a crash, and nothing watches it.
	defer d.scheduleWatchers()()
	defer func() {
		if d.sentBytes = sentBytes; err == nil {
			waitUntilSent(d.connection)
			setResetOnClose(d.connection, false)
		}
	}()
	if d.end-d.offset <= relayBufferSize || !d.relays.TryAcquire(1) {
		return copyContent(destination, d)
	}
	defer d.relays.Release(1)
	return relayContent(destination, d)
}

// scheduleWatchers starts the checks of a download that outlasts watcherDelay.
func (d *download) scheduleWatchers() (stopWatchers func()) {
	ctx, cancel := context.WithCancel(d.ctx)
	var watchers sync.WaitGroup
	watchers.Add(1)
	timer := time.AfterFunc(watcherDelay, func() {
		defer watchers.Done()
		if d.isOwner.Load() {
			go d.watchForRevocation(ctx) // The end of the response does not wait for a key check, which other requests share.
		}
		watchers.Go(func() { d.watchForTakedown(ctx) })
		d.watchRow(ctx)
	})
	return func() {
		if cancel(); !timer.Stop() {
			watchers.Wait()
		}
	}
}

// watchForRevocation treats an owner's download as anonymous once its access key has stopped working.
func (d *download) watchForRevocation(ctx context.Context) {
	if d.accounts.waitForRevocation(ctx, d.account) {
		if d.isOwner.Store(false); !d.object.IsPublic {
			resetConnection(d.connection)
		}
	}
}

// waitForDenial calls checkAccess at each interval. It returns true once that denies the access, or has not confirmed it for
// maxUnconfirmedDuration, and false at the end of ctx.
func waitForDenial(ctx context.Context, interval time.Duration, checkAccess func() (isAllowed bool, _ error)) bool {
	for confirmedAt := time.Now(); wait.Sleep(ctx, interval); {
		startTime := time.Now()
		isAllowed, err := checkAccess()
		if err == nil && isAllowed {
			confirmedAt = startTime
		} else if err == nil || time.Since(confirmedAt) >= maxUnconfirmedDuration {
			break
		}
	}
	return ctx.Err() == nil
}

// watchRow resets the connection unless the catalog keeps confirming that the caller may read the content.
func (d *download) watchRow(ctx context.Context) {
	if waitForDenial(ctx, takedownCheckInterval, func() (bool, error) { return d.checkRow(ctx) }) {
		resetConnection(d.connection)
	}
}

// checkRow allows the key's content to whoever may read it now. Only the owner may finish replaced content, until the key is deleted.
func (d *download) checkRow(ctx context.Context) (isAllowed bool, _ error) {
	row, err := d.catalog.FindObject(ctx, d.object.bucket, d.object.Key)
	switch {
	case row == nil:
		return false, err
	case row.BlobID == d.object.BlobID || !d.isOwner.Load():
		return row.BlobID == d.object.BlobID && (row.IsPublic || d.isOwner.Load()), nil
	}
	isDeleted, err := d.catalog.WasDeletedAfter(ctx, d.object.bucket, d.object.Object)
	return !isDeleted, err
}

// watchForTakedown resets the connection once the blob is blocked or deleted. The gateway resets its own connection, but that
// shows only after the buffers on the way have reached the client.
func (d *download) watchForTakedown(ctx context.Context) {
	for wait.Sleep(ctx, takedownCheckInterval) {
		_, err := d.object.client.Stat(ctx, d.object.BlobID, d.object.visibility)
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrBlocked) || errors.Is(err, client.ErrUnauthorized) {
			resetConnection(d.connection)
			return
		}
	}
}
