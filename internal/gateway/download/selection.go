package download

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// Costs are seconds of expected completion time.
const (
	// maxJitter keeps gateways with equal estimates from choosing the same nodes.
	maxJitter = 0.0001
	// alternatePenalty applies to the owner of an incomplete slot, and to a holder while another is more likely to have the pair.
	alternatePenalty  = 0.05
	downPenalty       = 100.0
	quarantinePenalty = 1000.0

	// maxSetSize is the most stripes that share one choice of shards.
	maxSetSize = 16
)

// missingSlivers is the need of some stripes for more slivers from the same shards.
type missingSlivers struct {
	stripes   uint64             // mask of offsets in the fetch's range
	byteCount int                // of one shard's slivers of these stripes
	count     int                // of shards to add
	taken     committee.ShardSet // shards that are received or expected
}

// assignment is the slivers to request from one node.
type assignment struct {
	peer      *peer
	masks     []wire.StripeMask
	byteCount int
	duration  time.Duration // predicted, until the last sliver
}

// selector chooses holders by expected completion time. It charges each choice to the node before making the next.
type selector struct {
	holders   []holder
	penalties []float64  // by index in holders
	estimates []estimate // by peer index
}

// newSelector takes a snapshot of the nodes' state. It ignores the holders in excluded.
func (d *Downloader) newSelector(p *placement, now time.Time, class rpc.Class, excluded map[holderKey]bool) *selector {
	typical := d.stats.Load()
	s := &selector{
		holders: p.holders, penalties: make([]float64, len(p.holders)), estimates: make([]estimate, len(p.peers)),
	}
	random := rand.NewPCG(d.config.Seed, d.selectorCount.Add(1))
	for i, candidate := range p.peers {
		s.estimates[i] = candidate.node.getEstimate(now, class, typical)
		s.estimates[i].delay += float64(random.Uint64()) / math.MaxUint64 * maxJitter
	}
	var offered committee.ShardSet
	for i, candidate := range p.holders {
		role := candidate.getRole(candidate.shard)
		penalty := s.estimates[candidate.index].missPenalties[role]
		switch {
		case len(excluded) > 0 && excluded[candidate.getKey()]:
			penalty = math.Inf(1)
		case candidate.isQuarantined:
			penalty += quarantinePenalty
		case candidate.isDown:
			penalty += downPenalty
		case offered.Has(candidate.shard) || role == roleIncompleteOwner:
			penalty += alternatePenalty
		default:
			offered = offered.With(candidate.shard)
		}
		s.penalties[i] = penalty
	}
	return s
}

// assignSlivers meets the needs as far as holders remain. The nodes that are expected to answer first come first.
func (s *selector) assignSlivers(needs []missingSlivers, requestCost float64) []assignment {
	assignments := make([]assignment, 0, len(s.estimates))
	positions := make([]int, len(s.estimates)) // by peer index: 1 + the position in assignments, or 0
	costs := make([]float64, len(s.holders))
	for _, need := range needs {
		getCost := func(i int) float64 {
			candidate := s.holders[i]
			if need.taken.Has(candidate.shard) {
				return math.Inf(1)
			}
			e := &s.estimates[candidate.index]
			cost := s.penalties[i] + e.delay + float64(need.byteCount)*e.secondsPerByte
			if positions[candidate.index] == 0 {
				cost += requestCost
			}
			return cost
		}
		for i := range costs {
			costs[i] = getCost(i)
		}
		for range need.count {
			best := findMinimum(costs)
			if best < 0 {
				break
			}
			chosen := s.holders[best]
			if positions[chosen.index] == 0 {
				assignments = append(assignments, assignment{peer: chosen.peer})
				positions[chosen.index] = len(assignments)
			}
			e := &s.estimates[chosen.index]
			e.delay += float64(need.byteCount) * e.secondsPerByte
			assignments[positions[chosen.index]-1].addSlivers(chosen.shard, need, e.delay)
			need.taken = need.taken.With(chosen.shard)
			for _, i := range chosen.related {
				costs[i] = getCost(i)
			}
		}
	}
	return assignments
}

// findMinimum returns the index of the lowest finite cost, or -1.
func findMinimum(costs []float64) int {
	best, bestCost := -1, math.Inf(1)
	for i, cost := range costs {
		if cost < bestCost {
			best, bestCost = i, cost
		}
	}
	return best
}

func (a *assignment) addSlivers(shard int, need missingSlivers, finishSeconds float64) {
	a.byteCount += need.byteCount
	a.duration = toDuration(finishSeconds)
	for i := range a.masks {
		if a.masks[i].Shard == shard {
			a.masks[i].Stripes |= need.stripes
			return
		}
	}
	a.masks = append(a.masks, wire.StripeMask{Shard: shard, Stripes: need.stripes})
}

// rankHolders returns the holders by ascending time to their first byte.
func (s *selector) rankHolders() []holder {
	order := make([]int, len(s.holders))
	for i := range order {
		order[i] = i
	}
	getCost := func(i int) float64 { return s.penalties[i] + s.estimates[s.holders[i].index].delay }
	slices.SortFunc(order, func(i, j int) int { return cmp.Compare(getCost(i), getCost(j)) })
	ranked := make([]holder, len(order))
	for rank, i := range order {
		ranked[rank] = s.holders[i]
	}
	return ranked
}

// getSliverTime returns the time that the typical node takes for the sliver of a full stripe.
func (f *fetch) getSliverTime() time.Duration {
	return toDuration(f.downloader.stats.Load().secondsPerByte * float64(f.fullSliverSize))
}

func (f *fetch) getRequestCost() float64 { return f.downloader.stats.Load().requestCost }

// findMissingSlivers returns what the stripes lack. Stripes with equal needs are merged while their slivers take
// little longer than a request costs. Until the size is known, it covers the stripes that a blob probably has.
func (f *fetch) findMissingSlivers() (needs []missingSlivers) {
	setSize := min(max(int(2*f.getRequestCost()/(f.getSliverTime().Seconds()+1e-9)), 1), maxSetSize)
	stripes := f.incomplete &^ f.refetching
	assumedCount := max(setSize, f.assumedStripeCount)
	mayBeDeferred := float64(f.StripeCount) > f.stripeLimit
	if mayBeDeferred {
		assumedCount, setSize = firstStripeCount, max(setSize, firstStripeCount)
	}
	if !f.hasLayout {
		stripes &= getLowBits(assumedCount)
	}
	for offset := range iterateBits(stripes) {
		taken := f.stripes[offset].received.Union(f.stripes[offset].expected)
		count := f.layout.GetDecodeThreshold() - taken.Count()
		if count <= 0 {
			continue
		}
		last := len(needs) - 1
		if last < 0 || needs[last].taken != taken || bits.OnesCount64(needs[last].stripes) == setSize {
			needs = append(needs, missingSlivers{count: count, taken: taken})
		}
		need := &needs[len(needs)-1]
		need.stripes |= 1 << offset
		need.byteCount += f.estimateSliverSize(offset)
	}
	if !f.hasLayout && !f.isStarted && !mayBeDeferred {
		// The chosen nodes would be idle while the size makes its round trip. The same requests therefore also name as
		// many further stripes as they can send in that time, which costs nothing if the blob has none.
		repeatCount := f.downloader.stats.Load().latencySeconds / (float64(setSize)*f.getSliverTime().Seconds() + 1e-9)
		for i := range needs {
			for range int(min(repeatCount, wire.MaxReadStripes)) {
				needs[i].stripes |= needs[i].stripes << assumedCount & f.incomplete
			}
		}
	}
	return needs
}

// estimateSliverSize returns a positive size, so that every sliver request counts as a transfer.
func (f *fetch) estimateSliverSize(offset int) int {
	switch {
	case f.hasLayout:
		return max(1, f.layout.GetPrimarySize(f.FirstStripe+offset))
	case offset < f.assumedStripeCount:
		return f.fullSliverSize
	}
	return 1
}
