package revocation

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// ObtainLease returns a lease on record, if 2f+1 shards hold it or an extension of it, and none has a higher rank. An
// extension that fewer hold may never take effect, and a private reference can then follow without a revocation.
func (c *Collector) ObtainLease(ctx context.Context, record blob.Record) (lease.Lease, error) {
	request := wire.LookupRequest{ID: record.ID, Reference: record.Reference}
	tally, err := c.client.Lookup(ctx, request, func(tally *wire.Tally) bool {
		shardCount := 0
		for _, ballot := range tally.Ballots {
			if ballot.IsLive && ballot.Record.GetRank() == record.GetRank() && ballot.Record.ExpiresAt >= record.ExpiresAt {
				shardCount += ballot.Authoritative.Count()
			}
		}
		return shardCount >= tally.Committee.Params.GetQuorum()
	})
	if err == nil && tally.MinRank > record.GetRank() {
		err = errors.New("a later generation of the reference has begun")
	}
	return lease.Lease{Record: record, Epoch: tally.Committee.Epoch}, err
}

// ObtainLeaseEpoch returns the epoch of a lease that permits all that result does, or 0.
func (c *Collector) ObtainLeaseEpoch(ctx context.Context, result cache.Result) uint64 {
	record, current := result.Record, c.agent.GetCommittee()
	if result.ExpiresAt != record.ExpiresAt || result.IsPrivate != record.IsPrivate() {
		return 0 // It rests on another reference.
	}
	if checkTime, isValid := c.CheckLease(current.Params, record.ID, current.Epoch); !isValid && !checkTime.IsZero() {
		return 0 // Only a lease from a later epoch can be valid.
	}
	granted, err := c.ObtainLease(ctx, record)
	if err != nil {
		return 0
	}
	return granted.Epoch
}

// CheckCachedLease is Feed.CheckLease for a result in the gateway's cache. It leaves a record that expires to the nodes,
// whose answer keeps the expiry in the response current.
func (c *Collector) CheckCachedLease(record *blob.Record, epoch uint64) (checkTime time.Time, isValid bool) {
	current := c.agent.GetCommittee()
	if record.ExpiresAt != blob.NoExpiry || epoch < lease.GetLastGatewayRevocation(current) {
		return time.Time{}, false
	}
	c.MarkNeeded()
	return c.CheckLease(current.Params, record.ID, epoch)
}
