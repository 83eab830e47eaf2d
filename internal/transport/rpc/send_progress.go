package rpc

import (
	"sync/atomic"
	"time"
)

// SendProgress observes the sending of one request, of a class that uses credits. It is safe for concurrent use.
type SendProgress struct{ call atomic.Pointer[PendingCall] }

// GetSendTime returns when the request last came closer to being sent: its connection sent bytes of it, or of a request
// that it waits for. The result is zero if the request has ended without sending a byte.
func (p *SendProgress) GetSendTime() time.Time {
	call := p.call.Load()
	if call == nil {
		return time.Time{}
	}
	c := call.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call.sentTime.IsZero() && (!call.isDone || call.outbox.hasStarted) {
		return c.sendTime
	}
	return call.sentTime
}
