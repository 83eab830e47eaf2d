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
	"github.com/vanterra/gimbal/internal/gateway/upload/spool"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// transferWindow is the most groups in flight to one node. Nodes that stay within it of each
// other share the encoding of each group.
const transferWindow = 4

// maxStoreHeaderSize exceeds every encoded wire.StoreRequest.
const maxStoreHeaderSize = 16 << 10

// transferStep is the first step of a write: it gets the pairs stored or verified, and so raises owner.stored.
type transferStep struct {
	*write
	isEncoding bool
	// storePriority is chosen at each encoding.
	storePriority int64
	// groupStartTimes has, for each group that has been encoded, when the backlog admitted it.
	groupStartTimes     []time.Time
	maxQuorumGroupCount int
	keepaliveTime       time.Time
	// unverifiedShards could be acknowledged for a pair, on the owner or a source, whose verification has no result yet.
	unverifiedShards committee.ShardSet
}

// transferState is the progress of the transferStep on one node.
type transferState struct {
	// sourceShards is the shards for which the node is a source. It is set only with plan.verifiesPairs.
	sourceShards committee.ShardSet
	// unverified is the pairs that count as stored once the node has verified all their groups.
	unverified          committee.ShardSet
	verified            committee.ShardSet
	verifiedGroupCount  int
	isVerifying         bool
	verificationBackoff backoff
	// verificationQueue is set while the next verification call waits in it.
	verificationQueue *verificationQueue

	transfer     *transfer
	storeBackoff backoff
	// restartCount is how often the node has lost bytes that were sent. Beyond maxRestartCount, only groups above
	// maxStoredGroups, the high-water mark over all transfers, are progress.
	restartCount    int
	maxStoredGroups int
	// refusalTime is the first failure of a transfer since the node last stored a group, or zero. isRefusing means that
	// another has failed at least stallTimeout after it.
	refusalTime time.Time
	isRefusing  bool
}

// advanceState starts the calls and the encoding that the current state allows.
func (s *transferStep) advanceState(now time.Time) {
	if s.content != nil {
		s.startVerifications(now)
		s.startTransfers(now)
		s.demoteStragglers()
		s.startEncoding()
		s.startKeepalives(now)
		s.suspendDeadline(now)
	} else if s.verifiesPairs {
		s.startVerifications(now)
		s.markVerifiedShards()
	}
}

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
	priority  int64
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
func (s *transferStep) endTransfer(o *owner) {
	t, u, member := o.transfer, s.uploader, o.member
	t.cancel()
	o.transfer = nil
	if t.isComplete || t.nextGroup == 0 || s.content.Layout.GetGroupCount() == 1 {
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
func (s *transferStep) startTransfers(now time.Time) {
	if s.certificate != nil {
		return
	}
	isQuorumExpected := s.countShardsWhere(func(*transfer) bool { return true }) >= s.committee.Params.GetQuorum()
	for _, o := range s.owners {
		missing, retry := o.owned.Subtract(o.stored).Subtract(o.unverified), o.storeBackoff
		if isQuorumExpected && retry.delay > 0 {
			// A retry costs another encoding, and the node may be down or still receiving another upload of the blob.
			retry.retryTime = retry.retryTime.Add(retryBackoff.MaxDelay - retry.delay)
		}
		if o.transfer != nil || missing.IsEmpty() || !s.isDue(retry, now) {
			continue
		}
		o.transfer = &transfer{
			uploadID: rand.Uint64(), shards: limitShards(s.content.Layout, missing), opened: make(chan struct{}), inFlight: map[int]*storeCall{},
		}
		o.transfer.ctx, o.transfer.cancel = context.WithCancel(s.ctx)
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
func (s *transferStep) countShardsWhere(isCounted func(*transfer) bool) int {
	return s.countShards(func(o *owner) committee.ShardSet {
		if o.transfer != nil && isCounted(o.transfer) {
			return o.stored.Union(o.transfer.shards)
		}
		return o.stored
	})
}

// chooseGroup returns the highest group that is worth encoding now. The transfers that need a
// group next normally wait for each other. Those with a full window are left behind when another
// is idle and a quorum does not need them; their groups are encoded again later.
func (s *transferStep) chooseGroup() (group int, isChosen bool) {
	type cohort struct{ hasFull, hasIdle bool }
	cohorts := map[int]cohort{}
	for _, o := range s.owners {
		if t := o.transfer; t != nil && t.nextGroup < s.content.Layout.GetGroupCount() {
			c := cohorts[t.nextGroup]
			cohorts[t.nextGroup] = cohort{hasFull: c.hasFull || !t.hasRoom(), hasIdle: c.hasIdle || len(t.inFlight) == 0}
		}
	}
	for _, group := range slices.Backward(slices.Sorted(maps.Keys(cohorts))) {
		canProceed := func(t *transfer) bool { return t.nextGroup > group || (t.nextGroup == group && t.hasRoom()) }
		if c := cohorts[group]; !c.hasFull || (c.hasIdle && s.countShardsWhere(canProceed) >= s.committee.Params.GetQuorum()) {
			return group, true
		}
	}
	return 0, false
}

// needsEncoding reports whether a group is being encoded, or a transfer lacks one.
func (s *transferStep) needsEncoding() bool {
	return s.isEncoding || slices.ContainsFunc(s.owners, func(o *owner) bool {
		return o.transfer != nil && o.transfer.nextGroup < s.content.Layout.GetGroupCount()
	})
}

// startEncoding encodes one group at a time, and sends it to every transfer that can take it.
func (s *transferStep) startEncoding() {
	if s.isEncoding || !s.needsEncoding() {
		return
	}
	group, isChosen := s.chooseGroup()
	if !isChosen {
		return
	}
	s.isEncoding = true
	isFirstEncoding := group == len(s.groupStartTimes)
	s.startTask(func() func() {
		if isFirstEncoding {
			s.uploader.metrics.pauseSeconds.Add(s.uploader.backlog.waitForNodes(s.ctx).Seconds())
		}
		startTime := time.Now()
		pairGroups, err := s.uploader.spooler.EncodeGroup(s.ctx, s.content, group)
		return func() {
			s.isEncoding = false
			if err != nil {
				s.cancel(err)
				return
			}
			s.uploader.metrics.encodedGroups.Inc()
			s.storePriority = s.uploader.chooseStorePriority(s.content.Layout, len(s.owners))
			if isFirstEncoding {
				s.groupStartTimes = append(s.groupStartTimes, startTime)
				s.uploader.sendQueue.addSentGroup(s.content.Layout.GetGroupLength(group))
			}
			for _, o := range s.owners {
				if t := o.transfer; t != nil && t.nextGroup == group && t.hasRoom() {
					s.startStore(o, pairGroups)
				}
			}
			s.uploader.spooler.ReleasePairGroups(s.content.Layout, group, pairGroups)
		}
	})
}

// startStore sends the next group of o's transfer. It takes its buffers out of pairGroups.
func (s *transferStep) startStore(o *owner, pairGroups [][]byte) {
	t, layout, group := o.transfer, s.content.Layout, o.transfer.nextGroup
	for shard := range t.shards.All() {
		if pairGroups[layout.GetSliverIndex(s.record.ID, shard)] == nil {
			return // The shard has moved, and its other owner took the buffer: wait for the next encoding.
		}
	}
	header := wire.StoreRequest{
		UploadID: t.uploadID, Reference: s.record.Reference, Generation: s.record.Generation, Shards: t.shards, Group: group,
		IsLean:   layout.IsLean,
		WithVote: s.firstVotes != nil, Reservation: s.firstReservation, UnlessAbandoned: s.firstVotes != nil && s.signed == nil,
	}
	if s.firstVotes != nil && s.signed == nil {
		header.Lock = s.lock
	}
	var payload, buffers [][]byte
	if group == 0 {
		payload, header.MetadataSize = [][]byte{s.metadata.Bytes()}, len(s.metadata.Bytes())
	}
	for shard := range t.shards.All() {
		index := layout.GetSliverIndex(s.record.ID, shard)
		buffers, pairGroups[index] = append(buffers, pairGroups[index]), nil
	}
	t.inFlight[group], t.callTime = &storeCall{}, time.Now()
	t.nextGroup++
	s.startStoreCall(o, header, append(payload, buffers...))
}

// startStoreCall sends a group of o's transfer that is in inFlight. payload ends with its buffers.
func (s *transferStep) startStoreCall(o *owner, header wire.StoreRequest, payload [][]byte) {
	t, member, call := o.transfer, o.member, o.transfer.inFlight[header.Group]
	call.priority = s.storePriority
	s.startTask(func() func() {
		reply, err := s.callStore(t, member, header, payload, call)
		return func() {
			// The record that the node calls abandoned may be this write's, which an index sync has delivered first.
			if o.transfer == t && reply.IsAbandoned && header.UnlessAbandoned && s.signed != nil {
				header.UnlessAbandoned, header.Lock = false, nil
				s.startStoreCall(o, header, payload)
				return
			}
			if o.transfer == t && err != nil {
				s.recordSentBytes(o)
			}
			s.releaseBuffers(member.ID, t, header.Group, payload[len(payload)-t.shards.Count():], err == nil)
			if o.transfer == t {
				s.handleStoreReply(o, reply, err)
			}
		}
	})
}

func (s *transferStep) callStore(
	t *transfer, member committee.Member, header wire.StoreRequest, payload [][]byte, call *storeCall,
) (wire.StoreReply, error) {
	if header.Group > 0 {
		select {
		case <-t.opened:
		case <-t.ctx.Done():
			return wire.StoreReply{}, t.ctx.Err()
		}
	}
	reply, part, err := wire.Call[wire.StoreReply](t.ctx, s.uploader.config.Client, member, wire.Request{
		Method: wire.MethodStore, Class: rpc.ClassWrite, Priority: call.priority, Header: header, Payload: payload, SendProgress: &call.progress,
	})
	part.Release()
	if err == nil && header.Group == 0 && !reply.IsAbandoned {
		close(t.opened)
	}
	return reply, err
}

func (s *transferStep) releaseBuffers(node committee.NodeID, t *transfer, group int, buffers [][]byte, isStored bool) {
	charge := spool.GetCharge(s.content.Layout, group, len(buffers))
	if t.inFlight[group].isDemoted {
		s.uploader.backlog.removeCall(node, charge, isStored)
	} else {
		s.uploader.encodingBudget.Release(charge)
	}
	delete(t.inFlight, group)
	for _, buffer := range buffers {
		spool.RecycleBuffer(s.content.Layout, group, buffer)
	}
}

func (s *transferStep) handleStoreReply(o *owner, reply wire.StoreReply, err error) {
	t := o.transfer
	if err == nil && reply.IsAbandoned {
		if err = errAbandoned; s.firstVotes != nil && s.signed == nil {
			s.cancel(errNeedsLookup)
		}
	}
	if err == nil {
		t.storedGroups, t.callTime = t.storedGroups+1, time.Now()
		o.refusalTime, o.isRefusing = time.Time{}, false
		if t.storedGroups > o.maxStoredGroups || o.restartCount <= maxRestartCount {
			o.maxStoredGroups = max(o.maxStoredGroups, t.storedGroups)
			s.recordProgress()
		}
		if !reply.IsComplete && t.storedGroups == s.content.Layout.GetGroupCount() {
			err = fmt.Errorf("node %s accepted all %d groups without completing the upload", o.member.ID, t.storedGroups)
		}
	}
	switch {
	case err != nil && s.ctx.Err() != nil:
		s.uploader.metrics.abandonedTransfers.Inc()
		s.endTransfer(o)
	case err != nil:
		s.failTransfer(o, err)
	case reply.IsComplete:
		o.stored, o.needsCommit, t.isComplete = o.stored.Union(t.shards), true, true
		s.commits.countFirstVote(o, reply.Vote)
		s.endTransfer(o)
		// The delay applies only if the node then reports the pairs missing.
		o.storeBackoff.increaseDelay()
	}
}

func (s *transferStep) failTransfer(o *owner, err error) {
	s.uploader.metrics.failedTransfers.Inc()
	if s.lastError = err; o.transfer.storedGroups > 0 || !o.transfer.sendTime.IsZero() {
		o.restartCount++
	}
	if o.transfer.storedGroups == 0 {
		o.recordRefusal()
	}
	s.endTransfer(o)
	o.storeBackoff.increaseDelay()
}
