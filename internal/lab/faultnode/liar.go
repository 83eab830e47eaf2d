package faultnode

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxRememberedCount bounds each map of a Liar.
const maxRememberedCount = 1 << 14

// Liar changes the replies of a node as its Switch says.
type Liar struct {
	Switch Switch

	copies CopyReplayer
	mutex  sync.Mutex
	// oldestRecords has the first record of each blob that the node sent, while honest or not.
	oldestRecords map[blob.ID]blob.Record
	// previousRecord and previousPayloads, by length, come from earlier replies.
	previousRecord   blob.Record
	previousPayloads map[int][]byte
}

// Wrap returns a handler that lies.
func (l *Liar) Wrap(handler rpc.Handler) rpc.Handler {
	l.oldestRecords, l.previousPayloads = map[blob.ID]blob.Record{}, map[int][]byte{}
	return func(ctx context.Context, call *rpc.Call) error {
		fault, isFirstPart := l.Switch.GetFault(), true
		if fault == StaleIndex && l.copies.ReplayReply(call) {
			return nil
		}
		call.RewritePart = func(header, payload []byte) ([]byte, []byte) {
			if fault == StaleIndex {
				header = l.copies.FalsifyReply(call, header)
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if isFirstPart {
				header = l.rewriteHeader(fault, call, header)
			}
			isFirstPart = false
			if fault == FlippedBits && rand.IntN(8) == 0 {
				flipRandomBit(header)
			}
			return header, l.rewritePayload(fault, call.Method, payload)
		}
		if fault == "" {
			l.copies.RememberReply(call)
		}
		return handler(ctx, call)
	}
}

func flipRandomBit(data []byte) {
	if len(data) > 0 {
		data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
	}
}

func (l *Liar) rewritePayload(fault Fault, method uint8, payload []byte) []byte {
	switch {
	case fault == FlippedBits:
		flipRandomBit(payload)
	case fault == FalseAbsence && method == wire.MethodGetDigests:
		clear(payload)
	case fault == WrongMetadata && len(payload) <= 64<<10:
		previous, isKnown := l.previousPayloads[len(payload)]
		if isKnown || len(l.previousPayloads) < maxRememberedCount {
			l.previousPayloads[len(payload)] = slices.Clone(payload)
		}
		copy(payload, previous)
	}
	return payload
}

// rewriteRecord returns the record to send instead of record. Either may be nil.
func (l *Liar) rewriteRecord(fault Fault, record *blob.Record) *blob.Record {
	if record == nil {
		return nil
	}
	oldest, isKnown := l.oldestRecords[record.ID]
	if !isKnown && len(l.oldestRecords) < maxRememberedCount {
		l.oldestRecords[record.ID] = *record
	}
	forged := l.previousRecord
	l.previousRecord = *record
	switch {
	case fault == FalseAbsence, fault == StaleIndex && !isKnown:
		return nil
	case fault == StaleIndex:
		return &oldest
	case fault != WrongMetadata:
		return record
	}
	if choice := rand.IntN(4); choice > 0 { // Otherwise it is a validly signed record of another blob.
		forged = *record
		forged.Size /= int64(choice)
		forged.Generation += uint32(choice % 2) // An odd generation is a tombstone.
	}
	return &forged
}

func (l *Liar) rewriteHeader(fault Fault, call *rpc.Call, header []byte) []byte {
	hidesRecords := fault == FalseAbsence || fault == StaleIndex
	switch call.Method {
	case wire.MethodLookup:
		return editHeader(header, func(vote *wire.Vote) {
			vote.Record, vote.Visible = l.rewriteRecord(fault, vote.Record), l.rewriteRecord(fault, vote.Visible)
			if hidesRecords {
				vote.IsLive, vote.IsFresh = vote.Record != nil && !vote.Record.IsTombstone(), true
				vote.Authoritative, vote.Bound = committee.NewFullSet(256), nil
			}
		})
	case wire.MethodStore:
		return editHeader(header, func(reply *wire.StoreReply) {
			if hidesRecords && reply.Vote != nil {
				reply.Vote = &wire.Vote{Stamp: reply.Stamp, Authoritative: committee.NewFullSet(256)}
			}
		})
	case wire.MethodRead:
		var request wire.ReadRequest
		_ = codec.Unmarshal(call.Header, &request) // The node has decoded it already.
		return editHeader(header, func(status *wire.ReadStatus) {
			status.Record, status.IsFresh = l.rewriteRecord(fault, status.Record), status.IsFresh || hidesRecords
			if oldest, isKnown := l.oldestRecords[request.ID]; fault == StaleIndex && isKnown && !oldest.IsTombstone() {
				status.Record, status.State, status.LiveUntil = &oldest, wire.StatePublic, blob.NoExpiry
			} else if hidesRecords {
				status.Record, status.State = nil, wire.StateNone
			}
		})
	case wire.MethodListRecords:
		return editHeader(header, func(page *wire.RecordPage) {
			records := page.Records
			if page.Records = nil; hidesRecords {
				page.Unsynced = committee.PartitionSet{}
			}
			for _, record := range records {
				if rewritten := l.rewriteRecord(fault, &record); rewritten != nil {
					page.Records = append(page.Records, *rewritten)
				}
			}
		})
	case wire.MethodGetPair:
		return editHeader(header, func(reply *wire.PairReply) { reply.IsMissing = reply.IsMissing || fault == FalseAbsence })
	case wire.MethodGetGroups:
		return editHeader(header, func(reply *wire.GroupsReply) {
			if fault == FalseAbsence {
				reply.Missing = 1<<wire.MaxGroupItems - 1
			}
		})
	case wire.MethodConfirm:
		return editHeader(header, func(reply *wire.ConfirmReply) {
			if fault == FalseAbsence {
				reply.IsReleasable = slices.Repeat([]bool{true}, len(reply.IsReleasable))
			}
		})
	}
	return header
}

// editHeader panics if the node's own reply is not a Header, so that a changed wire format cannot
// make the liar honest unnoticed.
func editHeader[Header any](encoded []byte, edit func(*Header)) []byte {
	var header Header
	if err := codec.Unmarshal(encoded, &header); err != nil {
		panic(err)
	}
	edit(&header)
	return codec.Marshal(header)
}
