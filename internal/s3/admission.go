package s3

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/internal/base/fairbudget"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
)

// journal/design/s3-admission.md has the measurements behind these values.
const (
	// admissionTimeout leaves 300 ms of the promised second to read a request and send its refusal.
	admissionTimeout = 700 * time.Millisecond
	// shareRatio gives one address or owner seven eighths of a budget, since it is often the only one, as a proxy is.
	shareRatio = 7
	// requestsPerCore small requests keep a core busy for under 200 ms.
	requestsPerCore = 64
	// maxCoreLimitedBodySize is below the minimum size of a part, of which a tool sends many at once.
	maxCoreLimitedBodySize = 4 << 20
	// surplusPerCore more are admitted after each probe that waits for no long run queue.
	surplusPerCore                          = 4
	idleProbeInterval, maxIdleProbeDuration = time.Millisecond, 3 * time.Millisecond
)

var errSlowDown = s3err.GetAPIError(s3err.ErrSlowDown)

// slowDownFormat takes the two IDs of a request. The XML encoder would add a tenth to the CPU time of a refusal.
var slowDownFormat = string(errSlowDown.XMLBody("%s", "%s"))

// budgets bound the requests of an instance. A request takes them in the order of the fields, so waiters form no cycle.
type budgets struct {
	// requests counts those that keep their connection from being evicted.
	requests    fairbudget.Budget[netip.Addr]
	writeWindow writeWindow
	// readCores and writeCores bound the run queue, and are exceeded while that is short. So requests that wait for a gateway or
	// their client delay no others. A large upload, like a download's body, only shares the cores.
	readCores, writeCores fairbudget.Budget[netip.Addr]
	// reads and writes count handlers. They are separate, because a client or an outage can make a write last for minutes.
	reads, writes fairbudget.Budget[netip.Addr]
	ownerWrites   fairbudget.Budget[string]
	// documents counts the bytes of decoded XML bodies.
	documents fairbudget.Budget[netip.Addr]
	// responses counts the bytes of those that wait for their clients.
	responses responseMemory
	// refusals only paces refusals. The gateways decide when a fetch may start.
	refusals *admission.Limiter
}

func newBudgets(limits memoryLimits) *budgets {
	b := &budgets{refusals: admission.New(0, nil)}
	coreCapacity := int64(requestsPerCore * runtime.GOMAXPROCS(0))
	for budget, capacity := range map[*fairbudget.Budget[netip.Addr]]int64{
		&b.requests: limits.connectionCount, &b.readCores: coreCapacity, &b.writeCores: coreCapacity,
		&b.writeWindow.shares: windowCapacity,
		&b.reads:              limits.handlerCount, &b.writes: limits.handlerCount, &b.documents: limits.documentSize,
		&b.responses.small: limits.responseSize, &b.responses.large: limits.responseSize - limits.responseSize/8,
	} {
		budget.Capacity, budget.ShareRatio = capacity, shareRatio
	}
	b.ownerWrites.Capacity, b.ownerWrites.ShareRatio = limits.handlerCount, shareRatio
	b.readCores.WaitForSurplus, b.writeCores.WaitForSurplus = waitForIdleCore, waitForIdleCore
	return b
}

// waitForIdleCore returns how many more requests the cores can take. It sleeps, because the runtime polls the network only every
// 10 ms while any goroutine is runnable.
func waitForIdleCore() (requestCount int) {
	startTime := time.Now()
	time.Sleep(idleProbeInterval)
	if runtime.Gosched(); time.Since(startTime) > maxIdleProbeDuration {
		return 1
	}
	return surplusPerCore * runtime.GOMAXPROCS(0)
}

// admissionState is what a request holds of the budgets.
type admissionState struct {
	budgets                     *budgets
	clientKey                   netip.Addr
	admissionDeadline           time.Time
	hasRequestShare, isAdmitted bool
	// storeTime is when an upload began to send its complete body to the cluster.
	storeTime time.Time
	// isSuspended is set by suspendForm.
	isSuspended bool
	// handlerReleases return what the request holds until its handler ends.
	handlerReleases []func()
}

func getClientKey(connection net.Conn) netip.Addr {
	address, _ := connection.RemoteAddr().(*net.TCPAddr)
	return httpserver.GetClientKey(address.AddrPort().Addr())
}

// acquireShare waits until the admission deadline for size of budget, or all of it, which r keeps until releaseHandlerShares.
func acquireShare[Key comparable](r *request, budget *fairbudget.Budget[Key], key Key, size int64) error {
	if size = min(size, budget.Capacity); !budget.TryAcquire(key, size) {
		ctx, cancel := context.WithDeadline(context.Background(), r.admissionDeadline)
		defer cancel()
		if !budget.Acquire(ctx, key, size) {
			return errSlowDown
		}
	}
	r.handlerReleases = append(r.handlerReleases, func() { budget.Release(key, size) })
	return nil
}

func (r *request) releaseHandlerShares() {
	for _, release := range r.handlerReleases {
		release()
	}
	r.handlerReleases = nil
}

// releaseConnection lets a new client replace that of r.
func (r *request) releaseConnection() {
	if r.hasRequestShare {
		r.hasRequestShare = false
		r.budgets.requests.Release(r.clientKey, 1)
	}
	r.socket.MarkIdle()
}

// admitRequest takes the shares of r's address. It refuses a read whose client has left meanwhile: serving those would keep
// an overloaded instance from reaching any request in time. A write checks its client before its store and its commit.
func (r *request) admitRequest() (err error) {
	b := r.budgets
	r.admissionDeadline = time.Now().Add(admissionTimeout)
	if r.hasRequestShare = !r.socket.IsRefused() && b.requests.TryAcquire(r.clientKey, 1); !r.hasRequestShare {
		return errSlowDown
	}
	cores, handlers := &b.readCores, &b.reads
	if r.isWrite() {
		cores, handlers = &b.writeCores, &b.writes
	}
	bodySize := r.Request().Header.ContentLength()
	if r.isWrite() && bodySize <= maxMemoryBodySize {
		err = r.enterWriteWindow()
	}
	if err == nil && (!r.isWrite() || bodySize <= maxCoreLimitedBodySize) {
		err = acquireShare(r, cores, r.clientKey, 1)
	}
	if err == nil {
		err = acquireShare(r, handlers, r.clientKey, r.getHandlerWeight())
	}
	if r.isAdmitted = err == nil; r.isAdmitted && !r.isWrite() && r.client.hasLeft() {
		return errClientGone
	}
	return err
}

// admitOwner takes the share of a write's owner. versitygw verifies the claimed access key before it reads the body, so a false
// claim holds that share only briefly.
func (r *request) admitOwner(owner string) error {
	return acquireShare(r, &r.budgets.ownerWrites, owner, 1)
}

// getHandlerWeight returns the number of handlers whose memory r takes until its body is decoded.
func (r *request) getHandlerWeight() int64 {
	if !r.hasDocument() {
		return 1
	}
	return 1 + r.getMaxDocumentSize()*documentCopyCount/handlerMemorySize
}

func (r *request) isBucketRequest() bool {
	_, key, _ := strings.Cut(strings.Trim(r.getOriginalPath(), "/"), "/")
	return key == ""
}

// isForm reports whether r is a POST form, whose credentials are in its body.
func (r *request) isForm() bool {
	return r.Method() == http.MethodPost && r.isBucketRequest() && !r.hasDocument()
}

// suspendForm makes a form count as an idle connection until admitForm, since anybody can send its fields slowly.
func (r *request) suspendForm() {
	r.isSuspended = true
	r.releaseHandlerShares()
	r.releaseConnection()
}

// admitForm follows the authentication of a form, and precedes its file.
func (r *request) admitForm(owner string) error {
	if !r.socket.MarkBusy() {
		return errClientGone
	} else if err := r.admitRequest(); err != nil {
		return err
	}
	return r.admitOwner(owner)
}

// finishRefusal paces the retries of a request that gets 503. If the client may still be sending, the response closes the
// connection, because versitygw would delay it by up to 5 s to discard the body.
func (b *backend) finishRefusal(r *request) {
	if size := r.Request().Header.ContentLength(); r.isBodyUnread && (size > prefetchedBodySize || size == chunkedBodySize) {
		r.Request().ResetBody()
		r.Response().SetConnectionClose()
	}
	b.budgets.refusals.DelayRefusal(b.ctx, r.RequestCtx().Time())
}
