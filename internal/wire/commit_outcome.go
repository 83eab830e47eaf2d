package wire

import "github.com/vanterra/gimbal/internal/blob"

// MethodGetCommitOutcome takes a CommitOutcomeRequest.
const MethodGetCommitOutcome uint8 = 46

// CommitOutcomeRequest asks a node whether it has merged a commit of Reference that Precondition allowed.
type CommitOutcomeRequest struct {
	Precondition blob.Record    `cbor:"1,keyasint"`
	Reference    blob.Reference `cbor:"2,keyasint,omitempty"`
}

// CommitOutcomeReply has the node's record of the reference, or nil.
type CommitOutcomeReply struct {
	Stamp
	Record *blob.Record `cbor:"1,keyasint,omitempty"`
	// IsFinal means that Record includes the commit, or that the node will refuse it.
	IsFinal bool `cbor:"2,keyasint,omitempty"`
}
