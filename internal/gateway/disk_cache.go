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
		IsBlocked:     g.isBlocked,
		HasRevocation: g.hasRevocation, IsPublic: g.isPublic, Logger: g.config.Logger, Registerer: g.config.Registerer,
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

// isPublic makes the liveness check of a HEAD without a token.
func (g *Gateway) isPublic(ctx context.Context, id blob.ID) (bool, error) {
	c := g.config.GetCommittee()
	if c == nil {
		return false, errNoCommittee
	}
	reader := g.fetcher.NewReader(ctx, fetch.ReadRequest{
		ID: id, Params: c.Params, ArrivalTime: time.Now(), IsBackground: true, GetRanges: func(int64) []fetch.Range { return nil },
	})
	defer reader.Close()
	_, err := reader.Open()
	if errors.Is(err, liveness.ErrNotFound) || errors.Is(err, fetch.ErrBlocked) {
		return false, nil
	}
	return err == nil, err
}
