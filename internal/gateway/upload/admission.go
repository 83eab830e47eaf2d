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
)

// journal/design/uploads-beside-reads.md has the measurements behind these values.
const (
	// maxSendQueueTime is the longest expected delay by other uploads that is admitted while uploads yield cores to reads.
	// Later uploads can double that delay.
	maxSendQueueTime     = 10 * time.Second
	sendRateTimeConstant = 3 * time.Second
	// maxEstimatedSize limits that estimate to the first bytes of an upload, or two huge ones would exclude each other.
	maxEstimatedSize = 64 << 20
	// smallUploadPriority precedes the default of 0.
	smallUploadPriority = -1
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

// getStorePriority lets content of one stripe overtake the queued groups of larger uploads while the pacer delays them,
// which takes seconds for each. At other times the calls keep their order, so small uploads cannot starve a large one.
func (w *write) getStorePriority() int64 {
	if w.content.Layout.GetStripeCount() <= 1 && w.uploader.config.Client.Endpoint.GetUploadPacer().GetLimit() > 0 {
		return smallUploadPriority
	}
	return 0
}
