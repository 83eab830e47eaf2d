package copykeeper

import (
	"context"
	"hash/fnv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

const (
	// A scan renews the leases of minRenewalAge epochs or more. If eras are short, the next one follows after scanEpochs
	// epochs. That leaves 9 epochs of a lease for retries.
	scanEpochs    = lease.WindowEpochs / 2
	minRenewalAge = lease.WindowEpochs / 6
	// The floor ends leases too. If eras are short, a scan follows after scanEraCount of them, and renews from renewalEraCount.
	scanEraCount, renewalEraCount = 3, 1
	// meanScanInterval is shorter than the default era, so these scans renew the leases before any epoch has to. They also
	// find the copies that lacked room, or whose checks were given up.
	meanScanInterval = 6 * time.Hour
	// scanRetryDelay is the wait for a fresh index, or for the end of pending pairs.
	scanRetryDelay = 2 * time.Second
	// scanPageSize blobs are listed at a time, so that no iterator of the index waits for the network.
	scanPageSize = 1024
)

// scanState describes the last scan of one partition.
type scanState struct {
	epoch uint64
	// nextScanTime is random, which spreads the scans of partitions and nodes.
	nextScanTime time.Time
}

func newScanState(epoch uint64) scanState {
	return scanState{epoch, time.Now().Add(assignment.DrawDelay(meanScanInterval))}
}

func (k *Keeper) getScannedShards(partition int) committee.ShardSet {
	if shards := k.scannedShards[partition].Load(); shards != nil {
		return *shards
	}
	return committee.ShardSet{}
}

// scanDuePartitions scans the slots that have become complete, and those with old leases or deferred builds. It returns the delay until the next call.
func (k *Keeper) scanDuePartitions(ctx context.Context, _ *assignment.Roles) time.Duration {
	delay := meanScanInterval / 16
	for partition := 0; partition < len(k.scans) && ctx.Err() == nil; partition++ {
		roles, state := k.node.GetRoles(), &k.scans[partition]
		owned, routingState := roles.Partitions[partition].Owned, roles.View.RoutingState
		scanned := k.getScannedShards(partition).Intersect(owned)
		k.scannedShards[partition].Store(&scanned)
		var due committee.ShardSet
		if owned.IsEmpty() || state.nextScanTime.IsZero() {
			*state = newScanState(roles.GetEpoch())
		}
		if remaining := time.Until(state.nextScanTime); remaining > 0 {
			delay = min(delay, remaining)
		}
		isRenewal := k.isRenewalDue(partition, roles.View.Committee)
		if isRenewal {
			due = owned // A slot with a lost pair is never complete.
		} else if routingState.Epoch != 0 {
			due = owned.Subtract(scanned).Subtract(routingState.IncompleteSlots[partition])
		}
		resumesBuilds := k.hasDeferredBuilds[partition].Load()
		if resumesBuilds && k.backfiller.GetPendingDuration() > 0 {
			resumesBuilds, delay = false, min(delay, scanRetryDelay)
		}
		if resumesBuilds {
			due = due.Union(scanned)
		}
		if due.IsEmpty() || roles.View.Committee.GetFormat() < committee.ReferenceFormat {
			continue
		}
		if !k.node.IsFresh(partition) {
			delay = min(delay, scanRetryDelay)
			continue
		}
		// A record that is merged from now on is checked by itself.
		k.scannedShards[partition].Store(new(scanned.Union(due.Subtract(routingState.IncompleteSlots[partition]))))
		if isRenewal {
			*state = newScanState(roles.GetEpoch())
		}
		if resumesBuilds {
			k.hasDeferredBuilds[partition].Store(false)
		}
		if err := k.scanShards(ctx, partition, due); err != nil {
			k.node.LogStoreFailure("the scan for whole copies failed", "partition", partition, "error", err)
		}
	}
	return delay
}

func (k *Keeper) isRenewalDue(partition int, current *committee.Committee) bool {
	hash := fnv.New32a()
	hash.Write([]byte(k.node.Self))
	state := k.scans[partition]
	return !time.Now().Before(state.nextScanTime) ||
		max(lease.GetLastGatewayRevocation(current), current.GetIntactEpoch(), current.GetFirstEpoch(scanEraCount)) > state.epoch ||
		areLeasesExpiring(current, state.epoch, (uint64(hash.Sum32())+uint64(partition))%scanEpochs)
}

// areLeasesExpiring reports whether the leases that a scan in scanEpoch has left approach lease.GetWindowStart. Those of the
// present era cannot. Those of the previous one can once the next era starts, so their renewal is due epochOffset epochs into
// the present one, which spreads the renewals of partitions and nodes.
func areLeasesExpiring(current *committee.Committee, scanEpoch, epochOffset uint64) bool {
	minLeaseEpoch := max(scanEpoch+1, minRenewalAge) - minRenewalAge
	return current.Epoch >= scanEpoch+scanEpochs && (current.EraStartTime.IsZero() || minLeaseEpoch < current.GetFirstEpoch(1) ||
		minLeaseEpoch < current.GetEraEpoch() && current.Epoch >= current.GetEraEpoch()+epochOffset)
}

func (k *Keeper) scanShards(ctx context.Context, partition int, shards committee.ShardSet) error {
	var checks errgroup.Group
	checks.SetLimit(checkConcurrency)
	for after := (*blob.ID)(nil); ; {
		var ids []blob.ID
		err := k.node.Store.ScanEntriesAfter(partition, after, func(entry store.Entry) bool {
			if shards.Has(k.getSlot(entry.ID).Shard) && k.needsCopy(entry) {
				ids = append(ids, entry.ID)
			}
			return len(ids) < scanPageSize && ctx.Err() == nil
		})
		for _, id := range ids {
			checks.Go(func() error {
				if ctx.Err() == nil && !k.checkBlob(ctx, id) {
					k.queue.addEntry(id, retryBackoff.MinDelay)
				}
				return nil
			})
		}
		if _ = checks.Wait(); err != nil || len(ids) < scanPageSize {
			return err
		}
		after = &ids[len(ids)-1]
	}
}
