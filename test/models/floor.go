package models

import (
	"cmp"
	"fmt"
	"slices"
)

// FloorModel checks the rules of journal/design/tombstone-floor.md. As in IntentModel, the fourth shard is an implicit liar.

// The variants of FloorModel. Each weakens one rule, except Every404IsFinal, which strengthens a property that needs
// ConfirmsDrops.
const (
	AnyOldRecordMerges       Variant = "a current index merges any old record"
	NoOldRecordMerges        Variant = "a new owner ignores old records"
	AnyOldVoteCounts         Variant = "a gateway believes one old record"
	BehindIndexVotes         Variant = "an index stays current"
	BehindIndexIsPeer        Variant = "a round counts an index that is behind"
	NoPurge                  Variant = "catching up removes nothing"
	CatchUpDropsRecords      Variant = "an index drops records while it catches up"
	OneLackingShardPurges    Variant = "one lacking shard removes a record"
	PurgeCountsPerRecord     Variant = "a shard with a lower record counts as lacking"
	ReplacementCountsAsHeld  Variant = "a shard with a higher record counts as a holder"
	RoundSpansEras           Variant = "a round continues in the next era"
	LowRankIsAcknowledged    Variant = "a rank below the base is acknowledged"
	FloorIsBase              Variant = "the floor is the base"
	RanksRestart             Variant = "ranks restart after the floor"
	EraDecreases             Variant = "a restored controller lowers the era"
	AnyIndexIsImported       Variant = "import accepts an index that is behind"
	AddNamesNoEra            Variant = "the add of a grant names no era"
	NoPinnedTombstone        Variant = "a legacy reference keeps no tombstone"
	LateOldRecordMerges      Variant = "an old record merges between the verification and the marker"
	ImportNeedsOnlyAQuorum   Variant = "an import of an old record succeeds on a quorum"
	SuccessorSkipsOldRecords Variant = "a synced successor is accepted before it has checked old records"
	Every404IsFinal          Variant = "a 404 after a failed deletion is final"
)

// FallThrough is the violation in which a repeated deletion would reach the legacy reference.
const FallThrough = "a lookup misses the tombstone that protects the legacy reference"

// FloorModel is one reference, with uploads and deletions that may fail. Eras start at any time.
type FloorModel struct {
	Variant                   Variant
	UploadCount, DeleteCount  uint8
	MaxEra                    uint8
	HasTwoExpiries, HasImport bool
	// ExtraEraCount is by how much the floor is more than one era below the base.
	ExtraEraCount uint8
	// IsGrant makes each upload an S3 add, which is sent before the first deletion and executed at any time.
	IsGrant bool
	// HasLegacyReference pins the tombstones, until that reference ends.
	HasLegacyReference bool
	// StartsWithRestore starts with an old record that only the input of an import has.
	StartsWithRestore bool
	// ConfirmsDrops keeps an obsolete tombstone until no index has a lower live record, and makes every 404 final. Without it,
	// an index drops it at once, as one of d74b435e does.
	ConfirmsDrops bool
	// HasLease lets a quorum grant a lease, which the liar keeps.
	HasLease bool
	// KeepsHints makes an index remember that it has removed an old record, and pass that on in a catch-up. No release does.
	KeepsHints bool
}

// ranksPerEra gives each era an unreserved first rank, a tombstone, a live rank and another tombstone.
const ranksPerEra = 4

// floorRecord is rank * 2, plus 1 for the later expiry. 0 is no record. An odd rank is a tombstone.
type floorRecord uint8

func (r floorRecord) getRank() uint8    { return uint8(r) / 2 }
func (r floorRecord) getExpiry() uint8  { return uint8(r) % 2 }
func (r floorRecord) isTombstone() bool { return r.getRank()%2 == 1 }
func (r floorRecord) isLive() bool      { return r != 0 && !r.isTombstone() }

// String returns L or T, the era and the rank within it, and + for the later expiry.
func (r floorRecord) String() string {
	if r == 0 {
		return "-"
	}
	return fmt.Sprintf("%c%d.%d%s", "LT"[r.getRank()%2], r.getRank()/ranksPerEra, r.getRank()%ranksPerEra, "+"[:r.getExpiry()])
}

// floorRecordSet has bit r for each record r.
type floorRecordSet uint64

func (s floorRecordSet) yieldRecords(yield func(floorRecord) bool) {
	for r := floorRecord(0); s>>r != 0; r++ {
		if s>>r&1 != 0 && !yield(r) {
			return
		}
	}
}

func (s floorRecordSet) findHighest(matches func(floorRecord) bool) (highest floorRecord) {
	for r := range s.yieldRecords {
		if matches(r) {
			highest = r
		}
	}
	return highest
}

// The answers of a peer to the node that is catching up.
const (
	notPolled uint8 = iota
	answeredLacking
	answeredHolding
)

type floorIndex struct {
	record       floorRecord
	reservedRank uint8
	// syncedEra is the era of the last complete round, or 0 without a synced marker.
	syncedEra    uint8
	answer       uint8
	isCatchingUp bool
	// hasHint is set only with FloorModel.KeepsHints.
	hasHint bool
}

// FloorState is a state of FloorModel.
type FloorState struct {
	signed, certified floorRecordSet
	nodes             [3]floorIndex
	// voter is the former owner of the slot that is catching up. imported is a copy of an index.
	voter, imported floorIndex
	// namedEra is that of the add in flight, or 0.
	era, namedEra                  uint8
	uploadCount, deleteCount       uint8
	hasAnswered404, hasLegacyEnded bool
	// leased is the record of the latest lease, and leaseEra the era of its grant, or 0.
	leased   floorRecord
	leaseEra uint8
	// hasOvertakenDeletion: a write ranks above a later deletion. hasOvertakenWrite: a deletion ranks above a later write.
	hasOvertakenDeletion, hasOvertakenWrite bool
}

// String shows each index as record@syncedEra.
func (s FloorState) String() string {
	text := fmt.Sprintf("era %d", s.era)
	for _, n := range s.nodes {
		text += fmt.Sprintf(" %v@%d", n.record, n.syncedEra)
	}
	return text + fmt.Sprintf(" signed %v certified %v", slices.Collect(s.signed.yieldRecords), slices.Collect(s.certified.yieldRecords))
}

// GetInitialState implements Model.
func (m FloorModel) GetInitialState() FloorState {
	if m.StartsWithRestore {
		synced, saved := floorIndex{syncedEra: 3}, floorRecord(2*ranksPerEra)
		return FloorState{era: 3, signed: 1 << saved, nodes: [3]floorIndex{synced, synced, synced}, imported: floorIndex{record: saved, syncedEra: 3}}
	}
	synced := floorIndex{syncedEra: 1}
	return FloorState{era: 1, nodes: [3]floorIndex{synced, synced, synced}}
}

func (m FloorModel) isBelowFloor(s *FloorState, rank uint8) bool {
	if m.Variant == FloorIsBase {
		return rank/ranksPerEra < s.era
	}
	return !m.isRecentEra(s, rank/ranksPerEra)
}

// isRecentEra reports whether era is at least that of the floor. 0 is no era.
func (m FloorModel) isRecentEra(s *FloorState, era uint8) bool {
	return era != 0 && era+1+m.ExtraEraCount >= s.era
}

func (m FloorModel) hasLegacyReference(s *FloorState) bool {
	return m.HasLegacyReference && !s.hasLegacyEnded
}

func (m FloorModel) isOld(s *FloorState, r floorRecord) bool {
	return r != 0 && m.isBelowFloor(s, r.getRank())
}

func (m FloorModel) isObsolete(s *FloorState, r floorRecord) bool {
	return r.isTombstone() && m.isOld(s, r) && (!m.hasLegacyReference(s) || m.Variant == NoPinnedTombstone)
}

func (m FloorModel) isCurrent(s *FloorState, n floorIndex) bool {
	return m.isRecentEra(s, n.syncedEra) || n.syncedEra != 0 && m.Variant == BehindIndexVotes
}

// getOrder returns the value by which two ranks compare.
func (m FloorModel) getOrder(rank uint8) uint8 {
	if m.Variant == RanksRestart {
		return rank % ranksPerEra
	}
	return rank
}

func (m FloorModel) selectHigher(a, b floorRecord) floorRecord {
	if cmp.Or(cmp.Compare(m.getOrder(a.getRank()), m.getOrder(b.getRank())), cmp.Compare(a.getExpiry(), b.getExpiry()), cmp.Compare(a, b)) > 0 {
		return a
	}
	return b
}

// isDropped reports whether n does without r.
func (m FloorModel) isDropped(s *FloorState, n *floorIndex, r floorRecord) bool {
	return m.isObsolete(s, r) && (!n.isCatchingUp || m.Variant == CatchUpDropsRecords)
}

// lacksKey reports whether n answers that it has no record.
func (m FloorModel) lacksKey(s *FloorState, n floorIndex) bool {
	return n.record == 0 || m.isDropped(s, &n, n.record)
}

// mergeRecord is the admission rule for a record from any one sender.
func (m FloorModel) mergeRecord(s *FloorState, n *floorIndex, r floorRecord) {
	isRefused := m.isOld(s, r) && m.lacksKey(s, *n) && (m.isCurrent(s, *n) || m.Variant == NoOldRecordMerges)
	if (!m.isDropped(s, n, r) || m.ConfirmsDrops && n.record.isLive()) && (!isRefused || m.Variant == AnyOldRecordMerges) {
		n.record = m.selectHigher(n.record, r)
	}
}

func (m FloorModel) mergeIndex(s *FloorState, n *floorIndex, peer floorIndex) {
	m.mergeRecord(s, n, peer.record)
	n.reservedRank = max(n.reservedRank, peer.reservedRank)
	n.hasHint = n.hasHint || n.isCatchingUp && peer.hasHint
}

// visitLookups calls visit with the two honest nodes and the result of each possible lookup.
func (m FloorModel) visitLookups(s *FloorState, visit func(first, second int, highest floorRecord)) {
	for first := range s.nodes {
		second := (first + 1) % len(s.nodes)
		if !m.isCurrent(s, s.nodes[first]) || !m.isCurrent(s, s.nodes[second]) {
			continue
		}
		var results floorRecordSet
		for shown := range (s.signed | 1).yieldRecords {
			highest, holderCount := floorRecord(0), 0
			for _, r := range []floorRecord{s.nodes[first].record, s.nodes[second].record, shown} {
				if r != 0 && !m.isObsolete(s, r) {
					highest, holderCount = m.selectHigher(highest, r), holderCount+1
				}
			}
			if m.isOld(s, highest) && holderCount < 2 && m.Variant != AnyOldVoteCounts {
				highest = 0
			}
			results |= 1 << highest
		}
		for highest := range results.yieldRecords {
			visit(first, second, highest)
		}
	}
}

// FindViolation implements Model.
func (m FloorModel) FindViolation(s FloorState) (violation string) {
	deleted, lastTombstone := s.certified.findHighest(floorRecord.isTombstone), s.signed.findHighest(floorRecord.isTombstone)
	m.visitLookups(&s, func(_, _ int, highest floorRecord) {
		if highest.isLive() && highest < deleted {
			violation = Revival
		} else if m.hasLegacyReference(&s) && highest < deleted {
			violation = FallThrough
		}
		for saved := range s.certified.yieldRecords {
			if saved > lastTombstone && (!highest.isLive() || highest < saved || highest.getExpiry() < saved.getExpiry()) {
				violation = LostWrite
			}
		}
	})
	// One current index and the liar serve a read. While the tombstone is kept, the next round ends that.
	for index, n := range s.nodes {
		isDeleted := n.record < deleted && m.isOld(&s, deleted) || n.record < lastTombstone && s.hasAnswered404 && m.canMissTombstone(&s, index, lastTombstone)
		if m.isCurrent(&s, n) && n.record.isLive() && isDeleted {
			return Revival
		}
	}
	if s.hasOvertakenDeletion || m.confirmsDeletedPrecondition(&s, deleted) {
		return Revival
	} else if s.hasOvertakenWrite {
		return LostWrite
	}
	return cmp.Or(violation, m.findLeaseViolation(&s))
}

// canMissTombstone reports whether a round of the node at index can end without tombstone.
func (m FloorModel) canMissTombstone(s *FloorState, index int, tombstone floorRecord) bool {
	return slices.ContainsFunc([]floorIndex{s.nodes[(index+1)%3], s.nodes[(index+2)%3]}, func(peer floorIndex) bool {
		return m.isCurrent(s, peer) && peer.record < tombstone
	})
}

// floorStep visits the successor that edit produces, if isEnabled.
type floorStep func(isEnabled bool, action string, edit func(*FloorState))

// VisitSuccessors implements Model.
func (m FloorModel) VisitSuccessors(s FloorState, visit func(string, FloorState)) {
	next := new(FloorState)
	visitIf := func(isEnabled bool, action string, edit func(*FloorState)) {
		if isEnabled {
			*next = s
			edit(next)
			m.normalizeState(next)
			visit(action, *next)
		}
	}
	visitIf(s.era < m.MaxEra, "start era", func(s *FloorState) {
		if s.era++; m.Variant != RoundSpansEras {
			s.clearAnswers()
		}
	})
	visitIf(m.Variant == EraDecreases && s.era > 1, "restore controller", func(s *FloorState) { s.era-- })
	visitIf(m.hasLegacyReference(&s), "end legacy reference", func(s *FloorState) { s.hasLegacyEnded = true })
	m.visitWrites(&s, visitIf)
	m.visitRestore(&s, visitIf)
	for index := range s.nodes {
		m.visitMerges(&s, index, visitIf)
		m.visitCatchUp(&s, index, visitIf)
	}
}

// normalizeState drops what is obsolete, and sorts the nodes.
func (m FloorModel) normalizeState(s *FloorState) {
	for _, n := range []*floorIndex{&s.nodes[0], &s.nodes[1], &s.nodes[2], &s.voter, &s.imported} {
		if m.isDropped(s, n, n.record) && !m.ConfirmsDrops {
			n.record = 0
		}
		// Under the final rules nobody reads an index that is behind, and its catch-up can merge the same record again.
		if m.Variant == FinalRules && n.syncedEra != 0 && !m.isCurrent(s, *n) {
			*n = floorIndex{}
		}
		if m.isBelowFloor(s, n.reservedRank) || n.reservedRank <= n.record.getRank() {
			n.reservedRank = 0
		}
	}
	slices.SortFunc(s.nodes[:], func(a, b floorIndex) int {
		return cmp.Or(cmp.Compare(a.syncedEra, b.syncedEra), cmp.Compare(a.record, b.record),
			cmp.Compare(a.reservedRank, b.reservedRank), cmp.Compare(a.answer, b.answer))
	})
}

func (s *FloorState) clearAnswers() {
	s.nodes[0].answer, s.nodes[1].answer, s.nodes[2].answer, s.voter.answer = notPolled, notPolled, notPolled, notPolled
}

// chooseRank returns the rank of a write whose lookup has returned highest and reservedRank. kind is 1 for a tombstone.
func (m FloorModel) chooseRank(s *FloorState, highest floorRecord, reservedRank, kind uint8) uint8 {
	base := s.era * ranksPerEra
	rank := max(m.getOrder(highest.getRank()), m.getOrder(reservedRank))
	if m.Variant == RanksRestart {
		return base + rank + (rank+kind)%2
	}
	if highest == 0 && reservedRank == 0 {
		return base + kind
	}
	if rank == highest.getRank() && rank%2 == kind && (rank >= base || m.Variant == LowRankIsAcknowledged) {
		return rank
	}
	rank = max(rank, base)
	if rank += (rank + kind) % 2; rank%ranksPerEra == 0 {
		rank += 2
	}
	return rank
}

// visitWrites joins a lookup, its reservation and the signature in one step. The record then reaches any node at any time.
func (m FloorModel) visitWrites(s *FloorState, visitIf floorStep) {
	canUpload := s.uploadCount < m.UploadCount
	visitIf(m.IsGrant && canUpload && s.deleteCount == 0, "send add", func(s *FloorState) { s.namedEra = s.era })
	m.visitLookups(s, func(first, second int, highest floorRecord) {
		a, b := s.nodes[first], s.nodes[second]
		reservedRank := max(a.reservedRank, b.reservedRank)
		signRecord := func(s *FloorState, rank, expiry uint8) {
			if s.signed |= 1 << (rank*2 + expiry); (rank%ranksPerEra != 0 || m.reservesBase(expiry)) && rank != highest.getRank() {
				s.nodes[first].reservedRank, s.nodes[second].reservedRank = rank, rank
			}
		}
		rank := m.chooseRank(s, highest, reservedRank, 0)
		if rank%ranksPerEra == 0 && (m.mayHaveLeasedOldRecord(s, a) || m.mayHaveLeasedOldRecord(s, b)) {
			rank += 2
		}
		// Any other add gets a 428, and continues only while the catalog has the grant.
		skipsCheck := rank%ranksPerEra == 0 && (m.isRecentEra(s, s.namedEra) || m.Variant == AddNamesNoEra)
		isAllowed := !m.IsGrant || s.namedEra != 0 && (skipsCheck || s.deleteCount == 0)
		for expiry := range uint8(2) {
			visitIf(canUpload && isAllowed && (expiry == 0 || m.HasTwoExpiries), "sign upload", func(s *FloorState) {
				tombstoneRank := s.signed.findHighest(floorRecord.isTombstone).getRank()
				s.hasOvertakenDeletion = m.IsGrant && tombstoneRank != 0 && rank > tombstoneRank
				s.hasOvertakenWrite = !m.IsGrant && rank < tombstoneRank
				s.uploadCount++
				signRecord(s, rank, max(expiry, highest.getExpiry()))
			})
		}
		visitIf(s.deleteCount < m.DeleteCount, "sign deletion", func(s *FloorState) {
			rank := m.chooseRank(s, highest, reservedRank, 1)
			s.hasOvertakenDeletion = rank < s.signed.findHighest(floorRecord.isLive).getRank()
			s.deleteCount++
			signRecord(s, rank, 0)
		})
		m.visitLeaseGrant(a, b, visitIf)
		isCertifiable := a.record != 0 && a.record == b.record && reservedRank == 0 &&
			(a.record.getRank() >= s.era*ranksPerEra || m.Variant == LowRankIsAcknowledged)
		certifyRecord := func(s *FloorState) { s.certified |= 1 << a.record }
		visitIf(isCertifiable && a.record.isLive(), "certify write", certifyRecord)
		visitIf(isCertifiable && a.record.isTombstone(), "certify deletion", certifyRecord)
		// An old record that is certified has reached every index, so its absence there is that of a dropped tombstone.
		isSavedAndOld := m.isOld(s, s.certified.findHighest(floorRecord.isLive))
		isAbsent := a.record.isTombstone() && b.record.isTombstone() || isSavedAndOld && !a.record.isLive() && !b.record.isLive()
		visitIf((m.Variant == Every404IsFinal || m.ConfirmsDrops) && isAbsent, "answer 404", func(s *FloorState) {
			s.hasAnswered404 = true
		})
	})
}

// visitRestore has the success of an import, and the handover to an index that has synced before that import.
func (m FloorModel) visitRestore(s *FloorState, visitIf floorStep) {
	if !m.StartsWithRestore || slices.ContainsFunc(s.nodes[:], func(n floorIndex) bool { return !m.isCurrent(s, n) }) {
		return
	}
	saved, holderCount := s.signed.findHighest(floorRecord.isLive), 0
	for _, n := range s.nodes {
		if n.record == saved {
			holderCount++
		}
	}
	visitIf(holderCount == 3 || holderCount == 2 && m.Variant == ImportNeedsOnlyAQuorum, "certify write", func(s *FloorState) { s.certified |= 1 << saved })
	for index := range s.nodes {
		for omitted := range s.nodes {
			visitIf(true, "accept successor", func(s *FloorState) {
				successor := floorIndex{syncedEra: s.era}
				m.mergeIndex(s, &successor, s.nodes[(omitted+1)%3])
				m.mergeIndex(s, &successor, s.nodes[(omitted+2)%3])
				// With one honest voter, the liar makes the record missing from f + 1.
				if holderCount == 3 && m.Variant != SuccessorSkipsOldRecords {
					successor.record = saved
				}
				s.nodes[index] = successor
			})
		}
	}
}

func (m FloorModel) isPeer(s *FloorState, peer floorIndex) bool {
	return m.isCurrent(s, peer) || m.Variant == BehindIndexIsPeer && peer.syncedEra != 0
}

// visitMerges has what changes one index outside a catch-up.
func (m FloorModel) visitMerges(s *FloorState, index int, visitIf floorStep) {
	n, peers := s.nodes[index], []floorIndex{s.nodes[(index+1)%3], s.nodes[(index+2)%3]}
	visitNodeIf := func(isEnabled bool, action string, edit func(*floorIndex)) {
		visitIf(isEnabled, action, func(s *FloorState) { edit(&s.nodes[index]) })
	}
	// Merges commute, so an index that is not current takes the liar's records only after a poll.
	isDeferred := !m.isCurrent(s, n) && (!n.isCatchingUp || peers[0].answer == notPolled && peers[1].answer == notPolled)
	for r := range s.signed.yieldRecords {
		visitNodeIf(r != n.record && !isDeferred, "merge record", func(n *floorIndex) { m.mergeRecord(s, n, r) })
	}
	visitIf(m.HasImport && s.imported.syncedEra == 0 && n.record.isLive(), "copy index", func(s *FloorState) {
		s.imported = floorIndex{record: n.record, syncedEra: n.syncedEra}
	})
	canImport := m.isCurrent(s, s.imported) || m.Variant == AnyIndexIsImported
	visitNodeIf(canImport, "import record", func(n *floorIndex) { n.record = m.selectHigher(n.record, s.imported.record) })
	if !m.isCurrent(s, n) {
		return
	}
	lackingCount := 0
	for _, peer := range peers {
		if !m.isPeer(s, peer) {
			continue
		}
		if m.lacksKey(s, peer) {
			lackingCount++
		}
		visitNodeIf(true, "complete round", func(n *floorIndex) {
			m.mergeIndex(s, n, peer)
			n.syncedEra = s.era
		})
		for r := range s.signed.yieldRecords {
			isHeld := r == peer.record && !m.lacksKey(s, peer) || m.Variant == ReplacementCountsAsHeld && r < peer.record
			visitNodeIf(n.record == 0 && m.isOld(s, r) && isHeld, "admit old record", func(n *floorIndex) { n.record = r })
		}
	}
	visitNodeIf(m.isOld(s, n.record) && !m.lacksKey(s, n) && lackingCount == 2, "remove refuted record", func(n *floorIndex) {
		// The answers carry the tombstones that are not yet dropped.
		if highest := max(peers[0].record, peers[1].record); highest > n.record {
			n.record = highest
		} else {
			n.record, n.hasHint = 0, m.KeepsHints
		}
	})
	blocksDrop := func(peer floorIndex) bool {
		return !m.isCurrent(s, peer) || peer.record.isLive() && peer.record < n.record
	}
	visitNodeIf(m.isDropped(s, &n, n.record) && !slices.ContainsFunc(peers, blocksDrop), "drop tombstone", func(n *floorIndex) { n.record = 0 })
}

// visitCatchUp has the round of an index that is not current. That merges any signed record, so it stands for any old disk too.
func (m FloorModel) visitCatchUp(s *FloorState, index int, visitIf floorStep) {
	n := s.nodes[index]
	if !slices.ContainsFunc(s.nodes[:], func(n floorIndex) bool { return n.isCatchingUp }) {
		visitIf(true, "hand over", func(s *FloorState) { s.voter, s.nodes[index] = n, floorIndex{isCatchingUp: true} })
		visitIf(!m.isCurrent(s, n), "start catching up", func(s *FloorState) { s.nodes[index].syncedEra, s.nodes[index].isCatchingUp = 0, true })
	}
	if !n.isCatchingUp {
		return
	}
	var answerCounts [3]int
	for offset := range 3 {
		getPeer := func(s *FloorState) *floorIndex {
			if offset == 0 {
				return &s.voter
			}
			return &s.nodes[(index+offset)%3]
		}
		peer := *getPeer(s)
		if m.Variant == PurgeCountsPerRecord && peer.answer == answeredHolding && peer.record < n.record {
			peer.answer = answeredLacking
		}
		answerCounts[peer.answer]++
		visitIf(peer.answer == notPolled && m.isPeer(s, peer), "poll peer", func(s *FloorState) {
			m.mergeIndex(s, &s.nodes[index], peer)
			if getPeer(s).answer = answeredHolding; m.lacksKey(s, peer) {
				getPeer(s).answer = answeredLacking
			}
		})
	}
	// The liar's answer is the third, and decides unless the honest ones agree.
	for liarLackingCount := range 2 {
		lackingCount := answerCounts[answeredLacking] + liarLackingCount
		isPurged := m.isOld(s, n.record) && (lackingCount >= 2 && m.Variant != NoPurge || lackingCount == 1 && m.Variant == OneLackingShardPurges)
		visitIf(answerCounts[notPolled] <= 1, "finish catching up", func(s *FloorState) {
			s.clearAnswers()
			s.voter, s.nodes[index].syncedEra, s.nodes[index].isCatchingUp = floorIndex{}, s.era, false
			if isPurged && (!m.ConfirmsDrops || !m.isObsolete(s, s.nodes[index].record)) {
				s.nodes[index].record, s.nodes[index].hasHint = 0, m.KeepsHints
			}
			if late := s.signed.findHighest(floorRecord.isLive); m.Variant == LateOldRecordMerges {
				s.nodes[index].record = m.selectHigher(s.nodes[index].record, late)
			}
		})
	}
}
