package models

import "slices"

// The variants of FailedUploadModel.
const (
	UnreservedUpload        Variant = "a first upload reserves nothing"
	IgnoredPublicRecord     Variant = "only a reservation is evidence"
	SmallUnreferencedQuorum Variant = "f + 1 unreferenced shards allow the tombstone"
	UnreservedTombstone     Variant = "the tombstone is not reserved"
	PairlessShardCounts     Variant = "a shard without a pair counts as a holder"
)

// FailedUploadModel is a public upload that may fail, and a private upload of the same content that first cancels it.
type FailedUploadModel struct {
	Variant Variant
	// HasLiar makes the fourth shard lie. Otherwise one shard may lose its disk.
	HasLiar bool
}

// uploadFlags is the state of one node in FailedUploadModel.
type uploadFlags uint16

const (
	flagReservation uploadFlags = 1 << iota
	flagRecord
	flagMarked
	flagPair
	flagTombstoneReservation
	// The replies that the public upload has.
	flagReservationReply
	flagAcknowledgement
	// The node's latest vote in the lookup of the private upload.
	flagVoteWithoutEvidence
	flagVoteReferenced
	flagVoteHolder
	flagVoteDeletable

	indexFlags = flagReservation | flagRecord | flagTombstoneReservation
	replyFlags = flagReservationReply | flagAcknowledgement
	voteFlags  = flagVoteWithoutEvidence | flagVoteReferenced | flagVoteHolder | flagVoteDeletable
)

func (f uploadFlags) hasAll(flags uploadFlags) bool { return f&flags == flags }

func selectFlags(isSet bool, flags uploadFlags) uploadFlags {
	if isSet {
		return flags
	}
	return 0
}

// FailedUploadState is a state of FailedUploadModel. hasEnded means that no message of the public upload is in flight.
// wasCollected means that it had ended, with too few pairs for a read, when the private upload started.
type FailedUploadState struct {
	nodes                                                   [4]uploadFlags
	isSigned, isCertified, hasEnded, hasLostDisk            bool
	hasStarted, wasCollected, hasTombstone, hasPrivatePairs bool
}

// GetInitialState implements Model.
func (FailedUploadModel) GetInitialState() FailedUploadState { return FailedUploadState{} }

// FindViolation implements Model.
func (FailedUploadModel) FindViolation(s FailedUploadState) string {
	switch {
	case s.isCertified && s.hasTombstone:
		return LostWrite
	case s.wasCollected && s.hasPrivatePairs && s.isSigned:
		return Revival
	}
	return ""
}

// VisitSuccessors implements Model.
func (m FailedUploadModel) VisitSuccessors(s FailedUploadState, visit func(string, FailedUploadState)) {
	honestCount := len(s.nodes)
	if m.HasLiar {
		honestCount--
	}
	countShards := func(flags uploadFlags) int {
		shardCount := len(s.nodes) - honestCount
		for _, node := range s.nodes[:honestCount] {
			if node.hasAll(flags) {
				shardCount++
			}
		}
		return shardCount
	}
	visitIf := func(isEnabled bool, action string, edit func(*FailedUploadState)) {
		if next := s; isEnabled && !s.hasPrivatePairs {
			edit(&next)
			for index := range next.nodes {
				next.nodes[index] &^= selectFlags(next.isSigned, flagReservationReply) |
					selectFlags(next.hasEnded || next.isCertified, replyFlags) | selectFlags(next.hasTombstone, voteFlags)
			}
			slices.Sort(next.nodes[:honestCount])
			visit(action, next)
		}
	}
	pairCount, isVoting, tombstoneQuorum := countShards(flagPair), s.hasStarted && !s.hasTombstone, 3
	if m.Variant == SmallUnreferencedQuorum {
		tombstoneQuorum = 2
	}
	visitIf(!s.hasEnded && pairCount >= 3 && (m.Variant == UnreservedUpload || countShards(flagReservationReply) >= 3), "sign",
		func(s *FailedUploadState) { s.isSigned = true })
	visitIf(countShards(flagAcknowledgement) >= 3, "certify write", func(s *FailedUploadState) { s.isCertified = true })
	visitIf(true, "end write", func(s *FailedUploadState) { s.hasEnded = true })
	visitIf(!s.hasStarted, "start private upload", func(s *FailedUploadState) { s.hasStarted, s.wasCollected = true, s.hasEnded && pairCount < 2 })
	visitIf(isVoting && countShards(flagVoteDeletable) >= tombstoneQuorum, "sign tombstone", func(s *FailedUploadState) { s.hasTombstone = true })
	visitIf(isVoting && (countShards(flagVoteWithoutEvidence) >= 3 || countShards(flagVoteHolder) >= 2 || countShards(flagVoteReferenced) >= 3),
		"store private pairs", func(s *FailedUploadState) { s.hasPrivatePairs = true })

	for index, node := range s.nodes[:honestCount] {
		changeNodeIf := func(isEnabled bool, action string, cleared, set uploadFlags) {
			visitIf(isEnabled, action, func(s *FailedUploadState) { s.nodes[index] = node&^cleared | set })
		}
		hasRecord, hasPair := node.hasAll(flagRecord), node.hasAll(flagPair)
		changeNodeIf(!s.hasEnded && !hasRecord && m.Variant != UnreservedUpload, "reserve", 0, flagReservation|flagReservationReply)
		changeNodeIf(!s.hasEnded || hasRecord && pairCount >= 2, "store or repair pair", flagMarked, flagPair)
		changeNodeIf(!hasRecord, "collect pair", flagPair, 0)
		changeNodeIf(s.isSigned && !hasRecord, "merge record", flagReservation, flagRecord|selectFlags(!hasPair, flagMarked))
		changeNodeIf(!s.hasEnded && hasRecord && hasPair && !node.hasAll(flagTombstoneReservation), "acknowledge", 0, flagAcknowledgement)
		changeNodeIf(isVoting, "reserve tombstone", 0, flagTombstoneReservation)
		changeNodeIf(isVoting, "vote", voteFlags, m.getVote(node))
		// The node votes again only after it has merged the indexes of the other three. It gets no mark from them.
		var mergedIndexes uploadFlags
		for otherIndex, other := range s.nodes {
			mergedIndexes |= selectFlags(otherIndex != index, other&indexFlags)
		}
		visitIf(!m.HasLiar && !s.hasLostDisk, "lose disk", func(s *FailedUploadState) {
			s.hasLostDisk, s.nodes[index] = true, node&(replyFlags|voteFlags)|mergedIndexes
		})
	}
}

func (m FailedUploadModel) getVote(node uploadFlags) uploadFlags {
	isReferenced := node.hasAll(flagRecord) && !node.hasAll(flagMarked)
	hasEvidence := node.hasAll(flagReservation) || node.hasAll(flagRecord) && m.Variant != IgnoredPublicRecord
	return selectFlags(!hasEvidence, flagVoteWithoutEvidence) | selectFlags(isReferenced, flagVoteReferenced) |
		selectFlags(isReferenced && (node.hasAll(flagPair) || m.Variant == PairlessShardCounts), flagVoteHolder) |
		selectFlags(!isReferenced && (node.hasAll(flagTombstoneReservation) || m.Variant == UnreservedTombstone), flagVoteDeletable)
}
