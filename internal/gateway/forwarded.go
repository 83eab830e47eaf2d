package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/presence"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// inputTimeout exceeds the edge's own timeouts for a body and for a confirmation.
	inputTimeout = clientTimeout + 10*time.Second
	// deliveryTimeout is how long a forwarded request counts as running until the edge has its response.
	deliveryTimeout     = 5 * time.Second
	forwardPollInterval = 20 * time.Millisecond
	// maxBodyPartSize leaves room for the header in a message. Only a page of references exceeds it.
	maxBodyPartSize = rpc.MaxMessageSize - 1<<20
)

// forwardedRequests holds the requests that a gateway is serving for edges.
type forwardedRequests struct {
	mutex        sync.Mutex
	sessions     map[sessionKey]*forwardSession
	runningCount int
	isClosed     bool
}

type sessionKey struct {
	edgeID    string
	sessionID uint64
}

// forwardSession is one forwarded request, its body and its http.ResponseWriter.
type forwardSession struct {
	ctx     context.Context
	call    *rpc.Call
	head    wire.ForwardRequest
	trailer http.Header
	// ended is closed once the handler of the request has returned.
	ended chan struct{}
	// hasClientClosed means that the edge's client has closed at least its sending side.
	hasClientClosed atomic.Bool

	// These fields belong to the handler of the request.
	isBodyRequested bool
	chunkIndex      int
	chunk           *forwardInput // being read, or nil
	hasBodyEnded    bool
	header          http.Header
	response        wire.ForwardPart
	body            bytes.Buffer

	mutex          sync.Mutex // guards the fields below
	inputs         map[inputKey]chan *forwardInput
	confirmationID int
}

// inputKey names a confirmation, or else a chunk.
type inputKey struct{ confirmationID, chunkIndex int }

type forwardInput struct {
	wire.ForwardInput
	content  []byte
	consumed chan struct{}
}

type sessionContextKey struct{}

// getForwardSession returns nil unless r came through an edge.
func getForwardSession(r *http.Request) *forwardSession {
	session, _ := r.Context().Value(sessionContextKey{}).(*forwardSession)
	return session
}

func (f *forwardedRequests) beginRequest() (isAccepted bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isClosed {
		f.runningCount++
	}
	return !f.isClosed
}

func (f *forwardedRequests) endRequest() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.runningCount--
}

// FinishForwardedRequests refuses further requests of edges, and returns when the running ones have ended or ctx has.
func (g *Gateway) FinishForwardedRequests(ctx context.Context) {
	for f := &g.forwarded; ; {
		f.mutex.Lock()
		f.isClosed = true
		runningCount := f.runningCount
		f.mutex.Unlock()
		if runningCount == 0 || !wait.Sleep(ctx, forwardPollInterval) {
			return
		}
	}
}

// setSession removes key if session is nil.
func (f *forwardedRequests) setSession(key sessionKey, session *forwardSession) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.sessions[key] = session; session == nil {
		delete(f.sessions, key)
	}
}

// serveForwardedRequest passes the request through the routes of the public API.
func (g *Gateway) serveForwardedRequest(ctx context.Context, call *rpc.Call) error {
	call.Flush()
	s := &forwardSession{ctx: ctx, call: call, header: http.Header{}, inputs: map[inputKey]chan *forwardInput{}, ended: make(chan struct{})}
	r, err := s.decodeRequest()
	if err != nil {
		return err
	}
	key := sessionKey{call.Peer.ID, s.head.SessionID}
	g.forwarded.setSession(key, s)
	defer g.forwarded.setSession(key, nil)
	g.ServeHTTP(s, r)
	close(s.ended)
	s.response.Header = encodeFields(s.header)
	for s.body.Len() > maxBodyPartSize {
		if err := s.sendPart(wire.ForwardPart{}, s.body.Next(maxBodyPartSize)); err != nil {
			return err
		}
	}
	if err := s.sendPart(s.response, s.body.Bytes()); err != nil {
		return err
	}
	wait.Sleep(ctx, deliveryTimeout) // The edge cancels the call.
	return nil
}

func (s *forwardSession) decodeRequest() (*http.Request, error) {
	if err := codec.Unmarshal(s.call.Header, &s.head); err != nil {
		return nil, err
	}
	ctx := context.WithValue(s.ctx, sessionContextKey{}, s)
	r, err := http.NewRequestWithContext(ctx, s.head.Method, "", s)
	if err != nil {
		return nil, err
	}
	if r.URL, err = url.ParseRequestURI(string(s.head.URI)); err != nil { // url.Parse would end the query at a "#".
		return nil, err
	}
	r.ProtoMajor, r.ProtoMinor, r.ContentLength = s.head.ProtoMajor, s.head.ProtoMinor, s.head.ContentLength
	if r.Header, err = decodeFields(s.head.Header); err != nil {
		return nil, err
	}
	s.trailer, err = decodeFields(s.head.DeclaredTrailer)
	for name := range s.trailer {
		s.trailer[name] = nil
	}
	r.Trailer = s.trailer
	return r, err
}

func (s *forwardSession) sendPart(part wire.ForwardPart, payload []byte) error {
	defer s.call.Flush()
	return s.call.Send(codec.Marshal(part), payload)
}

// acceptInput returns once the request has consumed the input of call, or has ended.
func (f *forwardedRequests) acceptInput(ctx context.Context, call *rpc.Call) error {
	input := &forwardInput{consumed: make(chan struct{})}
	if err := codec.Unmarshal(call.Header, &input.ForwardInput); err != nil {
		return err
	}
	f.mutex.Lock()
	s := f.sessions[sessionKey{call.Peer.ID, input.SessionID}]
	f.mutex.Unlock()
	if s == nil {
		return nil // The response says why the request has ended.
	}
	if input.HasClientClosed && input.ConfirmationID == 0 {
		s.hasClientClosed.Store(true)
		return nil
	}
	input.content = call.Payload
	key := inputKey{input.ConfirmationID, input.ChunkIndex}
	defer s.removeInput(key)
	select {
	case s.getInput(key) <- input:
		select { // call.Payload must stay valid while the request can read it.
		case <-input.consumed:
		case <-s.ended:
		}
	case <-s.ended:
	case <-ctx.Done():
	}
	return nil
}

func (s *forwardSession) getInput(key inputKey) chan *forwardInput {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.inputs[key] == nil {
		s.inputs[key] = make(chan *forwardInput)
	}
	return s.inputs[key]
}

func (s *forwardSession) removeInput(key inputKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.inputs, key)
}

// waitForInput returns an input whose channel consumed the caller must close.
func (s *forwardSession) waitForInput(ctx context.Context, key inputKey) (*forwardInput, error) {
	select {
	case input := <-s.getInput(key):
		return input, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(inputTimeout):
		return nil, os.ErrDeadlineExceeded
	}
}

// confirmCaller asks the edge, which asks its client. So neither a paused edge nor a lost close lets a write run late.
func (s *forwardSession) confirmCaller(ctx context.Context) error {
	s.mutex.Lock()
	s.confirmationID++
	id := s.confirmationID
	s.mutex.Unlock()
	if err := s.sendPart(wire.ForwardPart{ConfirmationID: id}, nil); err != nil {
		return err
	}
	input, err := s.waitForInput(ctx, inputKey{confirmationID: id})
	if err != nil {
		return fmt.Errorf("%w: %w", presence.ErrUnconfirmed, err)
	}
	switch close(input.consumed); {
	case input.IsConfirmed:
		return nil
	case input.HasClientClosed:
		return fmt.Errorf("%w: %w", presence.ErrUnconfirmed, syscall.ECONNRESET)
	}
	return presence.ErrUnconfirmed
}

// Read asks for the body at its first call, which is when the edge sends "100 Continue".
func (s *forwardSession) Read(buffer []byte) (count int, err error) {
	if s.hasBodyEnded {
		return 0, io.EOF
	}
	if !s.isBodyRequested {
		if s.isBodyRequested = true; s.sendPart(wire.ForwardPart{NeedsBody: true}, nil) != nil {
			return 0, io.ErrUnexpectedEOF
		}
	}
	if s.chunk == nil {
		if s.chunk, err = s.waitForInput(s.ctx, inputKey{chunkIndex: s.chunkIndex}); err != nil {
			return 0, err
		}
	}
	chunk := s.chunk
	count = copy(buffer, chunk.content)
	if chunk.content = chunk.content[count:]; len(chunk.content) > 0 {
		return count, nil
	}
	close(chunk.consumed)
	if s.chunk, s.chunkIndex = nil, s.chunkIndex+1; !chunk.IsLast {
		return count, nil
	}
	trailer, err := decodeFields(chunk.Trailer)
	if err != nil {
		return count, errors.Join(io.ErrUnexpectedEOF, err)
	}
	maps.Copy(s.trailer, trailer)
	s.hasBodyEnded = true
	return count, io.EOF
}

func (s *forwardSession) Header() http.Header { return s.header }

func (s *forwardSession) WriteHeader(status int) {
	if status == http.StatusContinue {
		_ = s.sendPart(wire.ForwardPart{Status: status}, nil) // The final response fails too.
	} else {
		s.response.Status = status
	}
}

func (s *forwardSession) Write(data []byte) (int, error) { return s.body.Write(data) }

// invalidateBlob makes later reads check id again, here and at the edge through which r came.
func (g *Gateway) invalidateBlob(r *http.Request, id blob.ID) {
	g.fetcher.Invalidate(id)
	if s := getForwardSession(r); s != nil {
		s.response.ChangedID = &id
	}
}
