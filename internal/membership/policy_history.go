package membership

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/delta"
)

const (
	// maxPolicySize limits a signed policy.
	maxPolicySize = 12 << 20
	maxDeltaCount = 64
)

// patchPrefix begins a policy update that is a policyPatch. It is no valid signature.
var patchPrefix = make([]byte, ed25519.SignatureSize)

// PolicyID identifies a signed policy, which its version does not after a rollback of the controllers. Zero is none.
type PolicyID uint64

func getPolicyID(signed []byte) PolicyID {
	if len(signed) < ed25519.SignatureSize {
		return 0
	}
	return PolicyID(binary.BigEndian.Uint64(signed))
}

// PolicyHistory is a signed policy and the deltas that led to it, so that a block costs each process a few hundred bytes instead
// of the whole blocklist. It is immutable. The zero value has no policy.
type PolicyHistory struct {
	signed []byte
	deltas []policyDelta
}

// policyDelta leads from the policy BaseID to the base of the next one, or to the latest policy.
type policyDelta struct {
	_      struct{} `cbor:",toarray"`
	BaseID PolicyID
	Delta  []byte
}

// GetID returns the ID of the latest policy.
func (h PolicyHistory) GetID() PolicyID { return getPolicyID(h.signed) }

// WithPolicy returns the history whose latest policy is signed. It keeps the deltas that are smaller than half of that together.
func (h PolicyHistory) WithPolicy(signed []byte) PolicyHistory {
	if h.signed == nil || h.GetID() == getPolicyID(signed) {
		return PolicyHistory{signed, h.deltas}
	}
	deltas := append(slices.Clip(h.deltas), policyDelta{BaseID: h.GetID(), Delta: delta.Compute(h.signed, signed)})
	first := len(deltas)
	for size := 0; first > max(len(deltas)-maxDeltaCount, 0); first-- {
		if size += len(deltas[first-1].Delta); 2*size > len(signed) {
			break
		}
	}
	return PolicyHistory{signed, slices.Clone(deltas[first:])}
}

// policyPatch follows patchPrefix.
type policyPatch struct {
	TargetID PolicyID      `cbor:"1,keyasint"`
	Deltas   []policyDelta `cbor:"2,keyasint"`
}

// findDeltas returns the deltas from baseID on. The latest policy needs none: a node that could not persist it still holds it.
func (h PolicyHistory) findDeltas(baseID PolicyID) (deltas []policyDelta, isFound bool) {
	if index := slices.IndexFunc(h.deltas, func(d policyDelta) bool { return d.BaseID == baseID }); index >= 0 {
		return h.deltas[index:], true
	}
	return nil, baseID != 0 && baseID == h.GetID()
}

// GetUpdate returns what a process with the policy baseID needs to obtain the latest one: a patch, or the signed policy.
func (h PolicyHistory) GetUpdate(baseID PolicyID) []byte {
	if deltas, isFound := h.findDeltas(baseID); isFound {
		return slices.Concat(patchPrefix, codec.Marshal(policyPatch{h.GetID(), deltas}))
	}
	return h.signed
}

// EstimateUpdateSize returns about the length of GetUpdate, without encoding it.
func (h PolicyHistory) EstimateUpdateSize(baseID PolicyID) (size int) {
	deltas, isFound := h.findDeltas(baseID)
	if !isFound {
		return len(h.signed)
	}
	for _, d := range deltas {
		size += len(d.Delta)
	}
	return size
}

// expandUpdate returns the signed policy, not yet verified, to which a result of GetUpdate leads. The history may have advanced
// since the request.
func (h PolicyHistory) expandUpdate(update []byte) (signed []byte, err error) {
	encoded, isPatch := bytes.CutPrefix(update, patchPrefix)
	if !isPatch {
		return update, nil
	}
	var patch policyPatch
	if err := codec.Unmarshal(encoded, &patch); err != nil {
		return nil, err
	}
	signed = h.signed
	for _, d := range patch.Deltas[:min(len(patch.Deltas), maxDeltaCount)] {
		if err == nil && d.BaseID == getPolicyID(signed) {
			signed, err = delta.Apply(signed, d.Delta, maxPolicySize)
		}
	}
	if err == nil && getPolicyID(signed) != patch.TargetID {
		return nil, fmt.Errorf("the patch to policy %x does not apply to policy %x", patch.TargetID, h.GetID())
	}
	return signed, err
}
