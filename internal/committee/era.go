package committee

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// EraState is the era of a committee. It is zero until format 3 is confirmed.
type EraState struct {
	Era          blob.Era  `cbor:"110,keyasint,omitempty"`
	EraStartTime time.Time `cbor:"111,keyasint,omitzero"`
	// FirstEpochs has the first epoch of each era from that of the floor to Era, except era 0.
	FirstEpochs []uint64 `cbor:"112,keyasint,omitempty"`
	LossState
}

// AdvanceEra returns the state of epoch, which starts at startTime, and whose era is at least era.
func (s EraState) AdvanceEra(era blob.Era, epoch uint64, startTime time.Time) EraState {
	if s.Era < era || s.EraStartTime.IsZero() || s.EraStartTime.After(startTime) {
		s.EraStartTime = startTime
	}
	for ; s.Era < era; s.Era++ {
		s.FirstEpochs = append(slices.Clip(s.FirstEpochs[max(len(s.FirstEpochs)-blob.RetainedEraCount, 0):]), epoch)
	}
	return s
}

// GetFirstEpoch returns the first epoch of the era that is eraCount before Era, or 0 if that is era 0 or earlier. eraCount is
// at most blob.RetainedEraCount.
func (s *EraState) GetFirstEpoch(eraCount int) uint64 {
	if eraCount >= len(s.FirstEpochs) {
		return 0
	}
	return s.FirstEpochs[len(s.FirstEpochs)-1-eraCount]
}

// GetFloorEpoch returns an epoch before which every old record was signed.
func (s *EraState) GetFloorEpoch() uint64 { return s.GetFirstEpoch(blob.RetainedEraCount) }

// GetEraEpoch returns an epoch from which on every committee has Era or a later one.
func (s *EraState) GetEraEpoch() uint64 { return s.GetFirstEpoch(0) }

// IsOld reports whether the rank of record is below the floor. Its signature then does not show that it is undeleted.
func (s *EraState) IsOld(record *blob.Record) bool { return record.GetRank() < s.Era.GetFloor() }

// GetEra returns 0 if c is nil.
func (c *Committee) GetEra() blob.Era {
	if c == nil {
		return 0
	}
	return c.Era
}
