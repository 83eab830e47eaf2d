package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxRestorePassCount limits the offers of old records, which an owner may remove while the others still lack them.
const maxRestorePassCount = 5

// listRecords returns the current records of partition in indexes, and wire.ImportRecordsRequest.MarkerEra for them. An index
// without a marker from the floor on may have missed a deletion whose tombstone is gone. So its old records only replace others.
func (m *importer) listRecords(partition int, indexes map[string]recordSource) (records []blob.Record, markerEra blob.Era, _ error) {
	// A cluster that has lost its state may be in an earlier era than the indexes. Only the epochs then show their age.
	current, markers := m.cluster.committee.Load(), map[string]store.Marker{}
	latestEra, floorEpoch := current.Era, current.GetFloorEpoch()
	for path, index := range indexes {
		marker, err := index.GetMarker(partition)
		if err != nil {
			return nil, 0, fmt.Errorf("read %s: %w", path, err)
		} else if marker.Epoch >= floorEpoch {
			latestEra, markers[path] = max(latestEra, marker.Era), marker
		}
	}
	isOld := func(record blob.Record) bool {
		return record.GetRank() < latestEra.GetFloor() || record.Epoch < floorEpoch
	}
	markerEra = math.MaxUint32
	isTrusted := map[blob.Record]bool{}
	for path, index := range indexes {
		listed, err := index.ListRecords(partition)
		if err != nil {
			return nil, 0, fmt.Errorf("read %s: %w", path, err)
		}
		records = append(records, listed...)
		if markers[path].Era < latestEra.GetFloorEra() {
			continue
		}
		markerEra = min(markerEra, markers[path].Era)
		for _, record := range listed {
			if isOld(record) {
				isTrusted[record] = true
			}
		}
	}
	return slices.DeleteFunc(selectCurrentRecords(current.Losses, records), func(record blob.Record) bool {
		isOmitted := isOld(record) && !isTrusted[record]
		if isOmitted && record.IsLive(m.Now()) && current.MayHaveLost(&record) {
			m.unrestorableIDs[record.ID] = true
		}
		return isOmitted
	}), markerEra, nil
}

// restoreRecords has the records of request merged. An owner that lacks an old record is evidence of its deletion, so every
// owner must have one before it counts as restored.
func (m *importer) restoreRecords(ctx context.Context, request wire.ImportRecordsRequest) error {
	floor := (m.cluster.committee.Load().Era + 2).GetFloor() // Two eras can start before a silent owner has synced again.
	if !slices.ContainsFunc(request.Records, func(record blob.Record) bool { return record.GetRank() < floor }) {
		request.IsMerged = true
		_, _, err := m.callOwners(ctx, request, m.params.GetQuorum())
		return err
	}
	for range maxRestorePassCount { // The first pass only checks that every owner answers.
		_, hasNew, err := m.callOwners(ctx, request, m.params.ShardCount)
		if err != nil {
			return fmt.Errorf("references older than the tombstone retention need every owner: %w", err)
		} else if !hasNew {
			return nil
		}
		request.IsMerged = true
	}
	return errors.New("an owner keeps lacking restored references that are older than the tombstone retention")
}
