package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/presence"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// uploadWindowSize lets an upload reach 100 MB/s over a round trip of 80 ms. All uploads share sharedUploadWindowSize.
	uploadWindowSize, sharedUploadWindowSize = 8 << 20, 48 << 20
	// minChunkCost bounds the number of chunks in a window.
	minChunkCost = 32 << 10
	// maxForwardPartCount exceeds the request for the body, the confirmations, the status 100 and the parts of the response.
	maxForwardPartCount = 64
	// acceptanceTimeout is how long a request waits for a gateway that has no substitute.
	acceptanceTimeout = 5 * time.Second
	// writeSuspension is how long forwarded requests avoid a gateway that has answered one with 503.
	writeSuspension = 30 * time.Second
	// closeCheckInterval is the time between two calls of ForwardedRequest.HasClientClosed.
	closeCheckInterval = 250 * time.Millisecond
	// deletionRetention exceeds the time until every gateway knows of a deletion.
	deletionRetention = 2 * wire.FreshnessWindow
)

// ErrNoGateway means that a forwarded request has no response. It may have taken effect.
var ErrNoGateway = errors.New("no gateway answered")

var errUnaccepted = errors.New("the gateway has not accepted the request")

// ForwardedRequest is a client's request. Its functions run on the goroutine of ForwardRequest.
type ForwardedRequest struct {
	Head wire.ForwardRequest
	// BlobID is the blob in the path, or nil.
	BlobID *blob.ID
	// ReadBody is Read for the body. With io.EOF it returns the field lines of the trailer.
	ReadBody func(buffer []byte) (count int, trailer []byte, err error)
	// ConfirmCaller is that of upload.Target.
	ConfirmCaller func(context.Context) error
	// HasClientClosed reports whether the client has closed at least its sending side.
	HasClientClosed func() bool
	// SendContinue sends the status 100.
	SendContinue func()
}

// deletion names the gateway that has deleted a reference of a blob. Only that one is sure to know at once.
type deletion struct{ gateway *member }

// findDeletionGateway returns the gateway of a recent deletion of id, unless that is unreachable, or nil.
func (u *Upstream) findDeletionGateway(id blob.ID) *member {
	if found, isFound := u.deletions.Load(id); isFound && found.(*deletion).gateway.getState() != route.StateUnreachable {
		return found.(*deletion).gateway
	}
	return nil
}

func (u *Upstream) recordDeletion(id blob.ID, m *member) {
	added := &deletion{m}
	u.deletions.Store(id, added)
	time.AfterFunc(deletionRetention, func() { u.deletions.CompareAndDelete(id, added) })
}

func (m *member) isRefusingWrites() bool {
	refusalTime := m.writeRefusalTime.Load()
	return refusalTime != nil && time.Since(*refusalTime) < writeSuspension
}

// selectWriteGateway returns the best gateway for key that has refused no write lately, or else the one whose refusal is oldest. A gateway's
// state describes only its reads: it may lack a writer key, room in its spool or a quorum, and a retry must then reach another.
func (u *Upstream) selectWriteGateway(key route.Key) *member {
	set := u.gateways.Load()
	var refusing []*route.Gateway
	var oldest *member
	for _, m := range set.members {
		if m.isRefusingWrites() && m.getState() != route.StateUnreachable {
			refusing = append(refusing, m.route)
			if oldest == nil || m.writeRefusalTime.Load().Before(*oldest.writeRefusalTime.Load()) {
				oldest = m
			}
		}
	}
	if index, state := u.selector.SelectGateway(key, set.routes, refusing); index >= 0 && (state != route.StateUnreachable || oldest == nil) {
		return set.members[index]
	}
	return oldest
}

// forwarding is one request at the gateway that has accepted it.
type forwarding struct {
	*call
	request ForwardedRequest
	parts   <-chan event
	// inputResults gets the end of each call of MethodEdgeInput.
	inputResults chan *input
	openInputs   map[*input]*rpc.PendingCall

	// buffer, from bufferpool, has what has been read of the body and not sent. It is nil unless the body is being sent.
	buffer       []byte
	hasBodyEnded bool
	trailer      []byte
	chunkIndex   int
	windowBytes  int64
}

// input is the rpc.Receiver of one wire.ForwardInput.
type input struct {
	forwarding *forwarding
	buffer     []byte // from bufferpool, or nil
	// sharedBytes is its part of Upstream.uploadWindow.
	cost, sharedBytes int64
	err               error
}

func (*input) OnPart(part rpc.Part) { part.Release() }

// OnDone releases the shared memory itself, since the goroutine of the request may be waiting for its client.
func (i *input) OnDone(err error) {
	i.forwarding.upstream.uploadWindow.Release(i.sharedBytes)
	bufferpool.Put(i.buffer)
	i.err = err
	i.forwarding.inputResults <- i
}

// ForwardRequest returns a gateway's final response and its body, or an error from request.ReadBody unchanged.
// It tries another gateway only until one accepts the request. An earlier
// one that does so later gets neither the body nor a confirmation, as if a client had abandoned the request there.
func (u *Upstream) ForwardRequest(ctx context.Context, request ForwardedRequest) (wire.ForwardPart, []byte, error) {
	key, selected := route.Key(rand.Uint64()), (*member)(nil)
	if request.BlobID != nil {
		key, selected = route.NewKey(*request.BlobID, 0), u.findDeletionGateway(*request.BlobID)
	}
	if selected == nil || selected.getState() != route.StateHealthy || selected.isRefusingWrites() {
		selected = u.selectWriteGateway(key)
	}
	var tried []*route.Gateway
	for err := errNoGateways; ; selected, _ = u.selectGateway(key, tried) {
		if selected == nil || ctx.Err() != nil {
			return wire.ForwardPart{}, nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", ErrNoGateway, err))
		}
		tried, request.Head.SessionID = append(tried, selected.route), rand.Uint64()
		parts := make(chan event, maxForwardPartCount+1)
		f := &forwarding{request: request, parts: parts, openInputs: map[*input]*rpc.PendingCall{}}
		f.inputResults = make(chan *input, uploadWindowSize/minChunkCost+maxForwardPartCount+1)
		f.call = selected.startCall(rpc.Request{
			Method: wire.MethodEdgeForward, Class: rpc.ClassControl, Header: codec.Marshal(request.Head),
		}, parts, maxForwardPartCount)
		response, body, forwardError := f.exchangeParts(ctx, key, tried)
		if f.close(); errors.Is(forwardError, errUnaccepted) {
			err = forwardError
			continue
		}
		if response.Status == http.StatusServiceUnavailable {
			selected.writeRefusalTime.Store(new(time.Now()))
		}
		if request.BlobID != nil && request.Head.Method == http.MethodDelete && response.ChangedID != nil {
			u.recordDeletion(*request.BlobID, selected)
		}
		return response, body, forwardError
	}
}

// exchangeParts serves the gateway's requests until its final response.
func (f *forwarding) exchangeParts(ctx context.Context, key route.Key, tried []*route.Gateway) (wire.ForwardPart, []byte, error) {
	ticker := time.NewTicker(f.getAnswerTimeout())
	defer ticker.Stop()
	var responseBody []byte
	for {
		if len(f.parts) == 0 && len(f.inputResults) == 0 && ctx.Err() == nil && f.buffer != nil {
			if f.sendChunk() {
				continue
			}
			if len(f.buffer) < wire.MaxForwardChunkSize && !f.hasBodyEnded {
				if err := f.readBody(); err != nil {
					return wire.ForwardPart{}, nil, err
				}
				continue
			}
		}
		select {
		case <-ctx.Done():
			return wire.ForwardPart{}, nil, ctx.Err()
		case <-ticker.C:
			if f.isAcknowledged.Load() { // The connection fails once the gateway has been silent for 10 s.
				if ticker.Reset(closeCheckInterval); f.reportClientClose() {
					ticker.Stop()
				}
			} else if f.checkSilence() {
				if _, state := f.upstream.selectGateway(key, tried); state != route.StateUnreachable || time.Since(f.sendTime) > acceptanceTimeout {
					return wire.ForwardPart{}, nil, errUnaccepted
				}
			}
		case ended := <-f.inputResults:
			delete(f.openInputs, ended)
			if f.windowBytes -= ended.cost; ended.err != nil {
				return wire.ForwardPart{}, nil, fmt.Errorf("%w: %w", ErrNoGateway, ended.err)
			}
		case received := <-f.parts:
			if received.isDone && !f.isAcknowledged.Load() {
				return wire.ForwardPart{}, nil, fmt.Errorf("%w: %w", errUnaccepted, cmp.Or(received.err, errIncompleteReply))
			} else if received.isDone {
				return wire.ForwardPart{}, nil, fmt.Errorf("%w: %w", ErrNoGateway, cmp.Or(received.err, errIncompleteReply))
			}
			var part wire.ForwardPart
			responseBody = append(responseBody, received.part.Payload...)
			if err := codec.Unmarshal(received.part.Header, &part); err != nil || part.Status >= http.StatusOK {
				return part, responseBody, err
			}
			f.servePart(ctx, part)
		}
	}
}

func (f *forwarding) servePart(ctx context.Context, part wire.ForwardPart) {
	switch {
	case part.NeedsBody && f.buffer == nil && !f.hasBodyEnded:
		f.buffer = bufferpool.Get(wire.MaxForwardChunkSize)[:0]
	case part.ConfirmationID != 0:
		err := f.request.ConfirmCaller(ctx)
		f.sendInput(rpc.ClassControl, &input{}, wire.ForwardInput{
			ConfirmationID: part.ConfirmationID, IsConfirmed: err == nil, HasClientClosed: presence.IsPeerClosed(err),
		})
	case part.Status == http.StatusContinue:
		f.request.SendContinue()
	}
}

// reportClientClose tells the gateway if the client has closed its sending side after the body, which has then been sent.
func (f *forwarding) reportClientClose() (isSent bool) {
	if isSent = f.hasBodyEnded && f.buffer == nil && f.request.HasClientClosed(); isSent {
		f.sendInput(rpc.ClassControl, &input{}, wire.ForwardInput{ChunkIndex: f.chunkIndex, HasClientClosed: true})
	}
	return isSent
}

// readBody appends what one read returns to the buffer. So small reads add up to large chunks while a window is full.
func (f *forwarding) readBody() error {
	count, trailer, err := f.request.ReadBody(f.buffer[len(f.buffer):wire.MaxForwardChunkSize])
	f.buffer, f.trailer = f.buffer[:len(f.buffer)+count], trailer
	if f.hasBodyEnded = err == io.EOF; f.hasBodyEnded { //nolint:errorlint // A wrapped one is a truncation.
		return nil
	}
	return err
}

// sendChunk sends the buffer, unless there is nothing to send or a window is full.
func (f *forwarding) sendChunk() (isSent bool) {
	size := len(f.buffer)
	if size == 0 && !f.hasBodyEnded {
		return false
	}
	next := &input{buffer: f.buffer, cost: int64(max(size, minChunkCost))}
	if f.windowBytes > 0 {
		if f.windowBytes >= uploadWindowSize || !f.upstream.uploadWindow.TryAcquire(next.cost) {
			return false
		}
		next.sharedBytes = next.cost
	}
	switch {
	case f.hasBodyEnded:
		f.buffer = nil
	case size < wire.MaxForwardChunkSize/2:
		next.buffer = bufferpool.Get(size)
		copy(next.buffer, f.buffer)
		f.buffer = f.buffer[:0]
	default:
		f.buffer = bufferpool.Get(wire.MaxForwardChunkSize)[:0]
	}
	f.sendInput(rpc.ClassWrite, next, wire.ForwardInput{ChunkIndex: f.chunkIndex, IsLast: f.hasBodyEnded, Trailer: f.trailer})
	f.chunkIndex, f.windowBytes = f.chunkIndex+1, f.windowBytes+next.cost
	return true
}

func (f *forwarding) sendInput(class rpc.Class, sent *input, header wire.ForwardInput) {
	sent.forwarding, header.SessionID = f, f.request.Head.SessionID
	f.openInputs[sent] = f.upstream.config.Endpoint.Start(f.target, rpc.Request{
		Method: wire.MethodEdgeInput, Class: class, Priority: time.Now().UnixNano(),
		Header: codec.Marshal(header), Payload: [][]byte{sent.buffer},
	}, sent)
}

func (f *forwarding) close() {
	f.pending.Cancel()
	bufferpool.Put(f.buffer)
	for _, pending := range f.openInputs {
		pending.Cancel()
	}
}
