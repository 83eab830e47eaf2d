package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/membership"
)

const (
	testToken      = "secret"
	pauseDuration  = 30 * time.Minute
	testStripeSize = blob.DefaultStripeSize
)

// fakeCluster is a Downloader, an Uploader and a Blocklist. It models the nodes as one FIFO link.
type fakeCluster struct {
	keys *committeetest.Cluster

	mutex   sync.Mutex
	records map[blob.ID]blob.Record
	content map[blob.ID][]byte
	blocked map[blob.ID]bool
	// privateOwners has the only audience of each private blob.
	privateOwners map[blob.ID]string
	// otherRecords are the references besides those in records, which alone are passed to a sink.
	otherRecords []blob.Record
	// isRecordStale means that the record of a private blob in records is deleted, and one node still sends it.
	isRecordStale bool
	// metadata has the blobs whose stripes come with a proof.
	metadata map[blob.ID]*blob.Metadata
	// latency follows the existence check of each call. bytesPerSecond 0 is unlimited.
	latency           time.Duration
	bytesPerSecond    float64
	linkIdleTime      time.Time
	lookupDelay       time.Duration // before an absent blob is reported
	isOutageConfirmed bool
	hasLeaderContact  bool
	// beforeFetch, if set, may delay or fail a call.
	beforeFetch func(context.Context, download.Request) error
	// afterStripes, if set, decides a call that has delivered its record and its stripes.
	afterStripes func(context.Context) error
	callCount    int
	fetchedBytes int
}

// editState changes or reads the cluster under its lock.
func (c *fakeCluster) editState(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *fakeCluster) getCallCount() (count int) {
	c.editState(func() { count = c.callCount })
	return count
}

func (c *fakeCluster) getFetchedBytes() (size int) {
	c.editState(func() { size = c.fetchedBytes })
	return size
}

func (c *fakeCluster) Fetch(ctx context.Context, request download.Request, sink download.Sink) (liveness.Result, error) {
	result, isAllowed := c.decideRead(request.ID, request.Audience)
	if !isAllowed {
		request.ID = blob.ID{}
	}
	err := c.fetchStripes(ctx, request, sink)
	if err == nil && c.afterStripes != nil {
		err = c.afterStripes(ctx)
	}
	return result, err
}

// decideRead counts each record of a private blob as private, and one without an owner as that of the blob's.
func (c *fakeCluster) decideRead(id blob.ID, audience blob.Audience) (result liveness.Result, isAllowed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	owner := c.privateOwners[id]
	if owner == "" {
		return liveness.Result{Record: c.records[id], ExpiresAt: c.records[id].ExpiresAt}, true
	}
	for index, record := range append([]blob.Record{c.records[id]}, c.otherRecords...) {
		private := record
		private.Reference.Owner, private.Generation = cmp.Or(record.Reference.Owner, owner), uint32(blob.KindPrivate)
		if record.ID == id && (index > 0 || !c.isRecordStale) && record.IsLive(time.Now()) && audience.CanRead(&private) {
			return liveness.Result{Record: record, ExpiresAt: record.ExpiresAt, IsPrivate: true}, true
		}
	}
	return result, false
}

func (c *fakeCluster) listBlobReferences(_ context.Context, _ *committee.Committee, id blob.ID, visit func(blob.Record, bool)) error {
	c.editState(func() {
		for _, record := range append([]blob.Record{c.records[id]}, c.otherRecords...) {
			if record.ID == id {
				visit(record, false)
			}
		}
	})
	return nil
}

func (c *fakeCluster) fetchStripes(ctx context.Context, request download.Request, sink download.Sink) error {
	c.mutex.Lock()
	c.callCount++
	record, isStored := c.records[request.ID]
	content, metadata, latency, beforeFetch := c.content[request.ID], c.metadata[request.ID], c.latency, c.beforeFetch
	c.mutex.Unlock()
	if beforeFetch != nil {
		if err := beforeFetch(ctx, request); err != nil {
			return err
		}
	}
	if !wait.Sleep(ctx, latency) {
		return ctx.Err()
	}
	if !isStored || !record.IsLive(time.Now()) {
		sink.OnLookup()
		wait.Sleep(ctx, c.lookupDelay)
		return cmp.Or(ctx.Err(), liveness.ErrNotFound)
	}
	layout := blob.Layout{Params: c.keys.Params, Size: record.Size}
	request.StripeCount = min(request.StripeCount, sink.OnRecord(record))
	var arrivalTimes []time.Time
	c.editState(func() {
		for index := request.FirstStripe; index < min(request.FirstStripe+request.StripeCount, layout.GetStripeCount()); index++ {
			c.fetchedBytes += layout.GetStripeLength(index)
			if c.linkIdleTime.Before(time.Now()) {
				c.linkIdleTime = time.Now()
			}
			if c.bytesPerSecond > 0 {
				c.linkIdleTime = c.linkIdleTime.Add(time.Duration(float64(layout.GetStripeLength(index)) / c.bytesPerSecond * 1e9))
			}
			arrivalTimes = append(arrivalTimes, c.linkIdleTime)
		}
	})
	proof := &blob.RangeProof{FirstStripe: request.FirstStripe, StripeCount: len(arrivalTimes), BlobSize: layout.Size}
	if metadata != nil {
		proof.Hashes, _ = blob.ReadProof(bytes.NewReader(metadata.Bytes()), layout, proof.FirstStripe, proof.StripeCount)
	}
	for offset, arrivalTime := range arrivalTimes {
		if !wait.Sleep(ctx, time.Until(arrivalTime)) {
			return ctx.Err()
		}
		index := request.FirstStripe + offset
		data := bufferpool.Get(layout.GetStripeLength(index))
		copy(data, content[layout.GetStripeOffset(index):])
		sink.OnStripe(index, data, proof)
	}
	return nil
}

func (c *fakeCluster) GetQueueDelay() (delay time.Duration) {
	c.editState(func() { delay = max(time.Until(c.linkIdleTime), 0) })
	return delay
}

func (c *fakeCluster) IsLinkLimited() (isLimited bool) {
	c.editState(func() { isLimited = c.bytesPerSecond > 0 })
	return isLimited
}

func (c *fakeCluster) IsOutageConfirmed(blob.ID) bool { return c.isOutageConfirmed }

func (c *fakeCluster) HasLeaderContact() bool { return c.hasLeaderContact }

func getExpiry(ttl time.Duration) int64 {
	if ttl == blob.NoTTL {
		return blob.NoExpiry
	}
	return time.Now().Add(ttl).UnixMilli()
}

func (c *fakeCluster) Put(_ context.Context, request upload.PutRequest) (*committee.Certificate, error) {
	content, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", upload.ErrBody, err)
	}
	record := blob.Record{
		ID: blob.ID(blob.Sum(content)), Size: int64(len(content)), ExpiresAt: getExpiry(request.TTL),
		MediaType: request.DetectMediaType(content[:min(len(content), 512)]),
	}
	if err := request.CheckID(record.ID); err != nil {
		return nil, err
	}
	c.editState(func() { c.records[record.ID], c.content[record.ID] = record, content })
	return c.keys.Certify(c.keys.SignRecord(record)), nil
}

func (c *fakeCluster) commitRecord(id blob.ID, change func(*blob.Record)) (*committee.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, isStored := c.records[id]
	if !isStored {
		return nil, upload.ErrNotFound
	}
	change(&record)
	c.records[id] = record
	return c.keys.Certify(c.keys.SignRecord(record)), nil
}

func (c *fakeCluster) Extend(_ context.Context, target upload.Target, ttl time.Duration) (*committee.Certificate, error) {
	return c.commitRecord(target.ID, func(record *blob.Record) { record.ExpiresAt = getExpiry(ttl) })
}

func (c *fakeCluster) Certify(_ context.Context, target upload.Target) (*committee.Certificate, error) {
	return c.commitRecord(target.ID, func(*blob.Record) {})
}

func (c *fakeCluster) Publish(ctx context.Context, target upload.Target) (*committee.Certificate, error) {
	return c.Certify(ctx, target)
}

func (c *fakeCluster) AddReference(ctx context.Context, target upload.Target, terms upload.Terms) (*committee.Certificate, error) {
	return c.Extend(ctx, target, terms.TTL)
}

func (c *fakeCluster) Delete(_ context.Context, target upload.Target) (*committee.Certificate, error) {
	return c.commitRecord(target.ID, func(record *blob.Record) { record.Generation |= 1 })
}

func (c *fakeCluster) IsBlocked(id blob.ID) (isBlocked bool) {
	c.editState(func() { isBlocked = c.blocked[id] })
	return isBlocked
}

// staticToken is an Authorizer that grants every right to one token.
type staticToken string

func (s staticToken) FindToken(secret string) (membership.Token, error) {
	if secret != string(s) {
		return membership.Token{}, membership.ErrUnknownToken
	}
	return membership.Token{Name: secret, Owner: secret, CanDelete: true, CanDeleteAll: true}, nil
}

// gatewayLink is the Downloader of one gateway. Its fetches hang while isCut, and fail while isRejected.
type gatewayLink struct {
	*fakeCluster
	isCut, isRejected atomic.Bool
	delay             atomic.Int64 // a time.Duration that precedes each fetch
}

func (l *gatewayLink) Fetch(ctx context.Context, request download.Request, sink download.Sink) (liveness.Result, error) {
	if l.isCut.Load() {
		<-ctx.Done()
		return liveness.Result{}, ctx.Err()
	}
	if l.isRejected.Load() {
		return liveness.Result{}, download.ErrUnavailable
	}
	if delay := time.Duration(l.delay.Load()); delay > 0 {
		wait.Sleep(ctx, delay)
	}
	return l.fakeCluster.Fetch(ctx, request, sink)
}

// GetSilence assumes that other fetches receive replies unless isCut.
func (l *gatewayLink) GetSilence() time.Duration {
	if l.isCut.Load() {
		return time.Hour
	}
	return 0
}

// harness is a Gateway on a fakeCluster.
type harness struct {
	*fakeCluster
	t        testing.TB
	link     *gatewayLink
	gateway  *Gateway
	registry *prometheus.Registry
}

func newFakeCluster(t testing.TB) *fakeCluster {
	return &fakeCluster{
		keys:    committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: testStripeSize}, 4),
		records: map[blob.ID]blob.Record{}, content: map[blob.ID][]byte{}, blocked: map[blob.ID]bool{},
		metadata: map[blob.ID]*blob.Metadata{}, privateOwners: map[blob.ID]string{},
	}
}

func newHarness(t testing.TB, config Config) *harness {
	return newFakeCluster(t).startGateway(t, config)
}

func (c *fakeCluster) startGateway(t testing.TB, config Config) *harness {
	if config.Uploader, config.Blocklist = c, c; config.Agent != nil {
		config.Blocklist = config.Agent
	}
	link := &gatewayLink{fakeCluster: c}
	config.Downloader, config.WriterKey, config.ListBlobReferences = link, c.keys.WriterKey, c.listBlobReferences
	if config.Authorizer == nil {
		config.Authorizer = staticToken(testToken)
	}
	if config.GetCommittee == nil {
		config.GetCommittee = func() *committee.Committee { return c.keys.Committee }
	}
	registry := prometheus.NewRegistry()
	config.Registerer = registry
	h := &harness{fakeCluster: c, t: t, link: link, gateway: New(config), registry: registry}
	t.Cleanup(h.gateway.Close)
	return h
}

// runInBubble runs test in virtual time, and then requires that the gateway holds nothing but its cache.
func runInBubble(t *testing.T, config Config, test func(t *testing.T, h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, config)
		test(t, h)
		h.requireIdle()
	})
}

func (h *harness) requireIdle() {
	time.Sleep(2 * fetch.LingerDuration)
	for _, name := range []string{"read_memory_bytes", "admitted_bytes", "waiting_fetches", "active_clients"} {
		require.Zero(h.t, h.getMetric(name), name)
	}
	require.LessOrEqual(h.t, h.getMetric("cache_bytes"), float64(h.gateway.config.CacheBytes))
}

// getMetric returns a gauge or a counter without labels.
func (h *harness) getMetric(name string) float64 {
	families, err := h.registry.Gather()
	require.NoError(h.t, err)
	index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == metricPrefix+name })
	require.NotEqual(h.t, -1, index, name)
	return families[index].Metric[0].GetGauge().GetValue() + families[index].Metric[0].GetCounter().GetValue()
}

// getRandomBytes returns the same 48 MiB on every call. Blobs are slices of it.
var getRandomBytes = sync.OnceValue(func() []byte {
	data := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

// testBlob is a stored blob. Unless it is empty, its ID is not its hash, which only the Downloader would check.
type testBlob struct {
	id      blob.ID
	path    string
	content []byte
}

func (h *harness) addBlob(size int) testBlob {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := len(h.records)
	id := blob.ID(blob.Sum(fmt.Append(nil, index)))
	if size == 0 {
		id = blob.ID(blob.Sum(nil))
	}
	h.records[id] = blob.Record{ID: id, Size: int64(size), ExpiresAt: blob.NoExpiry}
	h.content[id] = getRandomBytes()[index:][:size]
	return testBlob{id: id, path: "/v1/blobs/" + id.String(), content: h.content[id]}
}

// newRequest takes headers as alternating names and values.
func newRequest(ctx context.Context, method, path string, body []byte, headers ...string) *http.Request {
	request := httptest.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	return request
}

func (h *harness) sendRequest(method, path string, body []byte, headers ...string) *httptest.ResponseRecorder {
	request, response := newRequest(h.t.Context(), method, path, body, headers...), httptest.NewRecorder()
	h.gateway.ServeHTTP(response, request)
	requireDocumented(h.t, request, response)
	return response
}

func (h *harness) sendGet(path string, headers ...string) *httptest.ResponseRecorder {
	return h.sendRequest(http.MethodGet, path, nil, headers...)
}

func (h *harness) sendAuthorized(method, path string, body []byte) *httptest.ResponseRecorder {
	return h.sendRequest(method, path, body, "Authorization", "Bearer "+testToken)
}

// requireRead reads b whole and returns its X-Cache header.
func (h *harness) requireRead(b testBlob) string {
	client := &testClient{expected: b.content}
	client.readBlob(h.t.Context(), h, b.path)
	require.True(h.t, client.isComplete(), "status %d, %d bytes", client.status, client.receivedCount)
	return client.header.Get("X-Cache")
}

func requireError(t testing.TB, response *httptest.ResponseRecorder, status int, code string) {
	t.Helper()
	require.Equal(t, status, response.Code, "%.300q", response.Body.String())
	var body apiError
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &body))
	require.Equal(t, code, body.Code)
	require.NotEmpty(t, body.Message)
	require.Equal(t, "application/json", response.Header().Get("Content-Type"))
	require.Equal(t, "no-store", response.Header().Get("Cache-Control"))
	require.Equal(t, "*", response.Header().Get("Access-Control-Allow-Origin"))
	require.Contains(t, response.Header().Get("Access-Control-Expose-Headers"), "Retry-After")
	require.Equal(t, status == http.StatusServiceUnavailable, response.Header().Get("Retry-After") != "")
}

// testClient is a ResponseWriter that compares the body as it arrives, at a limited rate.
type testClient struct {
	expected []byte
	// writeDelay is how long writes block per testStripeSize bytes, unless the write deadline passes first.
	writeDelay time.Duration
	// pauseOffset, if set, is where the client accepts nothing for pauseDuration.
	pauseOffset int
	address     string   // with a port; empty for the default one
	headers     []string // of the request, as for newRequest

	header        http.Header
	status        int
	receivedCount int
	isCorrupt     bool
	isReset       bool
	duration      time.Duration

	ctx           context.Context
	deadlineTimer *time.Timer
}

func (c *testClient) readBlob(ctx context.Context, h *harness, path string) {
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithCancel(ctx)
	c.header, c.deadlineTimer = http.Header{}, time.AfterFunc(time.Hour, cancel)
	startTime := time.Now()
	defer func() {
		c.deadlineTimer.Stop()
		c.duration = time.Since(startTime)
		if value := recover(); value != nil {
			if c.isReset = value == any(http.ErrAbortHandler); !c.isReset {
				panic(value)
			}
		}
	}()
	request := newRequest(ctx, http.MethodGet, path, nil, c.headers...)
	request.RemoteAddr = cmp.Or(c.address, request.RemoteAddr)
	h.gateway.ServeHTTP(c, request)
}

func (c *testClient) isComplete() bool {
	return c.status/100 == 2 && c.receivedCount == len(c.expected) && !c.isCorrupt && !c.isReset
}

func (c *testClient) Header() http.Header    { return c.header }
func (c *testClient) WriteHeader(status int) { c.status = status }

func (c *testClient) SetWriteDeadline(deadline time.Time) error {
	c.deadlineTimer.Reset(max(time.Until(deadline), time.Nanosecond))
	return nil
}

func (c *testClient) Write(data []byte) (int, error) {
	if c.status/100 != 2 {
		return len(data), nil
	}
	if c.pauseOffset > 0 && c.receivedCount == c.pauseOffset {
		wait.Sleep(c.ctx, pauseDuration)
	}
	if !wait.Sleep(c.ctx, c.writeDelay*time.Duration(len(data))/testStripeSize) {
		return 0, c.ctx.Err()
	}
	c.isCorrupt = c.isCorrupt || !bytes.HasPrefix(c.expected[min(c.receivedCount, len(c.expected)):], data)
	c.receivedCount += len(data)
	return len(data), nil
}
