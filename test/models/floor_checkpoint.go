package models

import "fmt"

// The variants of CheckpointModel. Each weakens one rule of internal/s3/restore.
const (
	NoUsageRecord             Variant = "no permanent record precedes the end of a first checkpoint"
	CheckpointNamesNoEra      Variant = "an absent checkpoint is current in every era"
	UnstoredCheckpointIsNamed Variant = "a checkpoint is named before it is stored"
)

// The violations of CheckpointModel.
const (
	AcceptedOutdatedCatalog = "an outdated catalog passes the check"
	RefusedCurrentCatalog   = "the current catalog fails the check"
)

// CheckpointModel is one S3 catalog and one copy, in a cluster that drops a tombstone after the next era. An instance may stop
// after any step. A restore ends the catalog, whose token it has revoked.
type CheckpointModel struct {
	Variant Variant
	MaxEra  uint8
}

// checkpointCatalog names the checkpoint with index, since era. The first has the index 0, and no era.
type checkpointCatalog struct{ index, era uint8 }

type checkpointReference struct {
	isLive, hasEnded bool
	// tombstoneEra is 0 without a tombstone.
	tombstoneEra uint8
}

// CheckpointState is a state of CheckpointModel.
type CheckpointState struct {
	era                        uint8
	references                 [4]checkpointReference
	catalog, copied            checkpointCatalog
	hasUsageRecord, isRestored bool
}

// String shows each catalog as index@era.
func (s CheckpointState) String() string {
	return fmt.Sprintf("era %d catalog %d@%d copy %d@%d %v", s.era, s.catalog.index, s.catalog.era, s.copied.index, s.copied.era, s.references)
}

// GetInitialState implements Model.
func (CheckpointModel) GetInitialState() CheckpointState { return CheckpointState{era: 1} }

// isAccepted is getCheckpointState.
func (m CheckpointModel) isAccepted(s *CheckpointState, catalog checkpointCatalog) bool {
	switch reference := s.references[catalog.index]; {
	case reference.isLive || reference.tombstoneEra != 0:
		return reference.isLive
	case max(catalog.era, 1)+1 >= s.era || m.Variant == CheckpointNamesNoEra:
		return true
	}
	return catalog.index == 0 && !s.hasUsageRecord
}

// FindViolation implements Model. A catalog that has never stored a checkpoint has not served, and no restore outdates it.
func (m CheckpointModel) FindViolation(s CheckpointState) string {
	isReplaced := s.isRestored && s.references[0].hasEnded
	switch {
	case s.references[s.copied.index].hasEnded && m.isAccepted(&s, s.copied), isReplaced && m.isAccepted(&s, s.catalog):
		return AcceptedOutdatedCatalog
	case !s.isRestored && !m.isAccepted(&s, s.catalog) && m.Variant != UnstoredCheckpointIsNamed:
		return RefusedCurrentCatalog
	}
	return ""
}

// VisitSuccessors implements Model.
func (m CheckpointModel) VisitSuccessors(s CheckpointState, visit func(string, CheckpointState)) {
	visitIf := func(isEnabled bool, action string, edit func(*CheckpointState)) {
		if next := s; isEnabled {
			edit(&next)
			visit(action, next)
		}
	}
	visitIf(s.era < m.MaxEra, "start era", func(s *CheckpointState) { s.era++ })
	for index, reference := range s.references {
		visitIf(reference.tombstoneEra != 0 && reference.tombstoneEra+1 < s.era, "drop tombstone", func(s *CheckpointState) {
			s.references[index].tombstoneEra = 0
		})
		visitIf(!s.isRestored && reference.isLive && index < int(s.catalog.index), "end checkpoint", func(s *CheckpointState) {
			s.references[index] = checkpointReference{hasEnded: true, tombstoneEra: s.era}
		})
	}
	if s.isRestored {
		return
	}
	current, storesAhead := s.catalog.index, m.Variant != UnstoredCheckpointIsNamed
	isStored, hasSuccessor := s.references[current].isLive, int(current)+1 < len(s.references)
	visitIf(true, "copy catalog", func(s *CheckpointState) { s.copied = s.catalog })
	visitIf(!isStored, "store checkpoint", func(s *CheckpointState) { s.references[current].isLive = true })
	visitIf(isStored && hasSuccessor && storesAhead, "store successor", func(s *CheckpointState) { s.references[current+1].isLive = true })
	recordsUsage := m.Variant != NoUsageRecord
	visitIf(isStored && recordsUsage, "record usage", func(s *CheckpointState) { s.hasUsageRecord = true })
	visitIf(isStored && hasSuccessor && (s.hasUsageRecord || !recordsUsage) && (!storesAhead || s.references[current+1].isLive),
		"name successor", func(s *CheckpointState) { s.catalog = checkpointCatalog{current + 1, s.era} })
	visitIf(true, "restore", func(s *CheckpointState) {
		s.isRestored, s.hasUsageRecord = true, s.hasUsageRecord || s.references[0].isLive && recordsUsage
		for index, reference := range s.references {
			if reference.isLive {
				s.references[index] = checkpointReference{hasEnded: true, tombstoneEra: s.era}
			}
		}
	})
}
