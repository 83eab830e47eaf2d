package models

import "fmt"

// The variants of HistoryModel. Each weakens one rule of journal/design/loss-history.md.
const (
	LossKeepsEra         Variant = "a loss starts no era"
	RestoreKeepsEra      Variant = "a restore starts no era"
	OnlyCurrentEraCounts Variant = "a node refuses only an era below its own"
	OnlyLatestSkipCounts Variant = "the committee keeps one skip"
	// RankLeavesItsEra lacks blob.Losses.Invalidates, for a reference that uses up the ranks of its era (bug 7112).
	RankLeavesItsEra Variant = "a rank continues in the next era"
)

// OverriddenWrite is the violation of HistoryModel.
const OverriddenWrite = "a record from before a loss replaces a later write"

// HistoryModel is one reference in a cluster that loses its indexes, or its whole state. The indexes are one register,
// which FloorModel justifies between the losses. The floor does not move.
type HistoryModel struct {
	Variant              Variant
	MaxEra, MaxLossCount uint8
}

// historyCommittee counts time in losses, which stands for the epoch. skipEras has, by that time, the era that followed a
// restore, or 0.
type historyCommittee struct {
	lossCount, era uint8
	skipEras       [5]uint8
}

// historyRecord has the rank 0 if it is absent. lossCount is that of its write.
type historyRecord struct{ rank, lossCount uint8 }

type historyDisk struct {
	committee historyCommittee
	record    historyRecord
}

// HistoryState is a state of HistoryModel.
type HistoryState struct {
	cluster, detached historyDisk
	backup            historyCommittee
	violation         string
}

// String shows each copy as rank@era.
func (s HistoryState) String() string {
	return fmt.Sprintf("cluster %d@%d detached %d@%d backup @%d", s.cluster.record.rank, s.cluster.committee.era,
		s.detached.record.rank, s.detached.committee.era, s.backup.era)
}

// GetInitialState implements Model. Its backup is the state from which a cluster starts anew.
func (HistoryModel) GetInitialState() HistoryState {
	first := historyCommittee{era: 1}
	return HistoryState{cluster: historyDisk{committee: first}, backup: first}
}

// FindViolation implements Model.
func (HistoryModel) FindViolation(s HistoryState) string { return s.violation }

// VisitSuccessors implements Model.
func (m HistoryModel) VisitSuccessors(s HistoryState, visit func(string, HistoryState)) {
	visitIf := func(isEnabled bool, action string, edit func(*HistoryState)) {
		if next := s; isEnabled {
			if edit(&next); next.cluster.committee.era <= m.MaxEra && next.cluster.committee.lossCount <= m.MaxLossCount {
				visit(action, next)
			}
		}
	}
	current := s.cluster.committee
	rank, eraCount := max(s.cluster.record.rank+1, current.era*ranksPerEra), uint8(1)
	if m.Variant == RankLeavesItsEra {
		eraCount++
	}
	visitIf(rank < (current.era+eraCount)*ranksPerEra, "write", func(s *HistoryState) { s.cluster.record = historyRecord{rank, current.lossCount} })
	visitIf(true, "start era", func(s *HistoryState) { s.cluster.committee.era++ })
	visitIf(true, "back up", func(s *HistoryState) { s.backup = current })
	visitIf(true, "detach disk", func(s *HistoryState) { s.detached = s.cluster })
	visitIf(true, "declare lost", func(s *HistoryState) {
		s.cluster.record = historyRecord{}
		if s.cluster.committee.lossCount++; m.Variant != LossKeepsEra {
			s.cluster.committee.era++
		}
	})
	skipEpochs := func(s *HistoryState, next historyCommittee) {
		if next.lossCount = current.lossCount + 1; m.Variant == OnlyLatestSkipCounts {
			clear(next.skipEras[:])
		}
		if next.skipEras[next.lossCount] = next.era + 1; m.Variant != RestoreKeepsEra {
			next.era++
		}
		s.cluster.committee = next
	}
	visitIf(true, "restore", func(s *HistoryState) {
		s.cluster.record = historyRecord{}
		skipEpochs(s, s.backup)
	})
	visitIf(true, "lose the witnesses", func(s *HistoryState) { skipEpochs(s, current) })
	visitIf(s.detached.record.rank > s.cluster.record.rank && !m.hasReusedEra(current, s.detached.committee), "return disk", func(s *HistoryState) {
		if replaced := s.cluster.record; replaced.rank != 0 && replaced.lossCount == current.lossCount ||
			replaced.lossCount > s.detached.record.lossCount {
			s.violation = OverriddenWrite
		}
		s.cluster.record = s.detached.record
	})
}

// hasReusedEra is Committee.HasReusedEra.
func (m HistoryModel) hasReusedEra(current, earlier historyCommittee) bool {
	for _, skipEra := range current.skipEras[earlier.lossCount+1:] {
		if skipEra != 0 && earlier.era >= skipEra && m.Variant != OnlyCurrentEraCounts {
			return true
		}
	}
	return current.era < earlier.era
}
