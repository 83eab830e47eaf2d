package copykeeper

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/copystore"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// batchDelay lets further records join the first of a batch, each of which costs a request to every owner.
const batchDelay = 250 * time.Millisecond

// ExchangeLeases stores sealed leases, and returns the records that need one. It waits up to wire.MaxLeaseWait for the first.
func (k *Keeper) ExchangeLeases(ctx context.Context, sealedLeases [][]byte) (records []blob.Record, _ error) {
	k.hasGatewayOnce.Do(func() { close(k.hasGateway) })
	for _, sealed := range sealedLeases {
		granted, err := lease.ParseUnverified(sealed)
		if err != nil {
			return nil, err
		}
		err = k.node.Store.RunBackground(ctx, copystore.HeaderSize, func() error { return k.copies.WriteLease(granted.Record.ID, sealed) })
		if err == nil {
			k.storedLeases.Inc()
			k.queue.resetBackoff(granted.Record.ID)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	select {
	case record := <-k.leaseRequests:
		records = append(records, record)
	case <-time.After(wire.MaxLeaseWait):
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for wait.Sleep(ctx, batchDelay); len(records) < wire.MaxLeaseBatchSize; {
		select {
		case record := <-k.leaseRequests:
			records = append(records, record)
		default:
			return records, nil
		}
	}
	return records, nil
}
