package membership

import (
	"crypto/ed25519"
	"fmt"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
)

// Document is a value that controllers sign with the cluster key.
type Document interface {
	// getDomain returns the prefix of the signed bytes. It names the type and format version.
	getDomain() string
}

// Acceptance lists the partitions for which the controller accepted Node's index sync in Epoch.
type Acceptance struct {
	Epoch      uint64                 `cbor:"1,keyasint"`
	Node       committee.NodeID       `cbor:"2,keyasint"`
	Partitions committee.PartitionSet `cbor:"3,keyasint"`
}

// Checkpoint is a copy of the controller's state. Nodes store it so that a controller can
// recover from a wiped or rolled-back disk.
type Checkpoint struct {
	Revision uint64 `cbor:"1,keyasint"`
	Epoch    uint64 `cbor:"2,keyasint"`
	// ReservedEpoch, if above Epoch, is the number of the committee that will follow Epoch.
	// The numbers between the two are abandoned.
	ReservedEpoch uint64 `cbor:"3,keyasint"`
	// State is opaque to agents.
	State []byte `cbor:"4,keyasint"`
}

func (Acceptance) getDomain() string { return "gimbal acceptance v1\x00" }
func (Checkpoint) getDomain() string { return "gimbal checkpoint v1\x00" }
func (Policy) getDomain() string     { return "gimbal policy v1\x00" }

// SignDocument returns the signature of document followed by its encoding.
func SignDocument(key ed25519.PrivateKey, document Document) []byte {
	payload := codec.Marshal(document)
	return append(ed25519.Sign(key, append([]byte(document.getDomain()), payload...)), payload...)
}

// ParseDocument verifies the result of SignDocument before it decodes any of it.
func ParseDocument[T Document](signed []byte, key ed25519.PublicKey) (T, error) {
	var document T
	if len(signed) < ed25519.SignatureSize {
		return document, fmt.Errorf("%T has %d bytes, fewer than a signature, so it is %w", document, len(signed), committee.ErrNotSigned)
	}
	signature, payload := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	if !ed25519.Verify(key, append([]byte(document.getDomain()), payload...), signature) {
		return document, fmt.Errorf("%T is %w", document, committee.ErrNotSigned)
	}
	err := codec.UnmarshalSigned(payload, &document)
	return document, err
}
