package copykeeper

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/copystore"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

const (
	// maxExaminedRecordCount limits the search for a blob's latest revocation. A gateway reports one that it misses.
	maxExaminedRecordCount = 1024
	// maxBuildDelay is how long pending pairs may block a build, and with it the checks that only need a lease.
	maxBuildDelay = 30 * time.Second
)

var errBuildDeferred = errors.New("pairs have been pending for over maxBuildDelay")

// checkBlob builds the copy of blob id and requests its lease, as far as either is needed. It reports whether neither was.
// Otherwise a later check must confirm the outcome. A deferred build counts as settled, since a scan repeats it.
func (k *Keeper) checkBlob(ctx context.Context, id blob.ID) (isSettled bool) {
	entry, err := k.node.Store.GetEntry(id)
	if err != nil || !k.needsCopy(entry) {
		return err == nil
	}
	// A public reference serves every reader. Of private ones, only that which expires last gets the lease.
	entry, record, err := k.node.Store.FindVisibleRecord(id, entry.Record.Reference.Owner, k.node.Now())
	if err != nil || record == nil {
		return err == nil
	}
	var sealed []byte
	err = k.node.Store.RunBackground(ctx, copystore.HeaderSize, func() (err error) {
		sealed, err = k.copies.ReadLease(id, record.Size)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, copystore.ErrDamaged) {
		if !k.AcceptsCopy(id) {
			return !k.node.Store.GetUsage().HasFailedDisk()
		}
		if err = k.buildCopy(ctx, entry, record); errors.Is(err, errBuildDeferred) {
			if !k.hasDeferredBuilds[k.getSlot(id).Partition].Swap(true) {
				wait.SendSignal(k.scanSignal)
			}
			return true
		}
	}
	if err != nil {
		return false
	}
	minEpoch, current := k.getFirstValidEpoch(entry), k.node.Agent.GetCommittee()
	held, err := lease.ParseUnverified(sealed)
	if err == nil && held.IsEquivalent(*record) && held.Epoch >= max(minEpoch, lease.GetLastGatewayRevocation(current), current.GetIntactEpoch()) &&
		held.Epoch <= current.Epoch && current.Epoch-held.Epoch < minRenewalAge && held.Epoch >= current.GetFirstEpoch(renewalEraCount) {
		return true
	}
	if minEpoch <= current.Epoch {
		select {
		case k.leaseRequests <- *record:
		case <-ctx.Done():
		}
	}
	return false
}

func (k *Keeper) needsCopy(entry store.Entry) bool {
	slot := k.getSlot(entry.ID)
	return entry.Record != nil && entry.Record.IsLive(k.node.Now()) && k.hasCopySize(entry.Record.Size) &&
		k.node.GetRoles().Partitions[slot.Partition].Owned.Has(slot.Shard)
}

// getFirstValidEpoch returns the first epoch whose leases no record of entry revokes.
func (k *Keeper) getFirstValidEpoch(entry store.Entry) (epoch uint64) {
	recordCount := 0
	_, _ = k.node.Store.ScanBlobRecords(entry, nil, func(record blob.Record) bool { // An error only omits records.
		if lease.IsRevoking(record) {
			epoch = max(epoch, record.Epoch+1)
		}
		recordCount++
		return recordCount < maxExaminedRecordCount
	})
	return epoch
}

// buildCopy stores a copy without a lease. It needs the node's own pair, so a copy never precedes the durable data.
func (k *Keeper) buildCopy(ctx context.Context, entry store.Entry, record *blob.Record) error {
	slot := k.getSlot(entry.ID)
	if !entry.GetShards().Has(slot.Shard) {
		return store.ErrNotFound
	}
	if err := k.waitForCores(ctx, int(record.Size)+k.node.Params.GetDecodeThreshold()*bandwidth.CallCost); err != nil {
		return err
	}
	reader, err := k.node.Store.OpenPair(entry, slot.Shard)
	if err != nil {
		return err
	}
	data, err := reader.ReadMetadata()
	if reader.Close(); err != nil {
		return err
	}
	metadata, err := repair.ParseMetadata(record, slices.Clone(data))
	if bufferpool.Put(data); err != nil {
		return err
	}
	content, err := k.repairer.DecodeContent(ctx, slot, record, metadata)
	if err != nil {
		return err
	}
	k.builtBytes.Add(float64(len(content)))
	return k.StoreCopy(ctx, entry.ID, nil, content)
}

// waitForCores returns once the pacer admits a build of size bytes, or else errBuildDeferred or the error of ctx.
func (k *Keeper) waitForCores(ctx context.Context, size int) error {
	for {
		remaining := maxBuildDelay - k.backfiller.GetPendingDuration()
		if remaining <= 0 {
			return errBuildDeferred
		}
		waitCtx, cancel := context.WithTimeout(ctx, remaining)
		err := k.node.Client.Endpoint.WaitForCores(waitCtx, size)
		if cancel(); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// RepairCopy follows a gateway's report that the content or the lease of a copy is invalid.
func (k *Keeper) RepairCopy(ctx context.Context, id blob.ID, isContentDamaged bool) error {
	if !k.holdsCopySlot(id) {
		return nil
	}
	defer k.ScheduleCheck(id)
	return k.node.Store.RunBackground(ctx, copystore.HeaderSize, func() error {
		if isContentDamaged || k.copies.WriteLease(id, nil) != nil {
			k.copies.RemoveCopy(id)
		}
		return nil
	})
}
