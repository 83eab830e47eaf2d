package gateway

import (
	"encoding/binary"
	"hash/fnv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/rpc"
)

const (
	// homeStripeCount consecutive stripes have the same home, so a large blob spreads over the gateways.
	homeStripeCount = 64
	// homeRetryInterval separates the fills that test a home after a failure. It doubles up to maxHomeRetryInterval
	// for a home that keeps falling behind, since a slow one passes each test and then fails under its share.
	homeRetryInterval    = time.Second
	maxHomeRetryInterval = 16 * time.Second
	// changeBucketCount keeps the share of blobs that bypass their home below 1% at 25 writes/s.
	changeBucketCount = 1 << 16
)

// home is a gateway that fetches a share of all stripes from the nodes on behalf of the others.
type home struct {
	target rpc.Target
	seed   uint64
	// partCount counts the reply parts received from it.
	partCount atomic.Uint64

	mutex sync.Mutex
	// retryTime is when the next fill may test the home. It is zero unless the last fill failed.
	retryTime     time.Time
	retryInterval time.Duration
	failureTime   time.Time
}

// recordFailure suspends fills. isUnresponsive means that the nodes cannot have caused the failure.
func (h *home) recordFailure(now time.Time, isUnresponsive bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch elapsed := now.Sub(h.failureTime); {
	case elapsed < homeRetryInterval:
		// It was sent before the previous failure.
	case isUnresponsive && elapsed < 2*maxHomeRetryInterval:
		h.retryInterval, h.failureTime = min(2*h.retryInterval, maxHomeRetryInterval), now
	default:
		h.retryInterval, h.failureTime = homeRetryInterval, now
	}
	h.retryTime = now.Add(h.retryInterval)
}

// recordSuccess resumes fills, unless this one was sent before the last failure.
func (h *home) recordSuccess(sendTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if sendTime.After(h.failureTime) {
		h.retryTime = time.Time{}
	}
}

// claimFill reports whether a fill may be sent.
func (h *home) claimFill(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Before(h.retryTime) {
		return false
	}
	if !h.retryTime.IsZero() {
		h.retryTime = now.Add(h.retryInterval)
	}
	return true
}

// homeTable assigns stripes to gateways by rendezvous hashing, so a gateway that joins or leaves
// moves only its own share. Gateways that disagree on the members fetch some stripes twice.
// The caller serializes all calls.
type homeTable struct {
	selfID  string
	getView func() *membership.View

	view  *membership.View
	homes map[rpc.Target]*home
	// bypassDeadlines holds, by a hash of the blob ID, the Unix time in seconds until which
	// a home may still hold a record that this gateway has replaced.
	bypassDeadlines [changeBucketCount]int64
}

func getChangeBucket(id blob.ID) int { return int(binary.BigEndian.Uint32(id[8:]) % changeBucketCount) }

// recordChange makes this gateway's reads of id see its own write.
func (t *homeTable) recordChange(id blob.ID, now time.Time) {
	t.bypassDeadlines[getChangeBucket(id)] = now.Add(maxRecordAge).Unix() + 1
}

// selectHome returns the gateway to ask for a stripe, or nil if this gateway must ask the nodes.
func (t *homeTable) selectHome(id blob.ID, stripe int, now time.Time) *home {
	if now.Unix() < t.bypassDeadlines[getChangeBucket(id)] {
		return nil
	}
	t.updateHomes()
	key := mixBits(binary.BigEndian.Uint64(id[16:]) + uint64(stripe/homeStripeCount))
	var best *home
	var bestScore uint64
	for _, candidate := range t.homes {
		if score := mixBits(key ^ candidate.seed); score >= bestScore {
			best, bestScore = candidate, score
		}
	}
	if best == nil || best.target.ID == t.selfID || !best.claimFill(now) {
		return nil
	}
	return best
}

func (t *homeTable) updateHomes() {
	view := t.getView()
	if view == t.view {
		return
	}
	homes := make(map[rpc.Target]*home, len(view.Advice.FillAddresses))
	for id, address := range view.Advice.FillAddresses {
		target := rpc.Target{Role: identity.RoleGateway, ID: id, Address: address}
		if homes[target] = t.homes[target]; homes[target] == nil {
			hash := fnv.New64a()
			hash.Write([]byte(id))
			homes[target] = &home{target: target, seed: mixBits(hash.Sum64())}
		}
	}
	t.view, t.homes = view, homes
}

// mixBits is the finalizer of SplitMix64. Unlike hash/maphash, it gives every process the same result.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
