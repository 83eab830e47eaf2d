package models

import (
	"cmp"
	"fmt"
	"slices"
)

// The model has four shards. The liar is implicit: it joins every quorum, and shows any signed record or none.
// A quorum therefore needs two of the three honest nodes, and a read is served if one of them calls the blob live.
// A silent node or a failed gateway is one that takes no further step.

// record is rank * 4 + expiry, so that the higher value wins a merge. 0 is no record. An odd rank is a tombstone.
type record uint8

const (
	initialExpiry = 1
	maxExpiry     = 3
)

func newRecord(rank, expiry uint8) record { return record(rank*4 + expiry) }
func (r record) getRank() uint8           { return uint8(r) / 4 }
func (r record) getExpiry() uint8         { return uint8(r) % 4 }
func (r record) isTombstone() bool        { return r.getRank()%2 == 1 }
func (r record) isLive(clock uint8) bool  { return !r.isTombstone() && r.getExpiry() > clock }

// recordSet has bit r for each record r.
type recordSet uint32

func (s recordSet) yieldRecords(yield func(record) bool) {
	for r := record(1); s>>r != 0; r++ {
		if s>>r&1 != 0 && !yield(r) {
			return
		}
	}
}

// Role is the kind of one concurrent operation.
type Role uint8

const (
	// Writer extends or adds the reference, once. The writer at index i requests expiry 2 + i.
	Writer Role = iota
	// Publisher is a Writer that starts a generation and keeps the expiry, as a publication or a certificate request may.
	Publisher
	// Resolver starts at any time, and any number of times.
	Resolver
	// Deleter deletes the reference for a client, once.
	Deleter
)

// Variant changes the final rules. All but AnyCertificateSettles violate a property.
type Variant string

// The variants of IntentModel.
const (
	FinalRules               Variant = "final rules"
	DoubtInMemory            Variant = "doubt in memory"
	DoubtEndedByQuery        Variant = "doubt ended by a query"
	FirstSketch              Variant = "first sketch"
	ResolverCopiesRecord     Variant = "resolver copies an expired record"
	TombstoneEndsIntent      Variant = "uncertified tombstone ends the intent"
	NoSettlementDelay        Variant = "no settlement delay"
	AnyCertificateSettles    Variant = "any higher certificate settles"
	HigherRankSettlesAtOnce  Variant = "a higher rank settles at once"
	HandoverDropsIntents     Variant = "handover drops intents"
	LateIntentCounts         Variant = "late intent counts"
	SmallIntentQuorum        Variant = "intent on f + 1 shards"
	NoResolverReservation    Variant = "resolver reserves nothing"
	ResolverCopiesLiveRecord Variant = "resolver copies a live record"
	TombstoneAllowsIntent    Variant = "own tombstone allows the intent"
	PublisherHasNoIntent     Variant = "publication without an intent"
	SmallAbandonmentQuorum   Variant = "abandoned on f + 1 shards"
	DenialIgnoresIntent      Variant = "denial ignores the intent"
	NoWriteBack              Variant = "404 without a write-back"
)

// IntentModel is one reference of a blob, with concurrent operations on it.
type IntentModel struct {
	Variant Variant
	// Roles has at most maxOperationCount elements, of which at most the first two are a Writer or Publisher.
	Roles   []Role
	MaxRank uint8
	// IsAddition starts the reference without a record. Its precondition is another reference, which expires or is deleted.
	IsAddition bool
	// HasMissedUpload starts one honest node without any record.
	HasMissedUpload bool
	// HasCollection lets a node without a live record collect its pair, even under an open intent.
	HasCollection bool
}

const maxOperationCount = 4

type phase uint8

const (
	idle phase = iota
	reserving
	announcing
	committing
	finished
)

// The states of the other reference on one node.
const (
	otherMissing uint8 = iota
	otherStored
	otherDeleted
)

type node struct {
	record       record
	reservedRank uint8
	other        uint8
	// intentBits and voteBits have a bit per operation. voteBits applies to its current phase.
	intentBits, voteBits uint8
	// isMarked means that the node got its live records while it lacked its pair, and so denies them.
	lacksPair, isMarked bool
	// cannotMark means that it got them as a new owner, from a source without a mark.
	cannotMark bool
}

type operation struct {
	phase phase
	rank  uint8
	// record is the highest in the votes while reserving, the precondition while announcing, and then the one to commit.
	record record
	// isAbandoned means that the first honest vote of a Resolver's reservation was marked.
	isAbandoned bool
}

// IntentState is a state of IntentModel. Its nodes are sorted, since they are interchangeable.
type IntentState struct {
	signed, certified recordSet
	nodes             [3]node
	operations        [maxOperationCount]operation
	intents           [2]record
	clock             uint8
	// deletionRank is that of the tombstone that the Deleter has signed, or 0.
	deletionRank   uint8
	hasAnswered404 bool
}

func (s IntentState) String() string {
	return fmt.Sprintf("clock=%d nodes=%v operations=%v intents=%v", s.clock, s.nodes, s.operations, s.intents)
}

// GetInitialState implements Model.
func (m IntentModel) GetInitialState() (s IntentState) {
	initial := node{other: otherStored}
	if !m.IsAddition {
		initial = node{record: newRecord(0, initialExpiry)}
		s.signed, s.certified = 1<<initial.record, 1<<initial.record
	}
	s.nodes = [3]node{initial, initial, initial}
	if m.HasMissedUpload {
		s.nodes[0] = node{lacksPair: m.HasCollection}
	}
	return s
}

func (s *IntentState) isReadable(n node) bool {
	return n.record.isLive(s.clock) || n.other == otherStored && s.clock < initialExpiry
}

// isSettled reports whether a gateway may have signed a settlement of intent. Every node has it at once, which is the worst case.
func (m IntentModel) isSettled(s *IntentState, intent record) bool {
	if m.Variant == FirstSketch {
		return false
	}
	for certified := range s.certified.yieldRecords {
		// After the settlement delay, a node has the certified record or is not fresh, which is the same as silent.
		hasDelayEnded := min(s.nodes[0].record, s.nodes[1].record, s.nodes[2].record) >= certified
		switch {
		case certified < intent:
		case certified.isTombstone():
			if hasDelayEnded || certified.getRank() == s.deletionRank || m.Variant == NoSettlementDelay {
				return true
			}
		case certified.getExpiry() >= intent.getExpiry(), m.Variant == HigherRankSettlesAtOnce,
			hasDelayEnded && (m.Variant == AnyCertificateSettles || m.Variant == ResolverCopiesRecord):
			return true
		}
	}
	return false
}

func (m IntentModel) isAbsent(s *IntentState, n node) bool {
	if n.isMarked && m.Variant == DenialIgnoresIntent {
		return true
	}
	for index, intent := range s.intents {
		isReplaced := n.record >= intent && (m.Variant == FirstSketch || m.Variant == TombstoneEndsIntent && n.record.isTombstone())
		if n.intentBits>>index&1 != 0 && intent.isLive(s.clock) && !isReplaced && !m.isSettled(s, intent) {
			return false
		}
	}
	return !s.isReadable(n) || n.isMarked
}

// includesRemovals reports whether n has every record of other that may have replaced a readable one.
func (s *IntentState) includesRemovals(n, other node) bool {
	isRemoval := other.record.getRank() > 0 && !other.record.isLive(s.clock)
	return (!isRemoval || n.record >= other.record) && (other.other != otherDeleted || n.other == otherDeleted)
}

// canAnswer404 reports whether two honest nodes call the blob absent. With needsWriteBack, they must also share their
// removals. The write-back itself is a merge, which any node can perform at any step.
func (m IntentModel) canAnswer404(s *IntentState, needsWriteBack bool) bool {
	for index, first := range s.nodes {
		second := s.nodes[(index+1)%3]
		if m.isAbsent(s, first) && m.isAbsent(s, second) &&
			(!needsWriteBack || s.includesRemovals(first, second) && s.includesRemovals(second, first)) {
			return true
		}
	}
	return false
}

// The properties that FindViolation checks.
const (
	Revival   = "the blob is readable after a 404"
	LostWrite = "a certified write is lost"
)

// FindViolation implements Model. A record that a client has deleted may still be served, as it may for 60 s in the product.
func (m IntentModel) FindViolation(s IntentState) string {
	for _, n := range s.nodes {
		if s.hasAnswered404 && n.record.isLive(s.clock) && !n.isMarked && n.record.getRank() >= s.deletionRank {
			return Revival
		}
	}
	for certified := range s.certified.yieldRecords {
		if !certified.isLive(s.clock) || certified.getRank() < s.deletionRank {
			continue
		}
		for signed := range s.signed.yieldRecords {
			if signed > certified && (signed.isTombstone() || signed.getExpiry() < certified.getExpiry()) {
				return LostWrite
			}
		}
		if m.canAnswer404(&s, false) || s.countPairs() < 2 {
			return LostWrite
		}
	}
	return ""
}

func (s *IntentState) countPairs() (count int) {
	for _, n := range s.nodes {
		if !n.lacksPair {
			count++
		}
	}
	return count
}

func (n node) getSortKey() (key uint64) {
	if n.lacksPair {
		key |= 1 << 40
	}
	if n.isMarked {
		key |= 1 << 41
	}
	if n.cannotMark {
		key |= 1 << 42
	}
	return key | uint64(n.record)<<32 | uint64(n.reservedRank)<<24 | uint64(n.other)<<16 | uint64(n.intentBits)<<8 | uint64(n.voteBits)
}

// VisitSuccessors implements Model.
func (m IntentModel) VisitSuccessors(s IntentState, visit func(string, IntentState)) {
	visitSorted := func(action string, next IntentState) {
		for index, n := range next.nodes { // A record bounds the ranks as its reservation does.
			next.nodes[index].reservedRank = max(n.reservedRank, n.record.getRank())
			isPairMissing := n.lacksPair && next.isReadable(n)
			next.nodes[index].isMarked, next.nodes[index].cannotMark = isPairMissing && !n.cannotMark, isPairMissing && n.cannotMark
		}
		slices.SortFunc(next.nodes[:], func(a, b node) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
		visit(action, next)
	}
	// The last expiry never passes. With one Writer, that is expiry 2.
	if next := s; s.clock == 0 || s.clock == 1 && m.Roles[1] == Writer {
		next.clock++
		visitSorted("expire", next)
	}
	if next := s; !s.hasAnswered404 && m.canAnswer404(&s, m.Variant != NoWriteBack) {
		next.hasAnswered404 = true
		visitSorted("answer 404", next)
	}
	for nodeIndex := range s.nodes {
		m.visitNodeActions(s, nodeIndex, visitSorted)
	}
	for index, role := range m.Roles {
		m.visitStarts(s, index, visitSorted)
		for nodeIndex, n := range s.nodes {
			if n.voteBits>>index&1 == 0 {
				m.visitVotes(s, index, nodeIndex, visitSorted)
			}
		}
		if next, current := s, s.operations[index].phase; role == Resolver && current != idle {
			next.startPhase(index, operation{})
			visitSorted("fail resolution", next)
		} else if current == announcing {
			next.startPhase(index, operation{phase: finished})
			next.intents[index] = 0
			for nodeIndex := range next.nodes {
				next.nodes[nodeIndex].intentBits &^= 1 << index
			}
			visitSorted("withdraw intent", next)
		}
	}
}

func (m IntentModel) visitNodeActions(s IntentState, nodeIndex int, visit func(string, IntentState)) {
	n := s.nodes[nodeIndex]
	visitNode := func(action string, edit func(*node)) {
		next := s
		edit(&next.nodes[nodeIndex])
		visit(action, next)
	}
	for signed := range s.signed.yieldRecords {
		if signed > n.record { // by a late commit, an index sync or the liar
			visitNode("merge record", func(n *node) { n.record = signed })
		}
	}
	if m.IsAddition {
		visitNode("merge other record", func(n *node) { n.other = max(n.other, otherStored) })
		visitNode("delete other reference", func(n *node) { n.other = otherDeleted })
	}
	if m.HasCollection && !n.lacksPair && !s.isReadable(n) {
		visitNode("collect pair", func(n *node) { n.lacksPair = true })
	}
	if (n.isMarked || n.cannotMark) && s.countPairs() > 0 { // The liar supplies the second sliver.
		visitNode("repair pair", func(n *node) { n.lacksPair = false })
	}
	// The new owner has merged the liar and the two other honest nodes. Votes of the previous epoch do not count.
	first, second := s.nodes[(nodeIndex+1)%3], s.nodes[(nodeIndex+2)%3]
	for _, sources := range [][2]node{{first, second}, {n, first}, {n, second}} {
		a, b := sources[0], sources[1]
		visitNode("hand over", func(n *node) {
			*n = node{
				record: max(a.record, b.record), reservedRank: max(a.reservedRank, b.reservedRank), other: max(a.other, b.other), lacksPair: n.lacksPair,
				cannotMark: !n.isMarked,
			}
			if m.Variant != HandoverDropsIntents {
				n.intentBits = a.intentBits | b.intentBits
			}
		})
	}
	// With any other variant, a restart loses nothing that the model has.
	if m.Variant == DoubtInMemory {
		visitNode("restart", func(n *node) { n.intentBits = 0 })
	}
	if m.Variant == DoubtEndedByQuery && !s.isReadable(n) && !s.isReadable(first) && !s.isReadable(second) {
		visitNode("end doubt", func(n *node) { n.intentBits = 0 })
	}
}

func (s *IntentState) startPhase(index int, next operation) {
	s.operations[index] = next
	for nodeIndex := range s.nodes {
		s.nodes[nodeIndex].voteBits &^= 1 << index
	}
	if next.phase == committing {
		s.signed |= 1 << next.record
	}
}

func (m IntentModel) startIntent(s *IntentState, index int, rank uint8, precondition record) {
	expiry := precondition.getExpiry()
	if m.Roles[index] == Writer {
		expiry = max(expiry, uint8(2+index))
	}
	s.intents[index] = newRecord(rank, expiry)
	s.startPhase(index, operation{phase: announcing, record: precondition})
}

// visitStarts lets an idle operation choose any rank. A Writer that starts after a 404 would be a later write.
func (m IntentModel) visitStarts(s IntentState, index int, visit func(string, IntentState)) {
	role := m.Roles[index]
	if s.operations[index].phase != idle || role <= Publisher && s.hasAnswered404 {
		return
	}
	for rank := uint8(1); rank <= m.MaxRank; rank++ {
		if next := s; (rank%2 == 1) == (role >= Resolver) || role == Resolver && m.hasCopyingResolver() {
			next.startPhase(index, operation{phase: reserving, rank: rank})
			visit("choose rank", next)
		}
	}
	if next := s; role == Writer && m.IsAddition {
		m.startIntent(&next, index, 0, 0)
		visit("sign intent", next)
	}
	for signed := range s.signed.yieldRecords {
		if next := s; role == Writer && signed.isLive(s.clock) {
			m.startIntent(&next, index, signed.getRank(), signed)
			visit("sign intent", next)
		} else if role == Resolver {
			next.startPhase(index, operation{phase: committing, record: signed})
			visit("repeat commit", next)
		}
	}
}

func (m IntentModel) visitVotes(s IntentState, index, nodeIndex int, visit func(string, IntentState)) {
	current, n := &s.operations[index], &s.nodes[nodeIndex]
	hasQuorum := (s.nodes[0].voteBits|s.nodes[1].voteBits|s.nodes[2].voteBits)>>index&1 != 0
	n.voteBits |= 1 << index
	switch current.phase {
	case reserving:
		if n.reservedRank > current.rank {
			return
		}
		if m.Variant != NoResolverReservation || m.Roles[index] != Resolver {
			n.reservedRank = current.rank
		}
		current.record = max(current.record, n.record)
		isDenied := n.isMarked && m.Roles[index] == Resolver
		if !hasQuorum {
			current.isAbandoned = isDenied
			visit("reserve", s)
			return
		}
		if isDenied && (current.isAbandoned || m.Variant == SmallAbandonmentQuorum) {
			m.visitDecision(s, index, 0, visit)
		}
		m.visitDecision(s, index, current.record, visit)
		for shown := range s.signed.yieldRecords {
			if shown > current.record && shown.getRank() <= current.rank {
				m.visitDecision(s, index, shown, visit)
			}
		}
	case announcing:
		// A node that has missed the precondition stores the intent too.
		hasOwnPrecondition := !m.IsAddition || m.Roles[index] == Publisher
		isInTime := s.isReadable(*n) || n.other == otherMissing && s.clock < initialExpiry
		if hasOwnPrecondition {
			isInTime = n.record.isLive(s.clock) ||
				current.record.isLive(s.clock) && (n.record < current.record || m.Variant == TombstoneAllowsIntent)
		}
		if !isInTime && m.Variant != LateIntentCounts {
			return
		}
		n.intentBits |= 1 << index
		if hasQuorum || m.Variant == SmallIntentQuorum {
			s.startPhase(index, operation{phase: committing, record: s.intents[index]})
			visit("store intent and sign", s)
			return
		}
		visit("store intent", s)
	case committing:
		if n.reservedRank > current.record.getRank() || n.lacksPair && !current.record.isTombstone() {
			return
		}
		if n.record = max(n.record, current.record); !hasQuorum {
			visit("acknowledge", s)
			return
		}
		s.certified |= 1 << current.record
		action, next := "certify write", operation{phase: finished}
		if m.Roles[index] == Resolver {
			action, next = "certify resolution", operation{}
		}
		s.startPhase(index, next)
		visit(action, s)
	}
}

func (m IntentModel) hasCopyingResolver() bool {
	return m.Variant == FirstSketch || m.Variant == ResolverCopiesRecord || m.Variant == ResolverCopiesLiveRecord
}

// visitDecision continues an operation whose reservation has a quorum, in which highest is the highest record.
func (m IntentModel) visitDecision(s IntentState, index int, highest record, visit func(string, IntentState)) {
	role, rank := m.Roles[index], s.operations[index].rank
	keepsRecord := highest.isLive(s.clock) ||
		(m.Variant == FirstSketch || m.Variant == ResolverCopiesRecord) && highest != 0 && !highest.isTombstone()
	switch {
	case role == Publisher && highest.isLive(s.clock) && m.Variant == PublisherHasNoIntent:
		s.startPhase(index, operation{phase: committing, record: newRecord(rank, highest.getExpiry())})
	case role <= Publisher && highest.isLive(s.clock):
		m.startIntent(&s, index, rank, highest)
	case role == Writer && m.IsAddition:
		m.startIntent(&s, index, rank, 0)
	case role == Deleter:
		s.deletionRank = rank
		s.startPhase(index, operation{phase: committing, record: newRecord(rank, maxExpiry)})
	case role == Resolver && keepsRecord && rank%2 == 0:
		s.startPhase(index, operation{phase: committing, record: newRecord(rank, highest.getExpiry())})
	case role == Resolver && !keepsRecord && rank%2 == 1:
		s.startPhase(index, operation{phase: committing, record: newRecord(rank, maxExpiry)})
	default:
		return
	}
	visit("reserve and decide", s)
}
