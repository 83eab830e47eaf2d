package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/diskcache"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

// diskQueueDivisor limits the stripes that wait for the disk to that part of Config.MemoryBytes, in addition to it.
const diskQueueDivisor = 4

// newDiskCache returns nil unless the gateway has one.
func (g *Gateway) newDiskCache() *diskcache.Cache {
	if g.config.DiskCacheBytes == 0 {
		return nil
	}
	return diskcache.New(diskcache.Config{
		Directory: g.config.DiskCacheDirectory, Capacity: g.config.DiskCacheBytes, QueueCapacity: g.config.MemoryBytes / diskQueueDivisor,
		IsBlocked: g.isBlocked, HasRevocation: g.hasRevocation, HasFeedGap: g.hasFeedGap, GetPublicExpiry: g.getPublicExpiry,
		GetEpoch: func() uint64 {
			if c := g.config.GetCommittee(); c != nil {
				return c.Epoch
			}
			return 0
		},
		Logger: g.config.Logger, Registerer: g.config.Registerer,
	})
}

// hasRevocation reports whether the revocation feed names id. In a gateway, it makes the feed current for the next call.
func (g *Gateway) hasRevocation(id blob.ID) bool {
	switch c := g.config.GetCommittee(); {
	case c == nil || c.GetFormat() < committee.ReferenceFormat:
	case g.config.Upstream != nil:
		return g.config.Upstream.HasRevocation(c.Params, id)
	case g.config.Revocations != nil:
		g.config.Revocations.MarkNeeded()
		return g.config.Revocations.HasRevocation(c.Params, id)
	}
	return false
}

// hasFeedGap reports whether the feed has been polled, and yet cannot rule out a deletion of id from firstEpoch on.
func (g *Gateway) hasFeedGap(id blob.ID, firstEpoch uint64) bool {
	var checkTime time.Time
	var isValid bool
	switch c := g.config.GetCommittee(); {
	case c == nil || c.GetFormat() < committee.ReferenceFormat:
	case g.config.Upstream != nil:
		checkTime, isValid = g.config.Upstream.CheckLease(id, firstEpoch)
	case g.config.Revocations != nil:
		checkTime, isValid = g.config.Revocations.CheckLease(c.Params, id, firstEpoch)
	}
	return !checkTime.IsZero() && !isValid
}

// getPublicExpiry makes the liveness check of a HEAD without a token.
func (g *Gateway) getPublicExpiry(ctx context.Context, id blob.ID) (expiresAt int64, _ error) {
	c := g.config.GetCommittee()
	if c == nil {
		return 0, errNoCommittee
	}
	reader := g.fetcher.NewReader(ctx, fetch.ReadRequest{
		ID: id, Params: c.Params, ArrivalTime: time.Now(), IsBackground: true, GetRanges: func(int64) []fetch.Range { return nil },
	})
	defer reader.Close()
	result, err := reader.Open()
	if errors.Is(err, liveness.ErrNotFound) || errors.Is(err, fetch.ErrBlocked) {
		return 0, nil
	}
	return result.ExpiresAt, err
}
