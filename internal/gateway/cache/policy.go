package cache

import (
	"container/heap"
	"container/list"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// journal/design/cache.md has the measurements behind these values.
const (
	// A use loses half of its weight while halfLifeCapacities times the capacity is inserted. An entry that returns
	// after its eviction counts returnAgingFactor times, so a launch ages the cache quickly, and a scan hardly at all.
	halfLifeCapacities = 32
	returnAgingFactor  = 128
	// That lasts for agingBurstCapacities of aging, and then averages meanAgingFactor. Otherwise returns would age the cache
	// into evicting what returns next, and a crowd that fits would never settle.
	agingBurstCapacities = 2 * halfLifeCapacities
	meanAgingFactor      = 28
	// At a given byte rate, a blob above largeBlobSize is read only every few seconds. A crowd of them fits only if the
	// gateways' caches add up. journal/design/large-launches.md has the measurements.
	largeBlobSize = 2 << 20
	// Each use of a filled stripe of such a blob has largeFillWeight. A repeated fill is cheaper than its owner's repeated
	// fetch from the nodes.
	largeFillWeight = 1.0 / 8
	// After the burst, such blobs age the cache by at most one half-life per minLargeHalfLife. A crowd that exceeds the
	// caches never stops returning, and its uses would fade before the next one, so that any new stripe would evict it.
	minLargeHalfLife = 3 * time.Second
	// maxWeight limits an entry's uses to that many present ones, which bounds the misses of a new, popular entry.
	maxWeight = 8
	// backgroundWeight is that of a use 64 half-lives ago.
	backgroundWeight = 0x1p-64
	// largeBlobDivisor denies the streams of a blob above a quarter of the capacity the score of their ghosts. They
	// would displace the small blobs, whose misses cost more latency.
	largeBlobDivisor = 4
)

// Origin describes the fetch that supplied a stripe.
type Origin struct {
	// IsShared means that several reads have already asked for the stripe. It doubles the weight of the first use.
	IsShared bool
	// IsCopy means that one other process can supply the stripe again. It halves that weight, so the gateways' caches add up.
	IsCopy bool
	// FilledSize is the size of the blob if its owner has supplied the stripe, and otherwise 0.
	FilledSize int64
	// IsBackground means that no client has asked for the entry. It gets only spare capacity, and does not age the cache.
	IsBackground bool
	// StreamedSize is the size of the blob if the read is a stream, and otherwise 0.
	StreamedSize int64
}

// ghost remembers the score of an evicted entry.
type ghost struct {
	key   key
	size  int64
	score float64
}

// policy is LRFU: it evicts the entry with the lowest score, which is the base-2 logarithm of the summed weights of its
// uses. Later uses weigh exponentially more, so no score has to be aged, and a hit takes no lock here.
type policy struct {
	capacity   int64
	agingBytes atomic.Int64

	mutex           sync.Mutex
	entries         entryHeap
	ghostQueue      list.List // of ghost, oldest first
	ghosts          map[key]*list.Element
	size, ghostSize int64
	// agingExcess is the recent aging beyond meanAgingFactor, in bytes.
	agingExcess int64
	// largeAgingLimiter counts KiB, so that its burst fits an int.
	largeAgingLimiter *rate.Limiter
	pinFilter         PinFilter // may be nil
}

func newPolicy(capacity int64) *policy {
	halfLivesPerSecond, capacityKiB := 1/minLargeHalfLife.Seconds(), int(capacity>>10)
	return &policy{
		capacity: capacity, ghosts: map[key]*list.Element{},
		largeAgingLimiter: rate.NewLimiter(rate.Limit(halfLivesPerSecond*halfLifeCapacities*float64(capacityKiB)), agingBurstCapacities*capacityKiB),
	}
}

func (e *Entry) getScore() float64 { return math.Float64frombits(e.score.Load()) }

// setScore gives entry the uses that earlierScore stands for, and a present one of the given weight.
func (p *policy) setScore(entry *Entry, earlierScore, weight float64) {
	if entry.isLargeFill {
		weight *= largeFillWeight
	}
	useScore := float64(p.agingBytes.Load()) / (halfLifeCapacities * float64(max(p.capacity, 1)))
	entry.score.Store(math.Float64bits(useScore + math.Log2(min(math.Exp2(earlierScore-useScore)+weight, maxWeight))))
}

// insertEntry keeps entry instead of previous. Either may be nil.
func (p *policy) insertEntry(entry, previous *Entry, origin Origin) {
	if p.capacity == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous != nil && previous.isKept {
		p.evictEntry(previous)
	}
	// A blob larger than the cache evicts its own start before it can be streamed again.
	if entry == nil || entry.isKept || entry.getSize() > p.capacity ||
		origin.StreamedSize > p.capacity && !origin.IsShared && !p.isPinned(entry.key) {
		return
	}
	p.setInitialScore(entry, origin)
	entry.Retain().cache.heldBytes.Add(-entry.getSize())
	entry.isKept, entry.heapScore = true, p.getHeapScore(entry)
	heap.Push(&p.entries, entry)
	for p.size += entry.getSize(); p.size > p.capacity; {
		if lowest := p.entries[0]; lowest.getScore() > lowest.heapScore {
			lowest.heapScore = lowest.getScore()
			heap.Fix(&p.entries, 0)
		} else {
			p.evictEntry(lowest)
		}
	}
}

func (p *policy) setInitialScore(entry *Entry, origin Origin) {
	earlierScore, weight, agingBytes := math.Inf(-1), 1.0, entry.getSize()
	if removed, hasGhost := p.removeGhost(entry.key); hasGhost && origin.StreamedSize <= p.capacity/largeBlobDivisor {
		earlierScore, agingBytes = removed.score, returnAgingFactor*agingBytes
	}
	if origin.IsShared {
		weight *= 2
	}
	if origin.IsCopy {
		weight /= 2
	}
	if origin.IsBackground {
		weight, agingBytes = backgroundWeight, 0
	}
	p.agingExcess = max(p.agingExcess-meanAgingFactor*entry.getSize(), 0)
	agingBytes = min(agingBytes, agingBurstCapacities*p.capacity-p.agingExcess)
	if entry.Proof != nil && entry.Proof.BlobSize > largeBlobSize && !p.largeAgingLimiter.AllowN(time.Now(), int(agingBytes>>10)) {
		agingBytes = 0
	}
	p.agingExcess += agingBytes
	p.agingBytes.Add(agingBytes)
	p.setScore(entry, earlierScore, weight)
}

func (p *policy) evictEntry(entry *Entry) {
	size := entry.getSize()
	heap.Remove(&p.entries, entry.heapIndex)
	entry.isKept, p.size = false, p.size-size
	p.removeGhost(entry.key)
	p.ghosts[entry.key] = p.ghostQueue.PushBack(ghost{entry.key, size, entry.getScore()})
	for p.ghostSize += size; p.ghostSize > p.capacity; {
		p.removeGhost(p.ghostQueue.Front().Value.(ghost).key)
	}
	entry.cache.heldBytes.Add(size)
	entry.Release()
}

func (p *policy) removeGhost(k key) (removed ghost, hasGhost bool) {
	element, hasGhost := p.ghosts[k]
	if hasGhost {
		removed = p.ghostQueue.Remove(element).(ghost)
		p.ghostSize -= removed.size
		delete(p.ghosts, k)
	}
	return removed, hasGhost
}

// entryHeap implements heap.Interface, with the lowest heapScore first.
type entryHeap []*Entry

func (h entryHeap) Len() int           { return len(h) }
func (h entryHeap) Less(i, j int) bool { return h[i].heapScore < h[j].heapScore }

func (h entryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *entryHeap) Push(value any) {
	entry := value.(*Entry)
	entry.heapIndex, *h = len(*h), append(*h, entry)
}

func (h *entryHeap) Pop() any {
	last := len(*h) - 1
	entry := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return entry
}
