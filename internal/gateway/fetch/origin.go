package fetch

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

// Origin is the tier that decides what is live, and that has all content: the nodes for a gateway, and the gateways for
// an edge. Its other methods are those of download.Downloader, which an edge learns from its gateways.
type Origin interface {
	// Fetch is Attempt.Fetch, but its error is final, and may be liveness.ErrNotFound. StripeCount may be 0.
	Fetch(ctx context.Context, request Request, sink download.Sink) (cache.Result, error)
	// GetName returns the kind of holder, for the access log.
	GetName() string
	// GetRoundTrip returns the time that the link adds to every fetch, or 0 if that is unknown.
	GetRoundTrip() time.Duration
	NodeState
}

// NodeState describes the nodes as one process sees them.
type NodeState interface {
	GetQueueDelay() time.Duration
	IsLinkLimited() bool
	GetSilence() time.Duration
	IsOutageConfirmed(id blob.ID) bool
	HasLeaderContact() bool
}

// Downloader reads from the nodes. *download.Downloader implements it.
type Downloader interface {
	Fetch(ctx context.Context, request download.Request, sink download.Sink) (liveness.Result, error)
	NodeState
}

type nodeOrigin struct{ Downloader }

// NewNodeOrigin returns the Origin of a gateway.
func NewNodeOrigin(downloader Downloader) Origin { return nodeOrigin{downloader} }

func (nodeOrigin) GetName() string { return "nodes" }

func (nodeOrigin) GetRoundTrip() time.Duration { return 0 }

func (o nodeOrigin) Fetch(ctx context.Context, request Request, sink download.Sink) (cache.Result, error) {
	startTime := time.Now()
	result, err := o.Downloader.Fetch(ctx, request.Request, sink)
	return cache.Result{Result: result, CheckTime: startTime}, err
}
