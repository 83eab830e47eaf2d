package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// copyPriority puts copies behind symbols. A repair waits for its slowest helper, which must not
// send a whole copy first.
const copyPriority = 1

// errSourceFailed marks a failure that another source or symbol repair may overcome.
var errSourceFailed = errors.New("source failed")

// errSourceConverted means that the layout of a source's pair has changed during its transfer.
var errSourceConverted = fmt.Errorf("%w: it has converted the pair", errSourceFailed)

// transfer is the copy of one pair from one source. Only the stream's goroutine uses incoming and hasFailed.
type transfer struct {
	pair *missingPair
	// incoming is set by the verification of group 0.
	incoming store.IncomingPair
	// hasFailed means that the pair has left the stream.
	hasFailed bool
}

// copyItem is one group of a call, and its unverified outcome.
type copyItem struct {
	*transfer
	group int
	data  []byte
	// isLean means that data has no secondary slivers, although the pair was requested with them.
	isLean bool
	err    error
}

func (i *copyItem) getLayout() blob.Layout {
	return i.pair.layout.WithLean(i.pair.layout.IsLean || i.isLean)
}

func (i *copyItem) getSize() int { return repair.GetGroupSize(i.getLayout(), i.group) }

func (i *copyItem) isLast() bool { return i.group == i.pair.layout.GetGroupCount()-1 }

// copyCall is one request to a source. Its items and reply belong to its goroutine until done is closed.
type copyCall struct {
	items     []copyItem
	size      int
	hasRetry  bool
	startedAt time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	reply     rpc.Part
	done      chan struct{}
	// isProbe means that the source has stalled, and not delivered since.
	isProbe bool
}

// runStream keeps several calls open, and writes their replies in order.
func (b *Backfiller) runStream(ctx context.Context, from *source, running *stream) {
	writer := &streamWriter{Backfiller: b, sourceNode: from.node, appender: b.Store.NewPairAppender()}
	var open []*copyCall
	for {
		b.mutex.Lock()
		waitingCount := len(from.waiting)
		var admissionDelay time.Duration
		for ctx.Err() == nil && from.hasWork(running) && from.canAddCall(open) {
			if admissionDelay = b.Pacer.GetAdmissionDelay(); admissionDelay > 0 {
				break
			}
			call := b.queue.takeCall(ctx, from, running, time.Now())
			if call == nil {
				break
			}
			b.Pacer.AddWork(call.size, 1)
			open = append(open, call)
			b.workers.Go(func() { b.runCall(from, call.items[0].pair.slot, call) })
		}
		if len(from.waiting) < waitingCount {
			b.resumeScans()
		}
		b.mutex.Unlock()
		if admissionDelay > 0 && !waitForReply(open, admissionDelay) {
			writer.commitIfDue(ctx)
			continue
		}
		if len(open) == 0 {
			break
		}
		size := writer.writeCall(ctx, open[0])
		b.mutex.Lock()
		b.queue.releaseCall(from, open[0], size, time.Now())
		if len(from.waiting) > 0 && len(from.running) < from.getStreamLimit() {
			wait.SendSignal(b.dispatchSignal)
		}
		b.mutex.Unlock()
		open = slices.Delete(open, 0, 1)
	}
	writer.commitPairs(ctx)
	writer.appender.Close()

	b.mutex.Lock()
	defer b.mutex.Unlock()
	from.running = slices.DeleteFunc(from.running, func(other *stream) bool { return other == running })
	b.wakeLoops()
}

// waitForReply reports whether the first of open has ended within timeout.
func waitForReply(open []*copyCall, timeout time.Duration) bool {
	var done chan struct{}
	if len(open) > 0 {
		done = open[0].done
	}
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}

// runCall sets the outcome of each item of call.
func (b *Backfiller) runCall(from *source, slot assignment.Slot, call *copyCall) {
	defer close(call.done)
	var requested []*copyItem
	slotError := b.checkSlot(slot)
	for index := range call.items {
		item := &call.items[index]
		if item.err = b.getPairError(item.pair, slotError); item.err == nil && item.group == 0 {
			item.err = b.prepareAttempt(item.pair)
		}
		if item.err == nil {
			requested = append(requested, item)
		}
	}
	missing, err := b.requestWithRetries(from, slot, call, requested)
	b.mutex.Lock()
	call.cancel(nil)
	delete(from.calls, call)
	if err == nil {
		b.queue.recordProgress(from)
	} else if wire.IsNodeUnavailable(err) {
		b.queue.bypassSource(from, false, time.Now())
		b.wakeLoops()
	}
	if err == nil && len(call.reply.Payload) > 0 {
		b.queue.recordDelivery(from, time.Now())
		if slices.ContainsFunc(requested, func(item *copyItem) bool { return item.isLean }) {
			b.queue.hasLeanSources = true
		}
		b.queue.setLinkRates(from, call.reply.Report.BytesPerSecond, b.Client.Endpoint.GetUplinkRate())
	}
	b.mutex.Unlock()

	payload := call.reply.Payload
	for index, item := range requested {
		switch {
		case err != nil:
			item.err = err
		case missing&(1<<index) != 0:
			item.err = fmt.Errorf("%w: node %s lacks the pair", errSourceFailed, from.node)
		default:
			size := item.getSize()
			item.data, payload = payload[:size], payload[size:]
		}
	}
}

// requestWithRetries repeats requestGroups for up to stallTimeout while the source is unavailable, unless it is suspect.
func (b *Backfiller) requestWithRetries(from *source, slot assignment.Slot, call *copyCall, items []*copyItem) (uint64, error) {
	var firstFailureTime time.Time
	for {
		missing, err := b.requestGroups(from, slot, call, items)
		firstFailureTime = cmp.Or(firstFailureTime, time.Now())
		b.mutex.Lock()
		from.isUnavailable = wire.IsNodeUnavailable(err)
		canRetry := from.isUnavailable && !b.queue.isSuspect(from, &b.GetRoles().View.RoutingState)
		b.mutex.Unlock()
		if !canRetry || time.Since(firstFailureTime) > stallTimeout || !wait.Sleep(call.ctx, callRetryDelay) {
			return missing, err
		}
	}
}

// requestGroups sets call.reply. It returns the mask of the items that the source lacks, and checks that the payload
// has the size of the others.
func (b *Backfiller) requestGroups(
	from *source, slot assignment.Slot, call *copyCall, items []*copyItem,
) (missing uint64, _ error) {
	member, isMember := b.GetRoles().View.Committee.GetMember(from.node)
	if !isMember || len(items) == 0 {
		return 0, fmt.Errorf("%w: node %s has left the cluster", errSourceFailed, from.node)
	}
	request := wire.GroupsRequest{Shard: slot.Shard, Items: make([]wire.GroupItem, len(items))}
	for index, item := range items {
		request.Items[index] = wire.GroupItem{ID: item.pair.id, Group: item.group}
		if item.pair.layout.IsLean {
			request.Lean |= 1 << index
		}
	}
	class, priority := rpc.ClassHandover, int64(copyPriority)
	if call.isProbe { // The repairs that it may replace would otherwise take the whole downlink.
		class, priority = rpc.ClassRepair, assignment.ControlPriority
	}
	reply, part, err := wire.Call[wire.GroupsReply](call.ctx, b.Client, member, wire.Request{
		Method: wire.MethodGetGroups, Class: class, Priority: priority, Header: request,
		ReceivedBytes: &from.receivedBytes,
	})
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errSourceFailed, errors.Join(err, context.Cause(call.ctx)))
	}
	call.reply = part
	b.Metrics.ReceivedBytes.WithLabelValues(assignment.MethodSource).Add(float64(len(part.Payload)))
	if reply.Lean != 0 && b.Store.GetFormat() < committee.AccessFormat {
		return 0, fmt.Errorf("%w: node %s has sent lean pairs before format %d", errSourceFailed, from.node, committee.AccessFormat)
	}
	expectedSize := 0
	for index, item := range items {
		item.isLean = reply.Lean&(1<<index) != 0
		if reply.Missing&(1<<index) == 0 {
			expectedSize += item.getSize()
		}
	}
	if len(part.Payload) != expectedSize {
		return 0, fmt.Errorf("%w: %d groups have %d bytes, expected %d",
			assignment.ErrInvalidData, len(items), len(part.Payload), expectedSize)
	}
	return reply.Missing, nil
}

// verifyGroup checks what the source sent for the item. The earlier groups of its pair must have passed.
func (i *copyItem) verifyGroup() (verified store.VerifiedGroup, err error) {
	data := i.data
	if i.group == 0 {
		encoded, record := data[:i.pair.layout.GetMetadataSize()], i.pair.record
		if data = data[len(encoded):]; !i.isLast() {
			encoded = slices.Clone(encoded) // Later calls need it.
		}
		metadata, err := repair.ParseMetadata(record, encoded)
		if err != nil {
			return verified, err
		}
		// A pair that was written after the expiry would count as a new upload, and be collected late.
		i.incoming = store.IncomingPair{
			Metadata:      metadata.WithLean(i.getLayout().IsLean),
			Shard:         i.pair.slot.Shard,
			Generation:    record.Generation,
			MaxUpdateTime: record.ExpiresAt,
		}
	}
	if i.incoming.Metadata.GetLayout() != i.getLayout() {
		return verified, errSourceConverted
	}
	if verified, err = i.incoming.VerifyGroup(i.group, data); err != nil {
		return verified, fmt.Errorf("%w: %w", assignment.ErrInvalidData, err)
	}
	return verified, nil
}
