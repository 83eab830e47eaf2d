package release

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// offer presents pairs of one slot to its owner, in as many requests as their records need.
type offer struct {
	source    *assignment.Node
	committee *committee.Committee
	// request has the items that are not yet sent.
	request wire.ConfirmRequest
	// isRefused has the blobs with an item that the owner did not confirm.
	isRefused map[blob.ID]bool
	// unknownRecords has the records of wire.ConfirmReply.UnknownItems.
	unknownRecords map[blob.ID][]blob.Record
}

func newOffer(source *assignment.Node, c *committee.Committee, slot assignment.Slot) *offer {
	request := wire.ConfirmRequest{Partition: slot.Partition, Shard: slot.Shard, Epoch: c.Epoch}
	return &offer{source, c, request, map[blob.ID]bool{}, map[blob.ID][]blob.Record{}}
}

// addEntry offers the pair of entry once for each record that keeps it. The owner would otherwise collect the pair
// while a reference that only the source knows is live.
func (o *offer) addEntry(ctx context.Context, entry store.Entry) error {
	sendError := o.addItem(ctx, entry.ID, entry.Record)
	if sendError != nil || entry.GetRecordCount() <= 1 {
		return sendError
	}
	_, err := o.source.Store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
		if !record.IsTombstone() && record != *entry.Record {
			sendError = o.addItem(ctx, entry.ID, &record)
		}
		return sendError == nil
	})
	return cmp.Or(err, sendError)
}

func (o *offer) addItem(ctx context.Context, id blob.ID, record *blob.Record) error {
	o.request.Items = append(o.request.Items, wire.ConfirmItem{ID: id, Record: record})
	if len(o.request.Items) < wire.MaxPageRecords {
		return nil
	}
	return o.sendItems(ctx)
}

// sendItems sends the waiting items, if there are any, and adds the answers to isRefused.
func (o *offer) sendItems(ctx context.Context) error {
	request := o.request
	if o.request.Items = nil; len(request.Items) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, assignment.PageTimeout)
	defer cancel()
	owner, _ := o.committee.GetMember(o.committee.GetSlot(request.Partition, request.Shard).Owner)
	reply, _, err := wire.Call[wire.ConfirmReply](ctx, o.source.Client, owner, wire.Request{
		Method: wire.MethodConfirm, Class: rpc.ClassRepair, Header: request,
	})
	switch {
	case err != nil:
		return err
	case reply.Epoch != o.committee.Epoch:
		return assignment.ErrEpochChanged
	case len(reply.IsReleasable) != len(request.Items):
		return fmt.Errorf("the owner answered %d of %d items", len(reply.IsReleasable), len(request.Items))
	}
	for index, isReleasable := range reply.IsReleasable {
		if item := request.Items[index]; !isReleasable {
			o.isRefused[item.ID] = true
		} else if item.Record != nil && slices.Contains(reply.UnknownItems, index) {
			o.unknownRecords[item.ID] = append(o.unknownRecords[item.ID], *item.Record)
		}
	}
	return nil
}
