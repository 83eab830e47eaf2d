package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	copyTickInterval = 100 * time.Millisecond
	// A transfer times out after baseTransferTimeout plus its size at minTransferRate bytes/s.
	baseTransferTimeout = 5 * time.Second
	minTransferRate     = 32 << 10
	// copyPriority puts copies behind symbols. A repair waits for its slowest helper, which must not
	// send a whole copy first.
	copyPriority = 1
)

// errSourceFailed marks a failure that another source or symbol repair may overcome.
var errSourceFailed = errors.New("source failed")

func getTransferTimeout(size int) time.Duration {
	return baseTransferTimeout + time.Duration(size)*time.Second/minTransferRate
}

// queueCopies starts to obtain the missing pairs.
func (r *Reconciler) queueCopies(current *roles, missing []*pairCopy, isUrgent bool) {
	if len(missing) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.queue.pairs) == 0 {
		r.queue.governor.startPeriod(r.config.Client.Endpoint.GetUplinkRate())
	}
	for _, pair := range missing {
		// Until its first sync, an empty node learns of every blob as if it had missed the write.
		pair.isMissedWrite = isUrgent && r.IsFresh(pair.slot.partition)
		if r.queue.addPair(pair) {
			r.queue.startAttempt(pair, r.getSources(current, pair.slot), isUrgent)
		}
	}
	r.copySignal.notify()
}

// getSources returns the other nodes that may hold the slot's pairs. The caller holds r.mutex.
func (r *Reconciler) getSources(current *roles, slot slotKey) []committee.NodeID {
	sources := current.getHolders(slot)
	if offer, isOffered := r.offers[slot]; isOffered && !slices.Contains(sources, offer) {
		sources = append(sources, offer)
	}
	return slices.DeleteFunc(sources, func(node committee.NodeID) bool { return node == r.config.Self })
}

// dispatchCopies starts the transfers that the queue has room for.
func (r *Reconciler) dispatchCopies(ctx context.Context, current *roles) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.queue.pairs) == 0 {
		r.queue.offload = offloadPolicy{}
		return time.Hour
	}
	now := time.Now()
	for _, pair := range r.queue.takeDuePairs(now) {
		r.queue.startAttempt(pair, r.getSources(current, pair.slot), pair.state == stateUntried)
	}
	r.queue.updateOffload(now, current.hasIdlePeers)
	r.probeSignal.notify()
	r.queue.cancelSlowCopies(now)
	if len(r.queue.repairs) > 0 {
		r.queue.risk.setView(current.view)
	}
	for batch := r.queue.takeRepairBatch(now); batch != nil; batch = r.queue.takeRepairBatch(now) {
		r.waitGroup.Go(func() { r.runRepair(ctx, batch) })
	}
	for _, batch := range r.queue.takeCopies(now) {
		copyContext := batch.getContext(ctx)
		r.waitGroup.Go(func() { r.runCopy(copyContext, batch) })
	}
	return copyTickInterval
}

// runCopy copies batch from its source, and passes the groups that this fails on to their next.
func (r *Reconciler) runCopy(ctx context.Context, batch *copyBatch) {
	startedAt := time.Now()
	var requested []*groupCopy
	for _, group := range batch.groups {
		if group.err = r.prepareGroup(group); group.err == nil {
			requested = append(requested, group)
		}
	}
	if len(requested) > 0 {
		r.copyGroups(ctx, batch, requested)
	}

	var finished []*groupCopy
	r.mutex.Lock()
	r.queue.finishCopy(batch, time.Since(startedAt), time.Now())
	for _, group := range batch.groups {
		if errors.Is(group.err, errSourceFailed) || errors.Is(group.err, errInvalidData) {
			group.sources, group.isHandover = group.sources[1:], errors.Is(group.err, context.Canceled)
			r.queue.pushGroups(group.group > 0, group)
		} else {
			finished = append(finished, group)
		}
	}
	r.mutex.Unlock()
	r.finishGroups(finished)
}

// prepareGroup returns an error if group should not be transferred now. For group 0, it loads the
// pair's current record.
func (r *Reconciler) prepareGroup(group *groupCopy) error {
	pair, current := group.pair, r.getRoles()
	r.mutex.Lock()
	err := pair.err
	if group.group == 0 {
		pair.needsRecheck = false // The entry is read after this.
	}
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	entry, err := r.config.Store.GetEntry(pair.id)
	switch {
	case err != nil:
		return err
	case !current.partitions[pair.slot.partition].getDesired().Has(pair.slot.shard),
		entry.GetShards().Has(pair.slot.shard), !r.getRetention(current).isRetained(entry.Record):
		return errUnneeded
	case !r.config.Store.GetUsage().Writable:
		return store.ErrFull
	case group.group == 0 && r.config.IsUploading(pair.id):
		return errors.New("a gateway is still uploading the blob")
	case group.group == 0:
		pair.record = *entry.Record
	}
	return nil
}

// copyGroups obtains and writes groups, which belong to batch, and sets the err of each.
func (r *Reconciler) copyGroups(ctx context.Context, batch *copyBatch, groups []*groupCopy) {
	missing, part, err := r.requestGroups(ctx, batch, groups)
	defer part.Release()
	payload := part.Payload
	for index, group := range groups {
		switch {
		case err != nil:
			group.err = err
		case missing&(1<<index) != 0:
			group.err = fmt.Errorf("%w: node %s lacks the pair", errSourceFailed, batch.node)
		default:
			size := group.getSize()
			group.err, payload = r.writeCopy(group, payload[:size]), payload[size:]
		}
		if errors.Is(group.err, errInvalidData) {
			r.quarantinePeer(batch.node, group.err)
		}
	}
}

// requestGroups returns the mask of the groups that the source lacks, and a payload of the size of the others.
func (r *Reconciler) requestGroups(ctx context.Context, batch *copyBatch, groups []*groupCopy) (missing uint64, _ rpc.Part, _ error) {
	member, isMember := r.getRoles().view.Committee.GetMember(batch.node)
	if !isMember {
		return 0, rpc.Part{}, fmt.Errorf("%w: node %s has left the cluster", errSourceFailed, batch.node)
	}
	request := wire.GroupsRequest{Shard: groups[0].pair.slot.shard}
	for _, group := range groups {
		request.Items = append(request.Items, wire.GroupItem{ID: group.pair.id, Group: group.group})
	}
	ctx, cancel := context.WithTimeout(ctx, getTransferTimeout(batch.size))
	defer cancel()
	reply, part, err := wire.Call[wire.GroupsReply](ctx, r.config.Client, member, wire.Request{
		Method: wire.MethodGetGroups, Class: rpc.ClassHandover, Priority: copyPriority, Header: request,
	})
	if err != nil {
		return 0, part, fmt.Errorf("%w: %w", errSourceFailed, err)
	}
	r.mutex.Lock()
	r.queue.setLinkRates(batch.source, part.Report.BytesPerSecond, r.config.Client.Endpoint.GetUplinkRate())
	r.mutex.Unlock()
	r.metrics.receivedBytes.WithLabelValues(methodSource).Add(float64(len(part.Payload)))
	expectedSize := 0
	for index, group := range groups {
		if reply.Missing&(1<<index) == 0 {
			expectedSize += group.getSize()
		}
	}
	if len(part.Payload) != expectedSize {
		err = fmt.Errorf("%w: %d groups have %d bytes, expected %d", errInvalidData, len(groups), len(part.Payload), expectedSize)
	}
	return reply.Missing, part, err
}

// writeCopy verifies and writes what a source sent for group.
func (r *Reconciler) writeCopy(group *groupCopy, data []byte) (err error) {
	pair := group.pair
	metadataSize := len(data) - pair.layout.GetPairGroupSize(group.group)
	if pair.metadata == nil {
		if pair.metadata, err = parseMetadata(pair.record, data[:metadataSize]); err != nil {
			return err
		}
	}
	return r.writeGroup(group, data[metadataSize:], methodSource)
}
