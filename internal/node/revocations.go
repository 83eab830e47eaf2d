package node

import (
	"context"
	"errors"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// revocationList is the lease.List of one partition. It is read from the index when a gateway first asks for it.
type revocationList struct {
	mutex               sync.Mutex
	list                lease.List
	isStarted, isLoaded bool
}

// addRecord lists a record from before a loss under the current epoch. It may have come from an import or a returning disk,
// after a quorum without it granted a lease. That ends with the retention, after which no import restores it. The caller
// holds l.mutex.
func (l *revocationList) addRecord(record blob.Record, current *committee.Committee) {
	if current.PrecedesLoss(&record) && current.LossEpoch >= current.GetFloorEpoch() {
		record.Epoch = current.Epoch
	}
	l.list.AddRecord(record, current)
}

// observeRecord follows every merge of a record into the index.
func (s *service) observeRecord(record blob.Record) {
	if keeper := s.copyKeeper; keeper != nil { // It is nil while the store opens.
		keeper.ObserveRecord(record)
	}
	if !lease.IsRevoking(record) {
		return
	}
	state := &s.revocations[s.params.GetPartition(record.ID)]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isStarted {
		state.addRecord(record, s.config.Agent.GetCommittee())
	}
}

// getRevocations returns the partition's list from cursor, unless another call is still loading it.
func (s *service) getRevocations(partition int, cursor uint64) (_ lease.Page, isLoaded bool) {
	state := &s.revocations[partition]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !state.isStarted {
		state.isStarted = true
		state.mutex.Unlock()
		err := s.loadRevocations(partition)
		state.mutex.Lock()
		state.isStarted, state.isLoaded = err == nil, err == nil
	}
	return state.list.GetPage(cursor), state.isLoaded
}

func (s *service) loadRevocations(partition int) (err error) {
	state, current := &s.revocations[partition], s.config.Agent.GetCommittee()
	scanError := s.store.ScanEntries(partition, func(entry store.Entry) bool {
		_, err = s.store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
			state.mutex.Lock()
			defer state.mutex.Unlock()
			state.addRecord(record, current)
			return true
		})
		return err == nil
	})
	return errors.Join(err, scanError)
}

func (s *service) handleListRevocations(_ context.Context, call *rpc.Call, request *wire.RevocationsRequest) error {
	current := s.config.Agent.GetCommittee()
	windowStart := lease.GetWindowStart(current)
	reply := wire.RevocationsReply{Pages: map[int]lease.Page{}, ListID: s.revocationListID, WindowLength: current.Epoch - windowStart}
	revocationCount := 0
	for partition, cursor := range request.Cursors {
		if err := checkIndex("partition", partition, s.params.PartitionCount); err != nil {
			return err
		}
		if request.ListID != reply.ListID {
			cursor = 0
		}
		if revocationCount >= wire.MaxReplyRevocationCount || !s.reconciler.IsFresh(partition) || s.hasUndecidedRevocation(partition, windowStart) {
			continue
		}
		// The index may have been dropped while the list was loaded from it.
		if page, isLoaded := s.getRevocations(partition, cursor); isLoaded && s.reconciler.IsFresh(partition) {
			// The index may have dropped or lost the records of earlier epochs before that.
			latest := s.config.Agent.GetCommittee()
			page.MinEpoch = max(page.MinEpoch, latest.GetFloorEpoch(), latest.GetIntactEpoch())
			reply.Pages[partition], revocationCount = page, revocationCount+len(page.Revocations)
		}
	}
	reply.Stamp = s.getStamp()
	return sendReply(call, reply)
}
