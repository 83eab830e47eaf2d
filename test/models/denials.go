package models

// The variants of DenialModel.
const (
	AnyPairClearsMark    Variant = "any pair clears the mark"
	NewOwnerStartsMarked Variant = "new owner starts marked"
	OneHolderClearsMark  Variant = "one holder clears the mark"
	// These two would need no handover of marks, and no verification of missed writes.
	NewOwnerStartsUnmarked Variant = "new owner starts unmarked"
	OnlyPairlessIsMarked   Variant = "only a record without a pair is marked"
)

// DenialModel is a public write that may fail, and a private upload of the same content that deletes nothing.
type DenialModel struct {
	Variant Variant
	// HasLiar makes the fourth shard lie. Otherwise one shard may lose its disk.
	HasLiar bool
	// ChecksRevival adds that property to LostWrite.
	ChecksRevival bool
}

type denialNode struct {
	hasRecord, isMarked, hasPair, hasPrivateUpload, hasAcknowledged bool
}

func (n denialNode) isHolder() bool { return n.hasRecord && !n.isMarked }

// DenialState is a state of DenialModel. hasEnded means that no commit of the public write is in flight.
type DenialState struct {
	nodes                                                        [4]denialNode
	isSigned, isCertified, hasEnded, hasAnswered404, hasLostDisk bool
}

// GetInitialState implements Model.
func (DenialModel) GetInitialState() DenialState { return DenialState{} }

// countShards counts the liar, and the honest nodes that satisfy matches.
func (m DenialModel) countShards(s DenialState, matches func(denialNode) bool) (shardCount int) {
	for index, n := range s.nodes {
		if m.HasLiar && index == 3 || matches(n) {
			shardCount++
		}
	}
	return shardCount
}

func (m DenialModel) canAnswer404(s DenialState) bool {
	return m.countShards(s, func(n denialNode) bool { return !n.isHolder() }) >= 3
}

// FindViolation implements Model.
func (m DenialModel) FindViolation(s DenialState) string {
	switch {
	case s.isCertified && m.canAnswer404(s):
		return LostWrite
	case m.ChecksRevival && s.hasAnswered404 && s.isSigned && m.countShards(s, denialNode.isHolder) >= 2:
		return Revival
	}
	return ""
}

// VisitSuccessors implements Model.
func (m DenialModel) VisitSuccessors(s DenialState, visit func(string, DenialState)) {
	visitIf := func(isEnabled bool, action string, edit func(*DenialState)) {
		if next := s; isEnabled {
			edit(&next)
			visit(action, next)
		}
	}
	pairCount, holderCount := m.countShards(s, func(n denialNode) bool { return n.hasPair }), m.countShards(s, denialNode.isHolder)
	acknowledgementCount := m.countShards(s, func(n denialNode) bool { return n.hasAcknowledged })
	visitIf(!s.hasEnded && pairCount >= 3, "sign", func(s *DenialState) { s.isSigned = true })
	visitIf(!s.hasEnded && acknowledgementCount >= 3, "certify write", func(s *DenialState) { s.isCertified = true })
	visitIf(true, "end write", func(s *DenialState) { s.hasEnded = true })
	// With these variants, uncollected pairs revive the write too, which is not bug 215.
	isAbandoned := m.Variant != AnyPairClearsMark && m.Variant != OnlyPairlessIsMarked || pairCount+holderCount == 0
	visitIf(s.hasEnded && isAbandoned && m.canAnswer404(s), "answer 404", func(s *DenialState) { s.hasAnswered404 = true })
	for index, n := range s.nodes {
		visitNodeIf := func(isEnabled bool, action string, edit func(*denialNode)) {
			visitIf(isEnabled && (!m.HasLiar || index != 3), action, func(s *DenialState) {
				edited := &s.nodes[index]
				edit(edited)
				edited.isMarked = edited.isMarked && (m.Variant != AnyPairClearsMark || !edited.hasPair)
			})
		}
		visitNodeIf(!s.hasEnded || n.hasRecord && pairCount >= 2, "store or repair pair", func(n *denialNode) { n.hasPair = true })
		visitNodeIf(!n.hasRecord && !n.hasPrivateUpload, "collect pair", func(n *denialNode) { n.hasPair = false })
		visitNodeIf(true, "store private pair", func(n *denialNode) { n.hasPair, n.hasPrivateUpload = true, true })
		visitNodeIf(s.isSigned && !n.hasRecord, "merge record", func(n *denialNode) {
			n.hasRecord, n.isMarked = true, m.Variant != OnlyPairlessIsMarked || !n.hasPair
		})
		visitNodeIf(s.isSigned && !s.hasEnded && n.hasPair, "acknowledge", func(n *denialNode) {
			n.hasRecord, n.isMarked, n.hasAcknowledged = true, false, true
		})
		visitNodeIf(holderCount >= 2 || holderCount == 1 && m.Variant == OneHolderClearsMark, "clear mark", func(n *denialNode) {
			n.isMarked = false
		})
		// The new owner abstains, like a silent node, until it has its source's marks. Its pair arrives later.
		visitNodeIf(true, "hand over", func(n *denialNode) {
			*n = denialNode{hasRecord: n.hasRecord, isMarked: n.isMarked && m.Variant != NewOwnerStartsUnmarked || n.hasRecord && m.Variant == NewOwnerStartsMarked}
		})
		visitIf(!m.HasLiar && !s.hasLostDisk, "lose disk", func(s *DenialState) {
			s.hasLostDisk, s.nodes[index] = true, denialNode{hasAcknowledged: n.hasAcknowledged}
		})
	}
}
