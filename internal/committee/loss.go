package committee

import (
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// maxEpochSkipCount bounds LossState.EpochSkips.
const maxEpochSkipCount = 64

// LossState records when the cluster lost indexes or epochs. It is part of EraState.
// journal/design/loss-history.md has the rules.
type LossState struct {
	// FirstTrackedEpoch is the epoch from which on the controllers have recorded every loss. It is 0 if they record none.
	FirstTrackedEpoch uint64 `cbor:"113,keyasint,omitempty"`
	// LossEpoch is the first epoch after the latest loss that may have taken the indexes of more than f shards, or 0.
	LossEpoch uint64 `cbor:"114,keyasint,omitempty"`
	// EpochSkips is in epoch order.
	EpochSkips []EpochSkip `cbor:"115,keyasint,omitempty"`
	// Losses has the latest values of LossEpoch.
	Losses blob.Losses `cbor:"116,keyasint,omitempty"`
}

// EpochSkip describes a restore or a new start. The cluster continued in Epoch and Era, without knowing the epochs and
// the eras that it had reached before.
type EpochSkip struct {
	Epoch uint64   `cbor:"1,keyasint"`
	Era   blob.Era `cbor:"2,keyasint"`
}

// WithEpochSkip returns s with skip as its latest.
func (s LossState) WithEpochSkip(skip EpochSkip) LossState {
	s.EpochSkips = append(slices.Clip(s.EpochSkips[max(len(s.EpochSkips)+1-maxEpochSkipCount, 0):]), skip)
	return s
}

// GetSkipEpoch returns the Epoch of the latest EpochSkip, or 0.
func (s *LossState) GetSkipEpoch() uint64 {
	if len(s.EpochSkips) == 0 {
		return 0
	}
	return s.EpochSkips[len(s.EpochSkips)-1].Epoch
}

// MayHaveLost reports whether synced indexes can lack record although it is certified and not deleted.
func (s *LossState) MayHaveLost(record *blob.Record) bool {
	return s.FirstTrackedEpoch == 0 || record.Epoch < s.GetIntactEpoch()
}

// GetIntactEpoch returns the epoch from which on no recorded or unrecorded loss has taken a record. Until the controllers
// record losses, that is 0.
func (s *LossState) GetIntactEpoch() uint64 { return max(s.FirstTrackedEpoch, s.LossEpoch) }

// MayHaveHadLoss is false only if the controllers have recorded losses since epoch 1, and there was none.
func (s *LossState) MayHaveHadLoss() bool { return s.GetIntactEpoch() != 1 }

// PrecedesLoss reports whether record, which may be nil, began before LossEpoch. The shards that acknowledged it may be gone,
// so no other's lack of it or of its pairs shows that it has no certificate.
func (s *LossState) PrecedesLoss(record *blob.Record) bool {
	return record != nil && record.Epoch < s.LossEpoch
}

// HasReusedEra reports whether an index that has followed earlier may have records that outrank later writes. That is
// so if the cluster has since forgotten the era of earlier. earlier may be nil.
func (c *Committee) HasReusedEra(earlier *Committee) bool {
	return earlier != nil && (c.Era < earlier.Era || slices.ContainsFunc(c.EpochSkips, func(skip EpochSkip) bool {
		return earlier.Epoch < skip.Epoch && earlier.Era >= skip.Era
	}))
}
