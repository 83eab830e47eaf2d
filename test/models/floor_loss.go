package models

import (
	"cmp"
	"fmt"
	"slices"
)

// The variants of FloorLossModel. Each weakens one rule.
const (
	LackProvesDeletion     Variant = "a catch-up erases what the synced indexes lack"
	ReleaseErasesUnknown   Variant = "a release erases what the owner lacks"
	OnlyTotalLossCounts    Variant = "a declaration beside one synced index records no loss"
	EveryLackIsSetAside    Variant = "every removed record is set aside"
	LastMarkerSurvives     Variant = "the last marker survives the merge of an old record"
	AnyArchiveIsRestored   Variant = "import accepts an archive that is behind"
	MarkerEraIsTakenForAge Variant = "import ignores the marker's epoch"
)

// The further violations of FloorLossModel.
const (
	ErasedSavedPair = "a node erases the pair of a saved blob"
	NeedlessArchive = "a node sets a pair aside although no loss has followed its write"
)

// FloorLossModel is one reference on four honest nodes, of which any number may lose their disks. Its eras count time, like
// epochs, and the floor is one era below the base. Rounds are single steps, which FloorModel justifies.
type FloorLossModel struct {
	Variant Variant
	MaxEra  uint8
	// HasOtherReference keeps the pairs after the deletion.
	HasOtherReference bool
}

// The records of a lossDisk.
const (
	noRecord uint8 = iota
	liveRecord
	tombstone
)

type lossDisk struct {
	record uint8
	// markerEra is 0 without a marker. lastMarkerEra is the one that an old disk had.
	markerEra, lastMarkerEra uint8
	hasPair                  bool
}

// FloorLossState is a state of FloorLossModel.
type FloorLossState struct {
	nodes [4]lossDisk
	// detached is a snapshot, an unmounted disk or that of a former owner.
	detached lossDisk
	// writeEra and deletionEra are 0 until that operation is certified.
	era, writeEra, deletionEra uint8
	// archiveEra is the marker of the archive. forgottenEraCount is by how much the cluster has gone back since detached left.
	archiveEra, forgottenEraCount uint8
	// hasLoss and isDeletionLost mean that a loss has been declared since the write, and since the deletion.
	hasLoss, isDeletionLost bool
	// hasLossEpoch means that the committee's loss epoch is above the epoch of the write.
	hasLossEpoch bool
	violation    string
}

// String shows each disk as record@marker.
func (s FloorLossState) String() string {
	text := fmt.Sprintf("era %d", s.era)
	for _, n := range append(s.nodes[:], s.detached) {
		text += fmt.Sprintf(" %c@%d", "-LT"[n.record], n.markerEra)
	}
	return text
}

// GetInitialState implements Model.
func (FloorLossModel) GetInitialState() FloorLossState {
	synced := lossDisk{markerEra: 1}
	return FloorLossState{era: 1, nodes: [4]lossDisk{synced, synced, synced, synced}}
}

// FindViolation implements Model.
func (FloorLossModel) FindViolation(s FloorLossState) string { return s.violation }

func (s *FloorLossState) isRecent(era uint8) bool { return era != 0 && era+1 >= s.era }

// listSyncedNodes returns the nodes of mask that have a recent marker.
func (s *FloorLossState) listSyncedNodes(mask int) (indexes []int) {
	for index, n := range s.nodes {
		if mask>>index&1 != 0 && s.isRecent(n.markerEra) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// VisitSuccessors implements Model.
func (m FloorLossModel) VisitSuccessors(s FloorLossState, visit func(string, FloorLossState)) {
	visitIf := func(isEnabled bool, action string, edit func(*FloorLossState)) {
		if next := s; isEnabled {
			edit(&next)
			m.normalizeState(&next)
			visit(action, next)
		}
	}
	visitIf(s.era < m.MaxEra, "start era", func(s *FloorLossState) { s.era++ })
	for omitted := range s.nodes {
		quorum := s.listSyncedNodes(15 &^ (1 << omitted))
		visitIf(len(quorum) == 3 && s.writeEra == 0, "certify write", func(s *FloorLossState) {
			for _, index := range quorum {
				s.writeEra, s.nodes[index].record, s.nodes[index].hasPair = s.era, liveRecord, true
			}
		})
		visitIf(len(quorum) == 3 && s.writeEra != 0 && s.deletionEra == 0, "certify deletion", func(s *FloorLossState) {
			for _, index := range quorum {
				s.deletionEra, s.nodes[index].record = s.era, tombstone
			}
		})
		for index := range s.nodes {
			visitIf(len(quorum) == 3, "complete round", func(s *FloorLossState) { m.completeRound(s, index, quorum) })
		}
	}
	for index, n := range s.nodes {
		synced := s.listSyncedNodes(15)
		visitIf(len(synced) < 3 && !s.isRecent(n.markerEra), "declare lost", func(s *FloorLossState) {
			s.hasLoss, s.isDeletionLost = s.writeEra != 0, s.deletionEra != 0
			s.hasLossEpoch = s.hasLossEpoch || s.hasLoss && (m.Variant != OnlyTotalLossCounts || len(synced) == 0)
			m.completeRound(s, index, synced)
		})
		visitIf(!s.isRecent(n.markerEra) && s.writeEra != 0 && n.record == noRecord, "replay record", func(s *FloorLossState) {
			m.mergeRecord(s, &s.nodes[index], liveRecord)
		})
		m.visitDiskChanges(&s, index, visitIf)
	}
	isTrusted := s.isRecent(s.archiveEra) || m.Variant == AnyArchiveIsRestored && s.archiveEra != 0
	visitIf(isTrusted, "import archive", (*FloorLossState).restoreRecord)
	detachedEra := s.detached.markerEra
	if m.Variant == MarkerEraIsTakenForAge && detachedEra != 0 {
		detachedEra += s.forgottenEraCount
	}
	visitIf(s.detached.record == liveRecord && s.isRecent(detachedEra), "import disk", (*FloorLossState).restoreRecord)
	visitIf(s.detached.markerEra > 1 && len(s.listSyncedNodes(15)) == 0, "continue in era 1", func(s *FloorLossState) { s.forgottenEraCount = s.era - 1 })
}

func (m FloorLossModel) visitDiskChanges(s *FloorLossState, index int, visitIf func(bool, string, func(*FloorLossState))) {
	n, isMember := s.nodes[index], s.forgottenEraCount == 0
	visitIf(true, "empty disk", func(s *FloorLossState) { s.nodes[index] = lossDisk{} })
	visitIf(s.detached == lossDisk{} && n.hasPair && isMember, "detach disk", func(s *FloorLossState) { s.detached = n })
	visitIf(s.detached != lossDisk{} && isMember, "return disk", func(s *FloorLossState) {
		returned := s.detached
		returned.markerEra, returned.lastMarkerEra = 0, cmp.Or(returned.markerEra, returned.lastMarkerEra)
		s.nodes[index], s.detached = returned, lossDisk{}
	})
	isOffered := s.detached.record == liveRecord && s.detached.hasPair && isMember && !s.isRecent(s.writeEra)
	visitIf(isOffered && s.isRecent(n.markerEra) && n.record == noRecord, "release pair", func(s *FloorLossState) {
		m.removeRecord(s, &s.detached, s.hasLossEpoch && m.Variant != ReleaseErasesUnknown)
		s.detached = lossDisk{}
	})
}

// mergeRecord is the merge of an index that is catching up.
func (m FloorLossModel) mergeRecord(s *FloorLossState, n *lossDisk, record uint8) {
	if record == liveRecord && n.record == noRecord && !s.isRecent(s.writeEra) && m.Variant != LastMarkerSurvives {
		n.lastMarkerEra = 0
	}
	n.record = max(n.record, record)
}

// completeRound merges the indexes of peers, and applies rule 4 or 5.
func (m FloorLossModel) completeRound(s *FloorLossState, index int, peers []int) {
	n, holderCount := &s.nodes[index], 0
	isSynced, isOld := s.isRecent(n.markerEra), !s.isRecent(s.writeEra)
	for _, peerIndex := range peers {
		peer := s.nodes[peerIndex]
		if peer.record != noRecord {
			holderCount++
		}
		if !isSynced || !isOld || peer.record == tombstone || holderCount == 2 {
			m.mergeRecord(s, n, peer.record)
		}
	}
	if lackingCount := len(peers) - holderCount; n.record == liveRecord && isOld && (lackingCount == 3 || !isSynced && lackingCount == 2) {
		m.removeRecord(s, n, s.hasLossEpoch && m.Variant != LackProvesDeletion)
	}
	n.markerEra, n.lastMarkerEra = s.era, 0
}

func (m FloorLossModel) removeRecord(s *FloorLossState, n *lossDisk, mayBeLost bool) {
	switch {
	case !n.hasPair:
	case mayBeLost || m.Variant == EveryLackIsSetAside:
		if s.archiveEra = max(s.archiveEra, cmp.Or(n.markerEra, n.lastMarkerEra)); !s.hasLoss {
			s.violation = NeedlessArchive
		}
	case s.deletionEra == 0:
		s.violation = ErasedSavedPair
	}
	n.record, n.hasPair = noRecord, n.hasPair && m.HasOtherReference
}

// restoreRecord gives the live record to every owner, unless one is not synced or has the tombstone.
func (s *FloorLossState) restoreRecord() {
	if len(s.listSyncedNodes(15)) < len(s.nodes) || slices.ContainsFunc(s.nodes[:], func(n lossDisk) bool { return n.record == tombstone }) {
		return
	}
	for index := range s.nodes {
		s.nodes[index].record = liveRecord
	}
	if s.deletionEra != 0 && !s.isDeletionLost {
		s.violation = Revival
	}
}

// normalizeState collects deleted pairs and old tombstones, and sorts the nodes.
func (m FloorLossModel) normalizeState(s *FloorLossState) {
	for index := range s.nodes {
		n := &s.nodes[index]
		if n.record == tombstone && s.isRecent(n.markerEra) {
			if n.hasPair = n.hasPair && m.HasOtherReference; !s.isRecent(s.deletionEra) {
				n.record = noRecord
			}
		}
	}
	slices.SortFunc(s.nodes[:], func(a, b lossDisk) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
}

func (n lossDisk) getSortKey() int {
	key := int(n.record)<<16 | int(n.markerEra)<<8 | int(n.lastMarkerEra)
	if key *= 2; n.hasPair {
		key++
	}
	return key
}
