package faultnode

import (
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// maxRememberedPartSize keeps the memory of a CopyReplayer small.
const maxRememberedPartSize = 16 << 10

// CopyReplayer serves a whole copy with its old lease to any audience, and hides the revocations of that lease.
type CopyReplayer struct {
	mutex   sync.Mutex
	replies map[copyKey][]rpc.Reply
}

type copyKey struct {
	id                       blob.ID
	firstStripe, stripeCount int
}

func getCopyKey(call *rpc.Call) (key copyKey, isCopyRead bool) {
	var request wire.CopyRequest
	isCopyRead = call.Method == wire.MethodReadCopy && codec.Unmarshal(call.Header, &request) == nil
	return copyKey{request.ID, request.FirstStripe, request.StripeCount}, isCopyRead
}

// RememberReply keeps the reply to call if that has content of a copy. It replaces
// call.RewritePart for a read of a copy.
func (r *CopyReplayer) RememberReply(call *rpc.Call) {
	key, isCopyRead := getCopyKey(call)
	if !isCopyRead {
		return
	}
	var parts []rpc.Reply
	call.RewritePart = func(header, payload []byte) ([]byte, []byte) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.replies == nil {
			r.replies = map[copyKey][]rpc.Reply{}
		}
		if len(payload) <= maxRememberedPartSize && len(r.replies) < maxRememberedCount {
			parts = append(parts, rpc.Reply{Header: slices.Clone(header), Payload: slices.Clone(payload)})
		}
		if len(parts) >= max(2, len(r.replies[key])) {
			r.replies[key] = parts
		}
		return header, payload
	}
}

// ReplayReply answers a request for revocations, or for a copy that it remembers, and reports whether it has.
func (r *CopyReplayer) ReplayReply(call *rpc.Call) (isAnswered bool) {
	var request wire.RevocationsRequest
	if call.Method == wire.MethodListRevocations && codec.Unmarshal(call.Header, &request) == nil {
		reply := wire.RevocationsReply{Pages: map[int]lease.Page{}}
		for partition := range request.Cursors {
			reply.Pages[partition] = lease.Page{}
		}
		_ = call.Send(codec.Marshal(reply)) // The caller may have left.
		return true
	}
	key, isCopyRead := getCopyKey(call)
	r.mutex.Lock()
	parts := r.replies[key]
	r.mutex.Unlock()
	if !isCopyRead {
		return false
	}
	for _, part := range parts {
		_ = call.Send(part.Header, part.Payload) // The caller may have left.
	}
	return len(parts) > 0
}

// FalsifyReply returns header, the node's true reply to call, with the lies that would renew an ended lease: it
// confirms every record, requests leases for all remembered copies, and replays each with any lease that it gets.
func (r *CopyReplayer) FalsifyReply(call *rpc.Call, header []byte) []byte {
	var confirmation wire.ConfirmRecordsReply
	if call.Method == wire.MethodConfirmRecords && codec.Unmarshal(header, &confirmation) == nil {
		for index := range confirmation.Shards {
			confirmation.Shards[index] = committee.NewFullSet(blob.MaxShardCount)
		}
		return codec.Marshal(confirmation)
	}
	var request wire.ExchangeLeasesRequest
	var reply wire.ExchangeLeasesReply
	if call.Method != wire.MethodExchangeLeases || codec.Unmarshal(call.Header, &request) != nil || codec.Unmarshal(header, &reply) != nil {
		return header
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, parts := range r.replies {
		prefix, _ := wire.ParseCopyPrefix(parts[0].Payload) // An error leaves no lease to parse.
		held, err := lease.ParseUnverified(prefix.Lease)
		if err != nil {
			continue
		}
		if len(reply.Records) < wire.MaxLeaseBatchSize {
			reply.Records = append(reply.Records, held.Record)
		}
		for _, prefix.Lease = range request.Leases {
			if granted, _ := lease.ParseUnverified(prefix.Lease); granted.Record == held.Record {
				r.replies[key] = slices.Concat([]rpc.Reply{{Header: parts[0].Header, Payload: prefix.Bytes()}}, parts[1:])
			}
		}
	}
	return codec.Marshal(reply)
}
