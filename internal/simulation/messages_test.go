package simulation

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// ackAuditPercent is the share of acknowledgements that are checked against the node's disk.
const ackAuditPercent = 2

// message describes a request that has arrived at a node.
type message struct {
	from, to string
	method   uint8
	header   []byte
}

// messageFilter sees a request before the node does. It may block to delay the
// request, at most until replaced is closed. The request fails if it returns false.
type messageFilter struct {
	apply    func(m message, replaced <-chan struct{}) (isDelivered bool)
	replaced chan struct{}
}

func (w *world) setFilter(apply func(m message, replaced <-chan struct{}) bool) {
	if previous := w.filter.Swap(&messageFilter{apply, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

func (w *world) clearFilter() { w.setFilter(func(message, <-chan struct{}) bool { return true }) }

// refuseMessages fails the requests that match, until the filter is replaced.
func (w *world) refuseMessages(matches func(message) bool) {
	w.setFilter(func(m message, _ <-chan struct{}) bool { return !matches(m) })
}

// delayRandomMessages holds back a share of the requests, which reorders them even on one connection.
func (w *world) delayRandomMessages(percent int, maxDelay time.Duration) {
	seed := w.random.Uint64()
	w.setFilter(func(m message, replaced <-chan struct{}) bool {
		// The draw depends only on the seed, the request and the time, not on the order of goroutines.
		random := rand.New(rand.NewPCG(seed^uint64(time.Now().UnixNano()), uint64(m.to[0])<<16|uint64(m.from[len(m.from)-1])<<8|uint64(m.method)))
		if random.IntN(100) < percent {
			select {
			case <-time.After(time.Duration(random.Int64N(int64(maxDelay)))):
			case <-replaced:
			}
		}
		return true
	})
}

// interceptCalls applies the filter and the node's lies to its handler, and checks its honest replies.
func (n *nodeHost) interceptCalls(p *process, handle rpc.Handler) rpc.Handler {
	return func(ctx context.Context, call *rpc.Call) error {
		w := n.world
		m, filter, isRefused := message{call.Peer.ID, n.peer.ID, call.Method, call.Header}, w.filter.Load(), w.roundFilter.Load()
		if isRefused != nil && (*isRefused)(m) || filter != nil && !filter.apply(m, filter.replaced) || p.isDead.Load() {
			return errUnreachable
		} else if w.hasExternalClients {
			return handle(ctx, call)
		}
		if request, isCommit := decodeIf[wire.CommitRequest](call.Method == wire.MethodCommit, call.Header); isCommit {
			w.observeRecord(request.Record)
		}
		lookup, _ := decodeIf[wire.LookupRequest](call.Method == wire.MethodLookup, call.Header)
		if lookup.Reservation != nil {
			w.observeReservation(lookup.ID, *lookup.Reservation)
		}
		if record := cmp.Or(lookup.Intent, lookup.Ending); record != nil {
			w.observeIntent(*record)
		} else if lookup.Precondition != nil {
			w.observeDoubt(lookup.ID)
		}
		if lies := n.chargeContinuousFaults(p); lies != 0 {
			return n.serveLies(ctx, p, lies, call, handle)
		}
		if call.Method != wire.MethodRead && call.Method != wire.MethodReadCopy {
			fencedEpoch := n.fencedEpoch.Load()
			call.RewritePart = func(header, payload []byte) ([]byte, []byte) {
				if !p.isDead.Load() {
					n.checkReply(p, call, header, fencedEpoch)
				}
				return header, payload
			}
		}
		n.copies.RememberReply(call)
		return handle(ctx, call)
	}
}

func decodeIf[T any](condition bool, header []byte) (value T, isDecoded bool) {
	isDecoded = condition && codec.Unmarshal(header, &value) == nil
	return value, isDecoded
}

// checkReply checks a reply of an honest node, which had named fencedEpoch before the call arrived.
func (n *nodeHost) checkReply(p *process, call *rpc.Call, header []byte, fencedEpoch uint64) {
	w := n.world
	stamp, _ := decodeIf[wire.Stamp](true, header)
	if stamp.Epoch < fencedEpoch {
		w.reportViolation("fence: node %s answered method %d in epoch %d after epoch %d", n.id, call.Method, stamp.Epoch, fencedEpoch)
	}
	for current := fencedEpoch; current < stamp.Epoch && !n.fencedEpoch.CompareAndSwap(current, stamp.Epoch); {
		current = n.fencedEpoch.Load()
	}
	if reply, isCommit := decodeIf[wire.CommitReply](call.Method == wire.MethodCommit, header); isCommit && reply.Acknowledgement != nil {
		request, _ := decodeIf[wire.CommitRequest](true, call.Header)
		if reply.Acknowledgement.Epoch < fencedEpoch {
			w.reportViolation("fence: node %s acknowledged for epoch %d after epoch %d", n.id, reply.Acknowledgement.Epoch, fencedEpoch)
		}
		n.checkAcknowledgement(p, request.Record, *reply.Acknowledgement)
	}
	if vote, isVote := decodeIf[wire.Vote](call.Method == wire.MethodLookup, header); isVote {
		request, _ := decodeIf[wire.LookupRequest](true, call.Header)
		n.checkVote(p, request.ID, request.Reference, vote)
	}
}

// checkAcknowledgement checks I1 and I2, and records that the acknowledged pairs must be kept.
func (n *nodeHost) checkAcknowledgement(p *process, record blob.Record, ack committee.Acknowledgement) {
	w := n.world
	partition := w.params.GetPartition(record.ID)
	var content *diskContent
	var sourceShards committee.ShardSet
	if (uint64(record.Signature[0])<<8|uint64(ack.Signature[0]))%100 < ackAuditPercent {
		// The sources are read first, because they release a pair only after the owner has it.
		sourceShards = w.getShardsAtSources(record, ack)
		content = w.readDisk(p.disk)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if owned := w.committees[ack.Epoch].GetOwnedShards(n.id, partition); !ack.Shards.Subtract(owned).IsEmpty() {
		w.reportViolation("I1: node %s acknowledged shards %v that it does not own in epoch %d", n.id, ack.Shards, ack.Epoch)
	}
	if era := w.committees[ack.Epoch].Era; record.GetRank() < era.GetBase() {
		w.reportViolation("floor: node %s acknowledged rank %d in era %d", n.id, record.GetRank(), era)
	}
	history := w.blobs[record.ID]
	history.addPromises(record, ack.Shards)
	sent := history.addSentRecord(record)
	sent.holders = append(sent.holders, n)
	shards := ack.Shards.Subtract(w.failedShards[partition])
	if content == nil || shards.IsEmpty() || p.isDead.Load() {
		return
	}
	durable := content.entries[record.ID]
	if !includesRecord(durable.records, record) {
		w.reportViolation("I2: node %s acknowledged a record of %s that is not durable", n.id, history.name)
	} else if history.isPromised(record) && !shards.Subtract(durable.shards).Subtract(sourceShards).IsEmpty() {
		w.reportViolation("I2: node %s acknowledged a pair of %s that is not durable", n.id, history.name)
	}
}

// checkVote checks the index sync (I1, I8). A node that votes knows every certificate from before
// its process started and, if it is a new owner, every certificate of earlier epochs.
func (n *nodeHost) checkVote(p *process, id blob.ID, reference blob.Reference, vote wire.Vote) {
	w := n.world
	w.mutex.Lock()
	defer w.mutex.Unlock()
	history, c, partition := w.blobs[id], w.committees[vote.Epoch], w.params.GetPartition(id)
	if vote.Authoritative.IsEmpty() || history == nil { // A sample of the clocks names no blob.
		return
	}
	if vote.Record != nil && history.isRevived(c, *vote.Record) {
		w.reportViolation("floor: node %s votes in era %d with the deleted record of rank %d of %s", n.id, c.Era, vote.Record.GetRank(), history.name)
	}
	isNewOwner := slices.ContainsFunc(slices.Collect(vote.Authoritative.Subtract(w.failedShards[partition]).All()), func(shard int) bool {
		return c.GetSlot(partition, shard).Voter != n.id
	})
	for _, certificate := range history.certificates {
		if certified := certificate.Record.Reference; certified != reference && certified != blob.AllReferences || history.mayBeDropped(c, certificate.Record) {
			continue
		}
		isKnown := vote.Record != nil && !isOlder(*vote.Record, certificate.Record)
		precedesStart := certificate.Epoch <= vote.Epoch && certificate.receivedAt.Before(p.startTime)
		if !isKnown && (precedesStart || c.IsOld(&certificate.Record) || isNewOwner && certificate.Epoch < vote.Epoch) {
			w.reportViolation("I1: node %s votes in epoch %d without the record of %s that was certified in epoch %d",
				n.id, vote.Epoch, history.name, certificate.Epoch)
		}
	}
}
