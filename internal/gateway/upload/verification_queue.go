package upload

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// verificationBudget limits the bytes that one node is verifying for all writes. Concurrent calls share the node's
	// disk, so without a limit all of them could outlast stallTimeout.
	verificationBudget = 2 * verificationSize
	// minVerificationCharge accounts for the seeks of a small verification.
	minVerificationCharge = 512 << 10
)

// verificationQueue admits the verification calls to one node in FIFO order.
type verificationQueue struct {
	budget *semaphore.Weighted
	// replyTime is when the node last completed a call. It is never nil.
	replyTime atomic.Pointer[time.Time]
}

func (u *Uploader) getVerificationQueue(node committee.NodeID) *verificationQueue {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.verificationQueues[node] == nil {
		queue := &verificationQueue{budget: semaphore.NewWeighted(verificationBudget)}
		queue.replyTime.Store(&time.Time{})
		u.verificationQueues[node] = queue
	}
	return u.verificationQueues[node]
}

// recordQueueProgress counts the replies to the calls ahead of o's queued verification as progress.
func (s *transferStep) recordQueueProgress(o *owner) {
	if o.verificationQueue != nil {
		s.recordProgressAt(*o.verificationQueue.replyTime.Load())
	}
}
