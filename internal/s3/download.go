package s3

import (
	"bytes"
	"context"
	"errors"
	"hash"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/versity/versitygw/auth"
	"lukechampine.com/blake3"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// takedownCheckInterval is how often a running download asks a gateway whether its blob is still readable.
const takedownCheckInterval = 5 * time.Second

// getReadOption makes the read of a public object send the caller's token only after a 404. The token then finds the
// private reference of an object that was withdrawn after the backup of a restored catalog.
func getReadOption(object *catalog.Object) client.Option {
	if object.IsPublic {
		return client.WithVisibility(client.Public)
	}
	return client.WithVisibility(client.Private)
}

// download is the body of a GetObject response.
type download struct {
	backend    *backend
	object     *catalog.Object
	account    auth.Account
	connection net.Conn
	// cluster retries for longer than the client that starts the download, since a response cannot be refused midway.
	cluster     *client.Client
	options     []client.Option
	reader      io.ReadCloser
	offset, end int64
	isResumed   bool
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
func (b *backend) openObject(
	ctx context.Context, object *catalog.Object, offset, length int64,
) (io.ReadCloser, error) {
	if length == 0 {
		return http.NoBody, b.checkBlobReadable(ctx, object)
	} else if err := getRequest(ctx).reserveDownloadMemory(length); err != nil {
		return nil, err
	}
	d := &download{
		backend: b, object: object, connection: getRequest(ctx).RequestCtx().Conn(), cluster: b.getClient(ctx),
		account: getAccount(ctx), reader: http.NoBody, offset: offset, end: offset + length,
		options: []client.Option{getReadOption(object), client.WithChecksums()},
	}
	// An S3 tool sends many reads at once, and makes too few attempts to wait until a slow link has delivered them all.
	if getRequest(ctx).isFromS3Client() {
		d.options = append(d.options, client.WithStreaming())
	}
	var err error
	d.release, err = b.readSilence.runRequest(b.ctx, func(readContext context.Context) error {
		return d.openRemainder(readContext, b.getReadClient(ctx))
	})
	if err != nil {
		_ = d.Close() // err is the cause of any failure.
		return nil, b.translateGatewayError(err)
	}
	if length == object.Size {
		d.hasher = blake3.New(len(object.BlobID), nil)
	}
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
		err = errors.Join(d.reader.Close(), d.openRemainder(d.backend.ctx, d.cluster))
	}
	if d.hasher != nil {
		d.hasher.Write(buffer[:byteCount])
		if d.offset >= d.end && !bytes.Equal(d.hasher.Sum(nil), d.object.BlobID[:]) {
			d.backend.Logger.Warn("the content from the gateway does not match its ID", "blob_id", d.object.BlobID)
			return 0, client.ErrMismatch
		}
	}
	return byteCount, err
}

func (d *download) Close() error {
	defer d.release()
	return d.reader.Close()
}

// WriteTo replaces fasthttp's copy, which makes a system call for every 4 KiB. It returns once the kernel has sent all but
// the 4 KiB that fasthttp buffers. Afterwards the connection counts as idle, and a shutdown closes it without a reset.
func (d *download) WriteTo(destination io.Writer) (_ int64, err error) {
	ctx, cancel := context.WithCancel(d.backend.ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { d.watchForTakedown(ctx, d.cluster) })
	if d.account.SessionToken != "" {
		go d.watchForRevocation(ctx) // The end of the response does not wait for a key check, which other requests share.
	}
	defer func() {
		if err == nil {
			waitUntilSent(d.connection)
		}
		cancel()
		watcher.Wait()
	}()
	if d.end-d.offset <= relayBufferSize || !d.backend.relays.TryAcquire(1) {
		return copyContent(destination, d)
	}
	defer d.backend.relays.Release(1)
	return relayContent(destination, d)
}

// watchForRevocation treats a signed download as anonymous once its access key has stopped working.
func (d *download) watchForRevocation(ctx context.Context) {
	if !d.backend.accounts.waitForRevocation(ctx, d.account) {
		return
	}
	if d.object.IsPublic {
		d.watchForTakedown(ctx, d.backend.accounts.getClient(""))
	} else {
		resetConnection(d.connection)
	}
}

// watchForTakedown resets the connection once cluster cannot read the blob. The gateway resets its own connection, but that
// shows only after the buffers on the way have reached the client.
func (d *download) watchForTakedown(ctx context.Context, cluster *client.Client) {
	for wait.Sleep(ctx, takedownCheckInterval) {
		_, err := cluster.Stat(ctx, d.object.BlobID, getReadOption(d.object))
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrBlocked) || errors.Is(err, client.ErrUnauthorized) {
			resetConnection(d.connection)
			return
		}
	}
}
