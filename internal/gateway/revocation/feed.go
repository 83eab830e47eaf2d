// Package revocation keeps the lease.Table of every partition current in gateways and edges.
//
// One gateway polls the nodes' lists (poll.go). The others copy its tables (collector.go), and each edge copies those of
// any gateway, with the same call (feed.go).
//
// The invariant: a table with the check time T and the first epoch M has every revocation from M on that a quorum held
// at T - wire.FreshnessWindow. A copy keeps it, since it takes T and M only with all entries that its source had then, and
// ages only add up. The tables are state, not events, so a lost reply, a restart or a change of source leaves no gap.
package revocation

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// CopyInterval separates the calls of CopyTables.
const CopyInterval = 2 * time.Second

// Feed is the tables of one process. It is safe for concurrent use.
type Feed struct {
	listID     uint64
	tables     [blob.MaxPartitionCount]lease.Table
	activeTime atomic.Pointer[time.Time]
}

// NewFeed returns a Feed that confirms no lease yet.
func NewFeed() *Feed {
	f := &Feed{listID: rand.Uint64()}
	f.markActive(time.Now())
	return f
}

// GetCheckTime returns the check time of the partition of id, or the zero time.
func (f *Feed) GetCheckTime(params blob.Params, id blob.ID) time.Time {
	return f.tables[params.GetPartition(id)].GetCheckTime()
}

// CheckLease reports whether a lease on id from epoch was valid at checkTime, as far as fresh shards knew.
func (f *Feed) CheckLease(params blob.Params, id blob.ID, epoch uint64) (checkTime time.Time, isValid bool) {
	return f.tables[params.GetPartition(id)].CheckLease(id, epoch)
}

// HasRevocation reports whether a reference of id may have been deleted in the epochs that the tables cover.
func (f *Feed) HasRevocation(params blob.Params, id blob.ID) bool {
	return f.tables[params.GetPartition(id)].HasRevocation(id)
}

// getReply returns the pages that follow the cursors of request.
func (f *Feed) getReply(request wire.TablesRequest) (wire.TablesReply, error) {
	reply, cursors, revocationCount := wire.TablesReply{ListID: f.listID}, varintReader{data: request.Cursors}, 0
	for partition := 0; len(cursors.data) > 0; partition++ {
		if partition == len(f.tables) {
			return reply, fmt.Errorf("the request has over %d cursors", len(f.tables))
		} else if reply.IsTruncated = revocationCount >= wire.MaxReplyRevocationCount; reply.IsTruncated {
			break
		}
		cursor := cursors.readValue()
		if request.ListID != f.listID {
			cursor = 0
		}
		if page, checkTime := f.tables[partition].GetPage(cursor); checkTime.IsZero() {
			reply.Pages = appendPage(reply.Pages, nil)
		} else {
			page.Age = wait.GetAge(checkTime)
			reply.Pages, revocationCount = appendPage(reply.Pages, &page), revocationCount+len(page.Revocations)
		}
	}
	return reply, cursors.err
}

// Position is how much of one node's or gateway's lists a Feed has. The zero value is their start.
type Position struct {
	listID  uint64
	cursors map[int]uint64
}

// acceptListID starts again if the lists have.
func (p *Position) acceptListID(listID uint64) {
	if listID != p.listID || p.cursors == nil {
		*p = Position{listID: listID, cursors: map[int]uint64{}}
	}
}

// Caller sends wire.MethodListRevocations to one gateway.
type Caller func(context.Context, wire.TablesRequest) (wire.TablesReply, error)

// CopyTables merges the tables of the gateway behind call, to which position belongs. It reports whether that gateway
// has checked more than half of the partitions within maxAge.
func (f *Feed) CopyTables(
	ctx context.Context, current *committee.Committee, position *Position, call Caller, maxAge time.Duration,
) (isCurrent bool, _ error) {
	minEpoch, currentCount := lease.GetLastGatewayRevocation(current), 0
	// Every truncated reply completes a partition, unless the gateway is faulty or current is outdated.
	for range current.Params.PartitionCount {
		request, sendTime := wire.TablesRequest{ListID: position.listID}, time.Now()
		for partition := range current.Params.PartitionCount {
			request.Cursors = binary.AppendUvarint(request.Cursors, position.cursors[partition])
		}
		reply, err := call(ctx, request)
		if err != nil {
			return false, err
		}
		position.acceptListID(reply.ListID)
		pages := varintReader{data: reply.Pages}
		currentCount = 0
		for partition := 0; partition < current.Params.PartitionCount && len(pages.data) > 0; partition++ {
			page, isSent := pages.readPage()
			page.MinEpoch = max(page.MinEpoch, minEpoch)
			if isSent && f.tables[partition].AddCopiedPage(current, sendTime.Add(-page.Age), page) {
				if position.cursors[partition] = page.Cursor; page.Age < maxAge {
					currentCount++
				}
			}
		}
		if pages.err != nil {
			return false, pages.err
		} else if !reply.IsTruncated {
			break
		}
	}
	return 2*currentCount > current.Params.PartitionCount, nil
}
