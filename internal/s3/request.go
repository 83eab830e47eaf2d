package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3log"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	blobIDHeader    = "X-Gimbal-Blob-Id"
	metadataPrefix  = "x-amz-meta-"
	maxMetadataSize = 2048
)

var errHandlerPanicked = errors.New("the handler panicked")

// request is the state of one request. Its strings, and those that versitygw passes, alias reused buffers.
type request struct {
	fiber.Ctx
	admissionState
	socket *httpserver.LimitedConn
	client watchedClient
	// clientContext ends once the client of a read has left during the handler, or the response has been sent.
	clientContext context.Context
	cancel        context.CancelCauseFunc
	// isBodyUnread is set for a request that is refused before versitygw's handlers.
	isBodyUnread bool
	// documentError is the refusal of an XML body, which versitygw would report as IncompleteBody.
	documentError error
	// arrival is set unless the request is a read or a preflight.
	arrival catalog.Arrival
	// receivedAt is the instance's time directly after arrival was issued.
	receivedAt time.Time
	queued     *queuedWrite
	// isSkipped is the IsSkipped of the request's commit.
	isSkipped bool
	// bucket is the latest that the request has looked up. versitygw asks for it several times.
	bucket *catalog.Bucket
	// object is the one in the path of a read, if it came with bucket and has not been used.
	object *catalog.Object
	// servedObject is the one that a GetObject or HeadObject describes.
	servedObject *catalog.Object
	// hostBucket is set for a virtual-hosted request.
	hostBucket string
	// reservations are the response's share of memory.
	reservations []reservation
	// finishResponse, if set, replaces the response that versitygw has built.
	finishResponse func()
	// isOutcomePending is set if the handler returns before its outcome is known.
	isOutcomePending bool
	activeCount      *atomic.Int64
	// afterResponse, if set, runs once the response has been sent.
	afterResponse func()
	// download is set if the response has an object's content.
	download *download
	// paddedConnection is set if the response needs writeFinalPadding.
	paddedConnection io.Writer
}

type requestKey struct{}

func getRequest(ctx context.Context) *request { return ctx.Value(requestKey{}).(*request) }

// getID returns the value of X-Amz-Request-Id, which the gateways get as X-Request-Id.
func (r *request) getID() string {
	requestID, _ := utils.EnsureRequestIDs(r.Ctx)
	return requestID
}

func (r *request) isRead() bool { return r.Method() == http.MethodGet || r.Method() == http.MethodHead }

func (r *request) isWrite() bool { return !r.isRead() && r.Method() != http.MethodOptions }

func (r *request) isHealthCheck() bool {
	return r.isRead() && strings.TrimSuffix(r.getOriginalPath(), "/") == "/_healthz"
}

// getOriginalPath returns the decoded path by which versitygw routes. Until versitygw runs, Path lacks the dot segments.
func (r *request) getOriginalPath() string {
	path := string(r.Request().URI().PathOriginal())
	decoded, _ := url.PathUnescape(path) // versitygw refuses an invalid escape.
	return cmp.Or(decoded, path)
}

// Close is called by fasthttp, as for every value of its context, once the response has been sent or has failed.
func (r *request) Close() error {
	if r.paddedConnection != nil {
		writeFinalPadding(r.paddedConnection)
	}
	r.cancel(nil)
	r.releaseMemory()
	r.releaseConnection()
	r.activeCount.Add(-1)
	if r.afterResponse != nil {
		r.afterResponse()
	}
	return nil
}

// handleRequest runs around versitygw's handlers, for every request.
func (b *backend) handleRequest(ctx fiber.Ctx) error {
	connection := ctx.RequestCtx().Conn()
	socket := getLimitedConnection(connection)
	if !socket.MarkBusy() {
		return nil // The connection has been evicted.
	}
	r := &request{
		Ctx: ctx, activeCount: &b.activeRequestCount, socket: socket,
		admissionState: admissionState{budgets: b.budgets, clientKey: getClientKey(connection)},
		client:         watchedClient{clientConnection: connection.(clientConnection), hasReceivedClose: socket.HasReceivedClose},
	}
	r.clientContext, r.cancel = context.WithCancelCause(b.ctx)
	r.activeCount.Add(1)
	ctx.Locals(requestKey{}, r)
	// fasthttp keeps the end of a response in its buffer while a pipelined request waits, unless the handler has set a
	// write deadline. confirmCaller writes past that buffer.
	if err := ctx.RequestCtx().SetWriteDeadline(time.Time{}); err != nil {
		return err
	}
	r.setDefaultHeaders()
	hasReturned := false
	defer func() {
		if !hasReturned { // versitygw recovers the panic and answers 500, but does not call the observer.
			b.observer.Log(ctx, errHandlerPanicked, nil, s3log.LogMeta{Action: metrics.ActionUndetected})
		}
	}()
	err := b.routeRequest(r)
	hasReturned = true
	b.finishHeaders(r)
	if ctx.Response().StatusCode() == http.StatusServiceUnavailable {
		b.finishRefusal(r)
	}
	if response := ctx.Response(); !r.isRead() && response.StatusCode() >= http.StatusBadRequest {
		r.afterResponse = func() {
			if response.ConnectionClose() { // versitygw sets it after this handler, if over 256 KiB of the body are unread.
				drainConnection(connection)
			}
		}
	}
	if b.isStopping.Load() || socket.IsRefused() {
		ctx.Response().SetConnectionClose()
	}
	return err
}

// routeRequest replaces the health check and the request limit of versitygw, which would precede handleRequest.
func (b *backend) routeRequest(r *request) error {
	if r.Method() == http.MethodOptions && r.getOriginalPath() == "*" {
		return r.SendStatus(http.StatusOK)
	}
	if err := r.routeByHost(b.Domains); err != nil {
		b.observer.Log(r.Ctx, err, nil, s3log.LogMeta{Action: metrics.ActionUndetected})
		return r.sendError(err)
	}
	if r.isHealthCheck() {
		return r.SendStatus(http.StatusOK)
	}
	defer r.releaseHandlerShares()
	if err := r.admitRequest(); err != nil {
		return b.refuseRequest(r, err)
	}
	if r.isRead() {
		r.client.startWatching(r.cancel)
		defer r.client.stopWatching()
	}
	if err := cmp.Or(r.checkQuery(), r.checkWriteHeaders()); err != nil {
		return b.refuseRequest(r, err)
	}
	if r.isWrite() {
		if r.isQueued() {
			r.queued = b.writeQueue.addWrite(r.Path())
			defer r.queued.leaveQueue()
		}
		var err error
		r.arrival, err = b.Catalog.RecordArrival(b.ctx)
		r.receivedAt = time.Now()
		if r.queued.setSequence(r.arrival.Sequence); err != nil {
			return b.refuseRequest(r, err)
		}
	}
	if err := b.waitForWriteAuthentication(r); err != nil {
		return b.refuseRequest(r, err)
	}
	if r.isForm() {
		r.suspendForm()
	} else if key, isChecked := b.findWriterKey(r); isChecked {
		if err := r.admitOwner(key.account.Access); err != nil {
			return b.refuseRequest(r, err)
		}
	}
	r.requireFinalChunk()
	r.limitDocument()
	err := r.Next()
	if r.client.stopWatching(); r.finishResponse != nil {
		r.finishResponse()
	}
	return err
}

// findWriterKey returns the last check of the access key that a write claims.
func (b *backend) findWriterKey(r *request) (_ checkedKey, isChecked bool) {
	if !r.isWrite() {
		return checkedKey{}, false
	}
	return b.accounts.findCheckedKey(r.getClaimedAccessKey(), 0)
}

func (b *backend) refuseRequest(r *request, err error) error {
	r.isBodyUnread = true
	b.observer.Log(r.Ctx, err, nil, s3log.LogMeta{Action: metrics.ActionUndetected})
	b.allowOriginOfRefusal(r, getErrorResponse(err).StatusCode())
	return r.sendError(err)
}

func (r *request) sendError(err error) error {
	response := getErrorResponse(err)
	r.Set("Content-Type", fiber.MIMEApplicationXML)
	requestID, hostID := utils.EnsureRequestIDs(r.Ctx)
	if r.Status(response.StatusCode()); errors.Is(err, errSlowDown) {
		return r.Send(fmt.Appendf(nil, slowDownFormat, requestID, hostID))
	}
	return r.Send(response.XMLBody(requestID, hostID))
}

// getAccount returns the authenticated caller, or the zero account.
func getAccount(ctx context.Context) auth.Account {
	account, _ := ctx.Value(string(utils.ContextKeyAccount)).(auth.Account)
	return account
}

func isOwner(ctx context.Context, bucket *catalog.Bucket) bool {
	return getAccount(ctx).Access == bucket.Owner
}

// getClient returns the client that acts for the caller.
func (b *backend) getClient(ctx context.Context) *client.Client {
	return b.gateways.getCallerClient(ctx)
}

// getLookupContext returns the context of a query by key, for which only a write waits longer than a second.
func (b *backend) getLookupContext(r *request) context.Context {
	if r.isWrite() {
		return b.ctx
	}
	return catalog.WithPromptTimeout(b.ctx)
}

// getBucket does not check the caller's rights.
func (b *backend) getBucket(ctx context.Context, name string) (_ *catalog.Bucket, err error) {
	r := getRequest(ctx)
	if r.bucket != nil && r.bucket.Name == name {
		return r.bucket, nil
	}
	r.bucket, r.object = nil, nil
	if key, hasKey := strings.CutPrefix(r.Path(), "/"+name+"/"); hasKey && r.isRead() {
		r.bucket, r.object, err = b.Catalog.FindBucketAndObject(b.getLookupContext(r), name, key)
	}
	if r.bucket == nil && err == nil {
		r.bucket, err = b.Catalog.GetBucket(b.getLookupContext(r), name)
	}
	return r.bucket, err
}

func (b *backend) getOwnedBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	bucket, err := b.getBucket(ctx, name)
	if err != nil {
		return nil, err
	} else if !isOwner(ctx, bucket) {
		return nil, errAccessDenied
	}
	return bucket, b.accounts.checkAccount(getAccount(ctx), !getRequest(ctx).isRead())
}

func (b *backend) getListableBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	bucket, err := b.getBucket(ctx, name)
	if err == nil && !bucket.IsPublic && !isOwner(ctx, bucket) {
		return nil, errAccessDenied
	}
	return bucket, err
}
