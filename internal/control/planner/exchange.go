package planner

import (
	"math/rand/v2"
	"slices"
)

// maxLocalityPassCount bounds the local search of improveLocality.
const maxLocalityPassCount = 30

// exchange moves a shard of firstPartition from first to second, and one of secondPartition back.
type exchange struct {
	first, second                   *share
	firstPartition, secondPartition int
}

// improveLocality exchanges slots so that the partitions of each node lie closer together. It adds at most
// moveBudget slots to the handover.
func (a *allocation) improveLocality(moveBudget int) {
	// A node with half of the partitions shares one with nearly every other node in any layout.
	rows := slices.DeleteFunc(slices.Clone(a.shares), func(row *share) bool { return 2*row.maxTotal > a.partitionCount })
	changedRows := rows
	for range maxLocalityPassCount {
		for _, row := range changedRows {
			if 2*row.maxTotal <= a.partitionCount {
				a.updateCenter(row)
			}
		}
		changedRows = nil
		for _, row := range rows {
			if moveBudget <= 0 && slices.Equal(row.counts, row.ownedCounts) {
				continue
			}
			best, found := findBest(a.listLocalityExchanges(row), func(e exchange) (score, bool) {
				moveCount, spread := a.getExchangeCost(e)
				return score{spread}, spread < 0 && moveCount <= moveBudget
			})
			if found {
				moveCount, _ := a.getExchangeCost(best)
				moveBudget -= moveCount
				a.applyExchange(best)
				changedRows = append(changedRows, best.first, best.second)
			}
		}
		if len(changedRows) == 0 {
			return
		}
	}
}

// listLocalityExchanges lists the exchanges of an outlying partition of row for a gap near its center.
func (a *allocation) listLocalityExchanges(row *share) []exchange {
	var gaps, outliers []int
	rank, unseenCount := 0, row.total
	for partition := range a.getNearestPartitions(row) {
		if unseenCount == 0 {
			break
		}
		unseenCount -= int(row.counts[partition])
		if rank++; rank <= row.total && row.counts[partition] == 0 {
			gaps = append(gaps, partition)
		} else if rank > row.total && row.counts[partition] > 0 {
			outliers = append(outliers, partition)
		}
	}
	var exchanges []exchange
	for _, gap := range gaps {
		for _, other := range a.sharesByPartition[gap] {
			if !a.canTransfer(other, row, gap) {
				continue
			}
			for _, outlier := range outliers {
				if a.canTransfer(row, other, outlier) {
					exchanges = append(exchanges, exchange{row, other, outlier, gap})
				}
			}
		}
	}
	return exchanges
}

// exchangePartitions moves about moveCount slots between nodes that own different partitions. With
// f = 1 that is the only reshuffle in which no node holds two shards of a partition.
func (a *allocation) exchangePartitions(moveCount int, random *rand.Rand) {
	var slots []exchange
	for _, row := range a.shares {
		for partition, count := range row.counts {
			if count > 0 {
				slots = append(slots, exchange{first: row, firstPartition: partition})
			}
		}
	}
	random.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	for _, slot := range slots {
		for _, other := range slots {
			slot.second, slot.secondPartition = other.first, other.firstPartition
			if addedCount, _ := a.getExchangeCost(slot); moveCount >= 2 && addedCount == 2 &&
				a.canTransfer(slot.first, slot.second, slot.firstPartition) &&
				a.canTransfer(slot.second, slot.first, slot.secondPartition) {
				a.applyExchange(slot)
				moveCount -= 2
			}
		}
	}
}

func (a *allocation) applyExchange(e exchange) {
	a.transferShard(e.first, e.second, e.firstPartition)
	a.transferShard(e.second, e.first, e.secondPartition)
}

func (a *allocation) getExchangeCost(e exchange) (moveCount, spread int) {
	firstCount, firstSpread := a.getTransferCost(e.first, e.second, e.firstPartition)
	secondCount, secondSpread := a.getTransferCost(e.second, e.first, e.secondPartition)
	return firstCount + secondCount, firstSpread + secondSpread
}
