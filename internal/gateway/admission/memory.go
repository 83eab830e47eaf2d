package admission

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
)

const (
	// A client must leave free one part in clientReserveDivisor of what its responses hold, so the heaviest is refused first.
	clientReserveDivisor = 3
	// A client whose responses hold over one part in heavyClientDivisor of the limit gets no more once all responses hold
	// maxHeavyPercent of it. So a few such clients together leave room for the streams of others.
	heavyClientDivisor, maxHeavyPercent = 256, 70
	// clientBucketCount is the inverse of the probability that a client shares its count with a given other one.
	clientBucketCount = 1 << 15
)

var clientSeed = maphash.MakeSeed()

// Use is a purpose of memory. Its value is the thirty-seconds of the limit that may be in use for it to get more, so
// memory runs out for each purpose in this order, and a response that has begun is never cut off for lack of it.
type Use int64

// The purposes of memory.
const (
	// UseOptional is read-ahead, and results that are kept for a retry.
	UseOptional Use = 16
	// UseNewStream is a response that will hold memory at its client's pace.
	UseNewStream Use = 26
	useNewRead   Use = 30
	// UseNewResponse is any response with content, a cache hit included.
	UseNewResponse Use = 31
	useStarted     Use = 32
)

// Memory accounts for the content that the cache does not pay for: that of running fetches, and the stripes that only
// responses hold. A stripe counts once, however many share it.
type Memory struct {
	Limit     int64
	UsedBytes atomic.Int64
	// responseBytes has the charges of ChargeResponse, by a hash of the client's address, and totalResponseBytes their sum.
	totalResponseBytes atomic.Int64
	responseBytes      [clientBucketCount]atomic.Int64
}

// ChargeResponse takes size bytes for a response to client, unless use or the client's share has no room. If it returns
// true, the caller must call ReleaseResponse.
func (m *Memory) ChargeResponse(client netip.Addr, use Use, size int64) bool {
	clientBytes := m.getClientBytes(client)
	heldBytes := clientBytes.Load()
	if !m.HasRoom(use, heldBytes/clientReserveDivisor) ||
		heldBytes > m.Limit/heavyClientDivisor && m.totalResponseBytes.Load() > m.Limit/100*maxHeavyPercent {
		return false
	}
	m.totalResponseBytes.Add(size)
	clientBytes.Add(size)
	m.UsedBytes.Add(size)
	return true
}

// ReleaseResponse returns the bytes of ChargeResponse.
func (m *Memory) ReleaseResponse(client netip.Addr, size int64) {
	m.getClientBytes(client).Add(-size)
	m.totalResponseBytes.Add(-size)
	m.UsedBytes.Add(-size)
}

func (m *Memory) getClientBytes(client netip.Addr) *atomic.Int64 {
	return &m.responseBytes[maphash.Comparable(clientSeed, client)%clientBucketCount]
}

// HasRoom reports whether size more bytes may be taken for use.
func (m *Memory) HasRoom(use Use, size int64) bool {
	return m.UsedBytes.Load()+size <= m.Limit/int64(useStarted)*int64(use)
}
