package wire

import (
	"net/netip"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

// The methods that an edge calls on a gateway, besides MethodListRevocations. Each reply starts with a part whose header
// is a GatewayStatus.
// Text from a client travels as bytes, because CBOR text must be valid UTF-8.
const (
	// MethodEdgeProbe has no request and no further part.
	MethodEdgeProbe uint8 = iota + 35
	MethodEdgeSync
	MethodEdgeRead
	MethodEdgeForward
	MethodEdgeInput
)

// MethodEdgeTicket is another such method, with a TicketRequest.
const MethodEdgeTicket uint8 = 71

// GatewayStatus acknowledges a call of an edge.
type GatewayStatus struct {
	// IsImpaired asks the edge to prefer other gateways: this one is draining, is not ready, or misses the shards.
	IsImpaired bool `cbor:"1,keyasint,omitempty"`
	// QueueDelay, IsLinkLimited and HasLeaderContact are those of the gateway's downloader.
	QueueDelay       time.Duration `cbor:"2,keyasint,omitempty"`
	IsLinkLimited    bool          `cbor:"3,keyasint,omitempty"`
	HasLeaderContact bool          `cbor:"4,keyasint,omitempty"`
	// FetchDelay is how much longer than on an idle cluster its recent fetches from the nodes have taken.
	FetchDelay time.Duration `cbor:"80,keyasint,omitempty"`
}

// EdgeSyncRequest names the documents that an edge holds. The reply is one EdgeSyncReply, whose payload is the signed
// committee if that is newer.
type EdgeSyncRequest struct {
	Epoch         uint64              `cbor:"1,keyasint,omitempty"`
	PolicyVersion uint64              `cbor:"2,keyasint,omitempty"`
	PolicyID      membership.PolicyID `cbor:"125,keyasint,omitempty"`
	// MaxHoldTime is how long the gateway may wait for a newer document.
	MaxHoldTime time.Duration `cbor:"3,keyasint,omitempty"`
	// NeedsPadding asks for EdgeSyncReply.Padding.
	NeedsPadding bool `cbor:"4,keyasint,omitempty"`
}

// SyncPaddingSize fills a jumbo frame.
const SyncPaddingSize = 9 << 10

// EdgeSyncReply describes the gateway at least HoldTime after the request arrived.
type EdgeSyncReply struct {
	HoldTime time.Duration `cbor:"1,keyasint,omitempty"`
	// Policy is the result of membership.PolicyHistory.GetUpdate, if the policy is newer.
	Policy []byte `cbor:"2,keyasint,omitempty"`
	// PolicyAge is the gateway's membership.Agent.GetPolicyAge.
	PolicyAge time.Duration `cbor:"6,keyasint,omitempty"`
	// IsPolicyConfirmed means that the gateway accepts tokens.
	IsPolicyConfirmed bool `cbor:"3,keyasint,omitempty"`
	// LatestUnixMilli and EarliestUnixMilli are the gateway's ExpiryClock.GetTimeBounds.
	LatestUnixMilli   int64 `cbor:"4,keyasint"`
	EarliestUnixMilli int64 `cbor:"5,keyasint"`
	// ControllerUnixMilli is the gateway's membership.Agent.GetControllerClock.
	ControllerUnixMilli int64 `cbor:"7,keyasint,omitempty"`
	// Padding has SyncPaddingSize bytes, so the reply arrives only if the path carries packets of the full size.
	Padding []byte `cbor:"8,keyasint,omitempty"`
}

// EdgeReadRequest asks a gateway whether a blob is live, and for up to StripeCount decoded stripes, which may be 0. The
// reply has EdgeReadParts: the record, the decision, and then each stripe that exists, in order. A failure ends it at
// any point.
type EdgeReadRequest struct {
	FillRequest
	// Token is the reader's, which must allow reading the blob as the owner Audience, and gives the scope. The public has
	// neither. Ticket, from a TicketReply, extends a signed token that has expired.
	Token    []byte `cbor:"10,keyasint,omitempty"`
	Audience string `cbor:"11,keyasint,omitempty"`
	Ticket   []byte `cbor:"70,keyasint,omitempty"`
	// Client and RequestID are those of the first of the reads that share the request.
	Client    netip.Addr `cbor:"12,keyasint,omitzero"`
	RequestID string     `cbor:"71,keyasint,omitempty"`
	// IsStarted continues a read that has been admitted.
	IsStarted bool `cbor:"13,keyasint,omitempty"`
	// MaxAge, unless 0, limits how long before the request the liveness check may have begun.
	MaxAge time.Duration `cbor:"14,keyasint,omitempty"`
	// LeaseTimeout is how long the decision may wait for a lease.
	LeaseTimeout time.Duration `cbor:"20,keyasint,omitempty"`
}

// TicketGracePeriod is how long after its expiry a gateway accepts a signed token from an edge without a ticket.
const TicketGracePeriod = time.Minute

// TicketRequest asks whether a signed token may read a blob. The reply is one TicketReply, or an error if the gateway
// refuses the token or cannot decide.
type TicketRequest struct {
	ID    blob.ID `cbor:"1,keyasint"`
	Token []byte  `cbor:"2,keyasint"`
	// ExcludesS3 makes a gateway of d74b435e check blob.ScopeOutsideS3. Later ones always check the token's scope.
	ExcludesS3 bool `cbor:"3,keyasint,omitempty"`
	// Ticket, from an earlier reply, extends Token as in an EdgeReadRequest.
	Ticket []byte `cbor:"145,keyasint,omitempty"`
}

// TicketReply has no Ticket if no live reference allows the token's audience to read the blob.
type TicketReply struct {
	// Ticket shows every gateway that the token was presented for the blob in time.
	Ticket []byte `cbor:"1,keyasint,omitempty"`
	// SiteReference has the ExpiresAt and the Age of that check. Only a read in which one side is of d74b435e needs them.
	SiteReference ReadDecision `cbor:"145,keyasint,omitzero"`
}

// EdgeReadPart is the header of a part of the reply to an EdgeReadRequest. One with a payload is a stripe.
type EdgeReadPart struct {
	FillPart
	Failure ReadFailure `cbor:"11,keyasint,omitempty"`
	// IsStalled says that no node answers the gateway at present. The reply continues.
	IsStalled bool `cbor:"12,keyasint,omitempty"`
	// IsLookup and IsDeferred pass on the calls of download.Sink with these names. One of them also says that the fetch
	// waits for admission, before and after the record. The reply continues.
	IsLookup   bool `cbor:"13,keyasint,omitempty"`
	IsDeferred bool `cbor:"14,keyasint,omitempty"`
}

// ReadFailure says why a gateway has not served an EdgeReadRequest.
type ReadFailure uint8

// The failures. The zero value is none.
const (
	FailureNotFound ReadFailure = iota + 1
	FailureBlocked
	FailureOverloaded
	FailureUnavailable
	// FailureOutage is FailureUnavailable while a controller confirms that too few shards of the blob are up.
	FailureOutage
)

// ForwardRequest is the head of an HTTP request that a gateway serves for an edge. The reply has ForwardParts.
type ForwardRequest struct {
	// SessionID names the request in each ForwardInput.
	SessionID uint64 `cbor:"1,keyasint"`
	Method    string `cbor:"2,keyasint"`
	URI       []byte `cbor:"3,keyasint"`
	// Header and DeclaredTrailer are field lines of HTTP/1.1.
	Header          []byte     `cbor:"4,keyasint,omitempty"`
	DeclaredTrailer []byte     `cbor:"5,keyasint,omitempty"`
	ProtoMajor      int        `cbor:"6,keyasint"`
	ProtoMinor      int        `cbor:"7,keyasint"`
	ContentLength   int64      `cbor:"8,keyasint,omitempty"`
	Client          netip.Addr `cbor:"9,keyasint,omitzero"`
	RequestID       string     `cbor:"10,keyasint"`
}

// ForwardPart is the header of a part of the reply to a ForwardRequest. It has one purpose. The payloads of all
// parts together are the body of the response.
type ForwardPart struct {
	// NeedsBody asks for the body, in ForwardInputs.
	NeedsBody bool `cbor:"1,keyasint,omitempty"`
	// ConfirmationID, unless 0, asks for a ForwardInput that says whether the client still waits.
	ConfirmationID int `cbor:"2,keyasint,omitempty"`
	// Status, unless 0, is that of a response with the field lines in Header.
	Status int    `cbor:"3,keyasint,omitempty"`
	Header []byte `cbor:"4,keyasint,omitempty"`
	// ChangedID names the blob that a final response has or may have changed.
	ChangedID *blob.ID `cbor:"5,keyasint,omitempty"`
}

// MaxForwardChunkSize limits the payload of a ForwardInput.
const MaxForwardChunkSize = 256 << 10

// ForwardInput answers a ForwardPart, with a confirmation or else with a chunk of the body as its payload. The call of
// a chunk ends once the gateway has consumed it.
type ForwardInput struct {
	SessionID uint64 `cbor:"1,keyasint"`
	// ChunkIndex orders the chunks. The one with IsLast has the field lines of the Trailer.
	ChunkIndex int    `cbor:"2,keyasint,omitempty"`
	IsLast     bool   `cbor:"3,keyasint,omitempty"`
	Trailer    []byte `cbor:"4,keyasint,omitempty"`

	ConfirmationID int `cbor:"5,keyasint,omitempty"`
	// IsConfirmed means that the client was waiting at some time after the edge received ConfirmationID.
	// HasClientClosed says why it was not. Without a ConfirmationID, it follows the last chunk, has the next ChunkIndex, and
	// means that the client has closed at least its sending side.
	IsConfirmed     bool `cbor:"6,keyasint,omitempty"`
	HasClientClosed bool `cbor:"7,keyasint,omitempty"`
}
