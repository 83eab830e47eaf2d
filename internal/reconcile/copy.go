package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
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
	for _, pair := range missing {
		if r.queue.add(pair) {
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
		r.queue.startAttempt(pair, r.getSources(current, pair.slot), false)
	}
	r.queue.updateOffload(now)
	for _, group := range r.queue.takeCopies(now) {
		copyContext := r.queue.getCopyContext(ctx, group)
		r.waitGroup.Go(func() { r.runCopy(copyContext, group) })
	}
	r.queue.cancelSlowCopies(now)
	for {
		batch := r.queue.takeRepairBatch(now)
		if batch == nil {
			return copyTickInterval
		}
		r.waitGroup.Go(func() { r.runRepair(ctx, batch) })
	}
}

// runCopy copies group from its first source, or passes it on to the next.
func (r *Reconciler) runCopy(ctx context.Context, group *groupCopy) {
	source, startedAt := group.sources[0], time.Now()
	err := r.prepareGroup(group)
	if err == nil {
		err = r.copyGroup(ctx, group, source)
	}
	if errors.Is(err, errInvalidData) {
		r.quarantinePeer(source, err)
	}
	isRequeued := errors.Is(err, errSourceFailed) || errors.Is(err, errInvalidData)

	r.mutex.Lock()
	r.queue.finishCopy(group, err == nil, time.Since(startedAt), time.Now())
	if isRequeued {
		group.sources = group.sources[1:]
		r.queue.push(group.group > 0, group)
	}
	r.mutex.Unlock()
	r.copySignal.notify()
	if !isRequeued {
		r.finishGroup(group, err)
	}
}

// prepareGroup returns an error if group should not be transferred now. For group 0, it loads the
// pair's current record.
func (r *Reconciler) prepareGroup(group *groupCopy) error {
	pair, current := group.pair, r.getRoles()
	r.mutex.Lock()
	err := pair.err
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

func (r *Reconciler) copyGroup(ctx context.Context, group *groupCopy, source committee.NodeID) error {
	pair := group.pair
	member, isMember := r.getRoles().view.Committee.GetMember(source)
	if !isMember {
		return fmt.Errorf("%w: node %s has left the cluster", errSourceFailed, source)
	}
	request := wire.PairRequest{ID: pair.id, Shard: pair.slot.shard, Group: group.group, Parts: wire.PartPrimaries | wire.PartSecondaries}
	if group.group == 0 {
		request.Parts |= wire.PartMetadata
	}
	ctx, cancel := context.WithTimeout(ctx, getTransferTimeout(group.getSize()))
	defer cancel()
	reply, part, err := wire.Call[wire.PairReply](ctx, r.config.Client, member, wire.Request{
		Method: wire.MethodGetPair, Class: rpc.ClassHandover, Header: request,
	})
	if err != nil {
		return fmt.Errorf("%w: %w", errSourceFailed, err)
	}
	defer part.Release()
	r.mutex.Lock()
	r.queue.setLinkRates(source, part.Report.BytesPerSecond, r.config.Client.Endpoint.GetUplinkRate())
	r.mutex.Unlock()
	r.metrics.receivedBytes.WithLabelValues(methodSource).Add(float64(len(part.Payload)))
	if reply.IsMissing {
		return fmt.Errorf("%w: node %s lacks the pair", errSourceFailed, source)
	}
	if len(part.Payload) != group.getSize() {
		return fmt.Errorf("%w: group %d of blob %s has %d bytes, expected %d",
			errInvalidData, group.group, pair.id, len(part.Payload), group.getSize())
	}
	metadataSize := len(part.Payload) - pair.layout.PairGroupSize(group.group)
	if pair.metadata == nil {
		if pair.metadata, err = parseMetadata(pair.record, part.Payload[:metadataSize]); err != nil {
			return err
		}
	}
	return r.writeGroup(group, part.Payload[metadataSize:], methodSource)
}

// parseMetadata returns a copy of data as metadata, if record names it.
func parseMetadata(record blob.Record, data []byte) (*blob.Metadata, error) {
	metadata, err := blob.ParseMetadata(slices.Clone(data))
	if err != nil || metadata.Hash() != record.MetadataHash {
		return nil, fmt.Errorf("%w: the metadata of blob %s does not match its record", errInvalidData, record.ID)
	}
	return metadata, nil
}

// writeGroup verifies pairGroup and writes it. The pair's metadata is already set.
func (r *Reconciler) writeGroup(group *groupCopy, pairGroup []byte, method string) (err error) {
	pair := group.pair
	if pair.writer == nil {
		if pair.writer, err = r.config.Store.CreatePair(pair.metadata, pair.slot.shard, pair.record.Generation); err != nil {
			return err
		}
	}
	err = pair.writer.WriteGroup(group.group, pairGroup)
	if errors.Is(err, blob.ErrMismatch) {
		return fmt.Errorf("%w: %w", errInvalidData, err)
	}
	if err == nil {
		r.metrics.addRestored(method, group.getSize())
	}
	return err
}

// finishGroup records the outcome of group. After the pair's last group it stores the pair, or
// schedules another attempt.
func (r *Reconciler) finishGroup(group *groupCopy, err error) {
	pair := group.pair
	r.mutex.Lock()
	isAttemptOver := r.queue.finishGroup(group, err)
	err = pair.err
	r.mutex.Unlock()
	r.copySignal.notify()
	if !isAttemptOver {
		return
	}
	if err == nil {
		err = r.commitPair(pair)
	} else if pair.writer != nil {
		pair.writer.Abort()
	}
	if err != nil && !errors.Is(err, errUnneeded) {
		r.config.Logger.Debug("cannot obtain a pair", "blob", pair.id, "shard", pair.slot.shard, "error", err)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasLost := pair.state == stateLost
	if r.queue.finishAttempt(pair, err, time.Now()); pair.state == stateLost && !wasLost {
		r.config.Logger.Error("a blob cannot be rebuilt; upload it again or delete it", "blob", pair.id, "shard", pair.slot.shard)
	}
	if r.partitions[pair.slot.partition].scan.isTruncated {
		r.scanSignal.notify()
	}
	// A report that the pacer refuses travels with a later one, or with the next heartbeat.
	counts := r.queue.slotCounts[pair.slot]
	if counts[stateUntried]+counts[stateFailed] == 0 && (len(r.queue.pairs) == len(r.queue.waiting) || r.pacer.reports.Allow()) {
		r.config.Agent.ReportNow()
	}
}

func (r *Reconciler) commitPair(pair *pairCopy) error {
	guard := r.GetGuard(pair.slot.partition)
	guard.Lock()
	defer guard.Unlock()
	if err := pair.writer.Commit(); err != nil {
		return err
	}
	// A tombstone that arrived during the copy found no pair to delete.
	if entry, err := r.config.Store.GetEntry(pair.id); err != nil || entry.Record == nil || *entry.Record != pair.record {
		r.CheckBlob(pair.id)
	}
	return nil
}
