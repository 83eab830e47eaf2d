package membership

import (
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

// Edge is the latest enrollment of an edge. A revocation in a later epoch voids it.
type Edge struct {
	// KeyHash is the hash of its signing key.
	KeyHash         blob.Hash `cbor:"1,keyasint"`
	EnrollmentEpoch uint64    `cbor:"2,keyasint,omitempty"`
}

// EdgeReport is what an edge tells the leading controller instead of heartbeats. It is only shown to operators.
type EdgeReport struct {
	Version string `cbor:"1,keyasint,omitempty"`
	IsReady bool   `cbor:"2,keyasint,omitempty"`
	// DirectoryHash lets the controller wait PollDuration for another directory.
	DirectoryHash blob.Hash      `cbor:"3,keyasint"`
	Prewarm       *PrewarmStatus `cbor:"75,keyasint,omitempty"`
	// Reads is Traffic.Reads for the edge's own clients.
	Reads map[float64]float64 `cbor:"4,keyasint,omitempty"`
}

// EdgeDirectory answers an EdgeReport.
type EdgeDirectory struct {
	// GatewayAddresses is RoutingState.FillAddresses.
	GatewayAddresses map[string]string `cbor:"1,keyasint,omitempty"`
}

// GetHash identifies the content of d.
func (d EdgeDirectory) GetHash() blob.Hash { return blob.Sum(codec.Marshal(d)) }
