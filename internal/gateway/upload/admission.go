package upload

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/fairbudget"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

// journal/design/uploads-beside-reads.md has the measurements behind these values.
const (
	// maxSendQueueTime is the longest expected delay by other uploads that is admitted while uploads yield cores to reads.
	// Later uploads can double that delay.
	maxSendQueueTime     = 10 * time.Second
	sendRateTimeConstant = 3 * time.Second
	// maxEstimatedSize limits that estimate to the first bytes of an upload, or two huge ones would exclude each other.
	maxEstimatedSize = 64 << 20
	// smallUploadPriority precedes the default of 0. It is given to at most overtakingShare of the paced rate, which
	// leaves room for the pacer to charge small writes twice their size.
	smallUploadPriority, overtakingShare = -1, 0.25
)

// admitWrite takes one of slots for owner, or returns ErrOverloaded after admissionTimeout.
func admitWrite(ctx context.Context, slots *fairbudget.Budget[string], owner string) error {
	admissionContext, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if !slots.Acquire(admissionContext, owner, 1) {
		return cmp.Or(ctx.Err(), ErrOverloaded)
	}
	return nil
}

// runAdmitted runs a caller's write without content in one of referenceSlots.
func (u *Uploader) runAdmitted(
	ctx context.Context, o operation, run func(context.Context, operation) (*committee.Certificate, error),
) (*committee.Certificate, error) {
	if err := admitWrite(ctx, &u.referenceSlots, o.Reference.Owner); err != nil {
		return nil, err
	}
	defer u.referenceSlots.Release(o.Reference.Owner, 1)
	return run(ctx, o)
}

// sendQueue estimates how long an upload would wait for those that are being sent. It is safe for concurrent use.
type sendQueue struct {
	mutex sync.Mutex
	sizes list.List // of int64, the content bytes of each upload
	// sentSize is the content bytes of the groups that were started, with the time constant sendRateTimeConstant.
	sentSize ewma.DecayingValue
	// overtakingCost is the paced bytes of the uploads that got smallUploadPriority, with the same time constant.
	overtakingCost ewma.DecayingValue
}

// addUpload counts an upload of size bytes until remove is called.
func (q *sendQueue) addUpload(size int64) (remove func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	element := q.sizes.PushBack(size)
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.sizes.Remove(element)
	}
}

func (q *sendQueue) addSentGroup(size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sentSize.AddTerm(time.Now(), sendRateTimeConstant, float64(size))
}

// exceedsMaxWait reports whether the others would delay an upload of size bytes by more than maxSendQueueTime. Uploads take
// turns by group, so each of them sends at most as much as the new one meanwhile. One other upload is always tolerated.
func (q *sendQueue) exceedsMaxWait(size int64, groupSize int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size = min(max(size, int64(groupSize)), maxEstimatedSize)
	var competingSize int64
	for element := q.sizes.Front(); element != nil; element = element.Next() {
		competingSize += min(element.Value.(int64), size)
	}
	bytesPerSecond := q.sentSize.GetValue(time.Now(), sendRateTimeConstant) / sendRateTimeConstant.Seconds()
	return float64(competingSize-size) > bytesPerSecond*maxSendQueueTime.Seconds()
}

// checkQueueTime refuses an upload that would wait too long for the cores that reads leave. Its client would probably
// time out, after the upload had taken those cores from the others. Slow links alone refuse nothing.
func (u *Uploader) checkQueueTime(params blob.Params, size int64) error {
	if u.config.Client.Endpoint.GetUploadPacer().HasStandingQueue() && u.sendQueue.exceedsMaxWait(size, params.GetGroupSize()) {
		return ErrOverloaded
	}
	return nil
}

// isAbandonedInOverload reports whether the write delays others for a caller that has probably timed out, and so could not
// be confirmed. Without overload it continues, since the caller may still be reading, or its retry may need the pairs.
func (w *write) isAbandonedInOverload() bool {
	return w.hasCallerClosed != nil && w.uploader.config.Client.Endpoint.GetUploadPacer().HasStandingQueue() && w.hasCallerClosed()
}

// chooseStorePriority lets content of one stripe overtake the queued groups of larger uploads while the pacer delays them,
// which takes seconds for each. Beyond their share of its rate, small uploads keep their order, so they starve no other.
func (u *Uploader) chooseStorePriority(layout blob.Layout, nodeCount int) int64 {
	if layout.GetStripeCount() > 1 {
		return 0
	}
	pacedBytesPerSecond := u.config.Client.Endpoint.GetUploadPacer().GetLimit()
	if u.sendQueue.tryOvertake(layout.ShardCount*layout.GetPairGroupSize(0)+nodeCount*bandwidth.CallCost, pacedBytesPerSecond) {
		return smallUploadPriority
	}
	return 0
}

// tryOvertake charges cost bytes to overtakingCost, if that stays within overtakingShare of bytesPerSecond.
func (q *sendQueue) tryOvertake(cost int, bytesPerSecond float64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if q.overtakingCost.GetValue(now, sendRateTimeConstant)+float64(cost) > overtakingShare*bytesPerSecond*sendRateTimeConstant.Seconds() {
		return false
	}
	q.overtakingCost.AddTerm(now, sendRateTimeConstant, float64(cost))
	return true
}
