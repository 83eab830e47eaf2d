package admission

import "sync/atomic"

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
}

// HasRoom reports whether size more bytes may be taken for use.
func (m *Memory) HasRoom(use Use, size int64) bool {
	return m.UsedBytes.Load()+size <= m.Limit/int64(useStarted)*int64(use)
}
