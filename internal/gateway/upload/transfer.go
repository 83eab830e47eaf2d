package upload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// transferWindow is the most groups in flight to one node. Nodes that stay within it of each
// other share the encoding of each group.
const transferWindow = 4

// maxStoreHeaderSize exceeds every encoded wire.StoreRequest.
const maxStoreHeaderSize = 16 << 10

// transfer is one attempt to store some shards' pairs on one node.
type transfer struct {
	ctx      context.Context
	cancel   context.CancelFunc
	uploadID uint64
	shards   committee.ShardSet
	// opened is closed when the node has answered group 0, which the other groups must follow.
	opened       chan struct{}
	nextGroup    int
	storedGroups int
	isComplete   bool
	inFlight     map[int]*storeCall // by group
	// callTime is when a call was last started or answered, and sendTime when bytes were last known to be sent.
	callTime, sendTime time.Time
}

// storeCall is the call for one group.
type storeCall struct {
	// isDemoted means that it is charged to the backlog instead of the encoding budget.
	isDemoted bool
	progress  rpc.SendProgress
}

func (t *transfer) holdsEncodingMemory() bool {
	for _, call := range t.inFlight {
		if !call.isDemoted {
			return true
		}
	}
	return false
}

func (t *transfer) hasRoom() bool { return len(t.inFlight) < transferWindow }

// endTransfer cancels the calls of o's transfer, and aborts its upload if the node may still have that open.
func (w *write) endTransfer(o *owner) {
	t, u, member := o.transfer, w.uploader, o.member
	t.cancel()
	o.transfer = nil
	if t.isComplete || t.nextGroup == 0 || w.content.layout.GetGroupCount() == 1 {
		return
	}
	u.startGoroutine(func() {
		ctx, cancel := context.WithTimeout(u.ctx, stallTimeout)
		defer cancel()
		// In the class of the groups, it does not overtake group 0. After an error, the node's idle timeout applies.
		_, part, _ := wire.Call[wire.Stamp](ctx, u.config.Client, member, wire.Request{
			Method: wire.MethodAbortUpload, Class: rpc.ClassWrite, Header: wire.KeepUploadRequest{UploadID: t.uploadID},
		})
		part.Release()
	})
}

// startTransfers creates a transfer for each owner that lacks pairs. After the certificate, failed
// transfers are left to repair.
func (w *write) startTransfers(now time.Time) {
	if w.certificate != nil {
		return
	}
	isQuorumExpected := w.countShardsWhere(func(*transfer) bool { return true }) >= w.committee.Params.GetQuorum()
	for _, o := range w.owners {
		missing, retry := o.owned.Subtract(o.stored).Subtract(o.unverified), o.storeBackoff
		if isQuorumExpected && retry.delay > 0 {
			// A retry costs another encoding, and the node may be down or still receiving another upload of the blob.
			retry.retryTime = retry.retryTime.Add(retryBackoff.MaxDelay - retry.delay)
		}
		if o.transfer != nil || missing.IsEmpty() || !w.isDue(retry, now) {
			continue
		}
		o.transfer = &transfer{
			uploadID: rand.Uint64(), shards: limitShards(w.content.layout, missing), opened: make(chan struct{}), inFlight: map[int]*storeCall{},
		}
		o.transfer.ctx, o.transfer.cancel = context.WithCancel(w.ctx)
	}
}

// limitShards returns those of shards whose pair groups fit in one request with the metadata. The next transfer takes the others.
func limitShards(layout blob.Layout, shards committee.ShardSet) committee.ShardSet {
	maxCount := max(1, (rpc.MaxMessageSize-maxStoreHeaderSize-layout.GetMetadataSize())/max(1, layout.GetPairGroupSize(0)))
	if shards.Count() > maxCount {
		for _, shard := range slices.Collect(shards.All())[maxCount:] {
			shards = shards.Without(shard)
		}
	}
	return shards
}

// countShardsWhere counts the shards that are stored, or in a transfer that satisfies isCounted.
func (w *write) countShardsWhere(isCounted func(*transfer) bool) int {
	return w.countShards(func(o *owner) committee.ShardSet {
		if o.transfer != nil && isCounted(o.transfer) {
			return o.stored.Union(o.transfer.shards)
		}
		return o.stored
	})
}

// chooseGroup returns the highest group that is worth encoding now. The transfers that need a
// group next normally wait for each other. Those with a full window are left behind when another
// is idle and a quorum does not need them; their groups are encoded again later.
func (w *write) chooseGroup() (group int, isChosen bool) {
	type cohort struct{ hasFull, hasIdle bool }
	cohorts := map[int]cohort{}
	for _, o := range w.owners {
		if t := o.transfer; t != nil && t.nextGroup < w.content.layout.GetGroupCount() {
			c := cohorts[t.nextGroup]
			cohorts[t.nextGroup] = cohort{hasFull: c.hasFull || !t.hasRoom(), hasIdle: c.hasIdle || len(t.inFlight) == 0}
		}
	}
	for _, group := range slices.Backward(slices.Sorted(maps.Keys(cohorts))) {
		canProceed := func(t *transfer) bool { return t.nextGroup > group || (t.nextGroup == group && t.hasRoom()) }
		if c := cohorts[group]; !c.hasFull || (c.hasIdle && w.countShardsWhere(canProceed) >= w.committee.Params.GetQuorum()) {
			return group, true
		}
	}
	return 0, false
}

// startEncoding encodes one group at a time, and sends it to every transfer that can take it.
func (w *write) startEncoding() {
	if w.isEncoding {
		return
	}
	group, isChosen := w.chooseGroup()
	if !isChosen {
		return
	}
	w.isEncoding = true
	isFirstEncoding := group == len(w.groupStartTimes)
	w.startTask(func() func() {
		if isFirstEncoding {
			w.uploader.metrics.pauseSeconds.Add(w.uploader.backlog.waitForNodes(w.ctx).Seconds())
		}
		startTime := time.Now()
		pairGroups, err := w.uploader.encodeGroup(w.ctx, w.content, group)
		return func() {
			w.isEncoding = false
			if err != nil {
				w.cancel(err)
				return
			}
			w.uploader.metrics.encodedGroups.Inc()
			if isFirstEncoding {
				w.groupStartTimes = append(w.groupStartTimes, startTime)
			}
			for _, o := range w.owners {
				if t := o.transfer; t != nil && t.nextGroup == group && t.hasRoom() {
					w.startStore(o, pairGroups)
				}
			}
			w.uploader.releasePairGroups(w.content.layout, group, pairGroups)
		}
	})
}

// startStore sends the next group of o's transfer. It takes its buffers out of pairGroups.
func (w *write) startStore(o *owner, pairGroups [][]byte) {
	t, member, layout, group := o.transfer, o.member, w.content.layout, o.transfer.nextGroup
	for shard := range t.shards.All() {
		if pairGroups[layout.GetSliverIndex(w.record.ID, shard)] == nil {
			return // The shard has moved, and its other owner took the buffer: wait for the next encoding.
		}
	}
	header := wire.StoreRequest{
		UploadID: t.uploadID, Reference: w.record.Reference, Generation: w.record.Generation, Shards: t.shards, Group: group,
		WithVote: w.firstVotes != nil, Reservation: w.firstReservation, UnlessAbandoned: w.firstVotes != nil && w.signed == nil,
	}
	if w.firstVotes != nil && w.signed == nil {
		header.Lock = w.lock
	}
	var payload, buffers [][]byte
	if group == 0 {
		payload, header.MetadataSize = [][]byte{w.metadata.Bytes()}, len(w.metadata.Bytes())
	}
	for shard := range t.shards.All() {
		index := layout.GetSliverIndex(w.record.ID, shard)
		buffers, pairGroups[index] = append(buffers, pairGroups[index]), nil
	}
	call := &storeCall{}
	t.inFlight[group], t.callTime = call, time.Now()
	t.nextGroup++
	w.startTask(func() func() {
		reply, err := w.callStore(t, member, header, append(payload, buffers...), &call.progress)
		return func() {
			if o.transfer == t && err != nil {
				w.recordSentBytes(o)
			}
			w.releaseBuffers(member.ID, t, group, buffers, err == nil)
			if o.transfer == t {
				w.handleStoreReply(o, reply, err)
			}
		}
	})
}

func (w *write) callStore(
	t *transfer, member committee.Member, header wire.StoreRequest, payload [][]byte, progress *rpc.SendProgress,
) (wire.StoreReply, error) {
	if header.Group > 0 {
		select {
		case <-t.opened:
		case <-t.ctx.Done():
			return wire.StoreReply{}, t.ctx.Err()
		}
	}
	reply, part, err := wire.Call[wire.StoreReply](t.ctx, w.uploader.config.Client, member, wire.Request{
		Method: wire.MethodStore, Class: rpc.ClassWrite, Header: header, Payload: payload, SendProgress: progress,
	})
	part.Release()
	if err == nil && header.Group == 0 {
		close(t.opened)
	}
	return reply, err
}

func (w *write) releaseBuffers(node committee.NodeID, t *transfer, group int, buffers [][]byte, isStored bool) {
	charge := getCharge(w.content.layout, group, len(buffers))
	if t.inFlight[group].isDemoted {
		w.uploader.backlog.removeCall(node, charge, isStored)
	} else {
		w.uploader.encodingBudget.Release(charge)
	}
	delete(t.inFlight, group)
	for _, buffer := range buffers {
		recycleBuffer(w.content.layout, group, buffer)
	}
}

func (w *write) handleStoreReply(o *owner, reply wire.StoreReply, err error) {
	t := o.transfer
	if err == nil && reply.IsAbandoned {
		if err = errAbandoned; w.firstVotes != nil && w.signed == nil {
			w.cancel(errNeedsLookup)
		}
	}
	if err == nil {
		t.storedGroups, t.callTime = t.storedGroups+1, time.Now()
		o.refusalTime, o.isRefusing = time.Time{}, false
		if t.storedGroups > o.maxStoredGroups || o.restartCount <= maxRestartCount {
			o.maxStoredGroups = max(o.maxStoredGroups, t.storedGroups)
			w.recordProgress()
		}
		if !reply.IsComplete && t.storedGroups == w.content.layout.GetGroupCount() {
			err = fmt.Errorf("node %s accepted all %d groups without completing the upload", o.member.ID, t.storedGroups)
		}
	}
	switch {
	case err != nil && w.ctx.Err() != nil:
		w.uploader.metrics.abandonedTransfers.Inc()
		w.endTransfer(o)
	case err != nil:
		w.failTransfer(o, err)
	case reply.IsComplete:
		o.stored, o.needsCommit, t.isComplete = o.stored.Union(t.shards), true, true
		w.countFirstVote(o, reply.Vote)
		w.endTransfer(o)
		// The delay applies only if the node then reports the pairs missing.
		o.storeBackoff.increaseDelay()
	}
}

func (w *write) failTransfer(o *owner, err error) {
	w.uploader.metrics.failedTransfers.Inc()
	if w.lastError = err; o.transfer.storedGroups > 0 || !o.transfer.sendTime.IsZero() {
		o.restartCount++
	}
	if o.transfer.storedGroups == 0 {
		o.recordRefusal()
	}
	w.endTransfer(o)
	o.storeBackoff.increaseDelay()
}
