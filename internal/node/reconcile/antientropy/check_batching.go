package antientropy

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// checkBatchInterval follows a call that has emptied a peer's queue, so that the next one serves many partitions.
const checkBatchInterval = 200 * time.Millisecond

// checkBatcher sends the concurrent record checks of all partitions in one call per peer. A check is never added to a call that
// has started, so its reply is as recent as that of a separate call.
type checkBatcher struct {
	sendRequest func(context.Context, committee.NodeID, wire.CheckRequest) (wire.CheckReply, error)
	wakeSignal  chan struct{}

	mutex  sync.Mutex
	queues map[committee.NodeID]*checkQueue
}

type checkQueue struct {
	checks    []queuedCheck
	hasSender bool
}

type queuedCheck struct {
	ctx     context.Context
	request wire.CheckRequest
	// replies receives one reply, or is closed if the call fails.
	replies chan wire.CheckReply
}

func newCheckBatcher(sendRequest func(context.Context, committee.NodeID, wire.CheckRequest) (wire.CheckReply, error)) *checkBatcher {
	return &checkBatcher{sendRequest: sendRequest, wakeSignal: make(chan struct{}, 1), queues: map[committee.NodeID]*checkQueue{}}
}

// RunCheckBatches sends the calls of ConfirmErasures until ctx ends.
func (s *Syncer) RunCheckBatches(ctx context.Context) { s.removalChecks.runSenders(ctx) }

// requestCheck queues request for node, and waits for its reply.
func (b *checkBatcher) requestCheck(ctx context.Context, node committee.NodeID, request wire.CheckRequest) (reply wire.CheckReply, isAnswered bool) {
	check := queuedCheck{ctx: ctx, request: request, replies: make(chan wire.CheckReply, 1)}
	b.mutex.Lock()
	if b.queues[node] == nil {
		b.queues[node] = &checkQueue{}
		wait.SendSignal(b.wakeSignal)
	}
	b.queues[node].checks = append(b.queues[node].checks, check)
	b.mutex.Unlock()
	select {
	case reply, isAnswered = <-check.replies:
	case <-ctx.Done():
	}
	return reply, isAnswered
}

// runSenders runs one sender for each queue until ctx ends, so that a slow peer delays no other.
func (b *checkBatcher) runSenders(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.wakeSignal:
		}
		b.mutex.Lock()
		for node, queue := range b.queues {
			if !queue.hasSender {
				queue.hasSender = true
				senders.Go(func() { b.drainQueue(ctx, node) })
			}
		}
		b.mutex.Unlock()
	}
}

func (b *checkBatcher) drainQueue(ctx context.Context, node committee.NodeID) {
	for ctx.Err() == nil {
		batch, hasMore := b.takeBatch(node)
		if len(batch) == 0 {
			return
		}
		// A node of d74b435e answers only the first check of a call.
		for _, check := range b.sendBatch(ctx, node, batch) {
			if check.ctx.Err() == nil {
				b.sendBatch(check.ctx, node, []queuedCheck{check})
			}
		}
		if !hasMore {
			wait.Sleep(ctx, checkBatchInterval)
		}
	}
}

// takeBatch removes checks with up to wire.MaxPageRecords records from the queue of node. It deletes the queue if it returns none.
func (b *checkBatcher) takeBatch(node committee.NodeID) (batch []queuedCheck, hasMore bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[node]
	checks := slices.DeleteFunc(queue.checks, func(check queuedCheck) bool { return check.ctx.Err() != nil })
	if len(checks) == 0 {
		delete(b.queues, node)
		return nil, false
	}
	checkCount, recordCount := 1, len(checks[0].request.Records)
	for ; checkCount < len(checks); checkCount++ {
		if recordCount += len(checks[checkCount].request.Records); recordCount > wire.MaxPageRecords {
			break
		}
	}
	queue.checks = slices.Clone(checks[checkCount:])
	return checks[:checkCount], len(queue.checks) > 0
}

// sendBatch makes one call for batch, and returns the checks that its reply omits.
func (b *checkBatcher) sendBatch(ctx context.Context, node committee.NodeID, batch []queuedCheck) (unanswered []queuedCheck) {
	ctx, cancel := context.WithTimeout(ctx, assignment.ControlCallTimeout)
	defer cancel()
	request := batch[0].request
	for _, check := range batch[1:] {
		request.BatchedRequests = append(request.BatchedRequests, check.request)
	}
	reply, err := b.sendRequest(ctx, node, request)
	if err != nil {
		for _, check := range batch {
			close(check.replies)
		}
		return nil
	}
	replies := append([]wire.CheckReply{reply}, reply.BatchedReplies...)
	answerCount := min(len(replies), len(batch))
	for index, check := range batch[:answerCount] {
		check.replies <- replies[index]
	}
	return batch[answerCount:]
}

// sendRemovalChecks calls node at its address in the current committee. The caller compares the epoch of each reply.
func (s *Syncer) sendRemovalChecks(ctx context.Context, node committee.NodeID, request wire.CheckRequest) (wire.CheckReply, error) {
	if node == s.Self {
		return s.CheckRecordBatch(request)
	}
	c := s.Agent.GetCommittee()
	if _, isMember := c.GetMember(node); !isMember {
		return wire.CheckReply{}, errors.New("the node is not a member of the current committee")
	}
	return s.requestRecordCheck(ctx, c, node, request)
}

// CheckRecordBatch is CheckRecords for request and each of its BatchedRequests. In a batch, a check that fails gets a reply
// without IsSynced and IsLacking, so that one partition does not fail the others.
func (s *Syncer) CheckRecordBatch(request wire.CheckRequest) (wire.CheckReply, error) {
	if len(request.BatchedRequests) == 0 {
		return s.CheckRecords(request)
	}
	var replies []wire.CheckReply
	for _, check := range append([]wire.CheckRequest{request}, request.BatchedRequests...) {
		reply, err := s.CheckRecords(check)
		if err != nil {
			s.LogStoreFailure("cannot check records", "partition", check.Partition, "error", err)
			reply = wire.CheckReply{Stamp: reply.Stamp}
		}
		replies = append(replies, reply)
	}
	replies[0].BatchedReplies = replies[1:]
	return replies[0], nil
}
