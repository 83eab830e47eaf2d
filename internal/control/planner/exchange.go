package planner

import (
	"math/rand/v2"
	"slices"
)

const (
	// maxLocalityPassCount bounds the local search of improveLocality.
	maxLocalityPassCount = 30
	// exchangeGroupSize is the number of random slots among which exchangePartitions tries every pair.
	exchangeGroupSize = 1024
)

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
	bestOutliers := map[*share][]int{}
	for _, gap := range gaps {
		for _, other := range a.sharesByPartition[gap] {
			if !a.canTransfer(other, row, gap) {
				continue
			}
			selected, isKnown := bestOutliers[other]
			if !isKnown {
				selected = a.selectBestTransfers(row, other, outliers)
				bestOutliers[other] = selected
			}
			for _, outlier := range selected {
				exchanges = append(exchanges, exchange{row, other, outlier, gap})
			}
		}
	}
	return exchanges
}

// selectBestTransfers returns, in their order, the partitions whose transfer has the lowest spread for its move count.
// The cost of an exchange is the sum over its two transfers, so no other can be part of the best one.
func (a *allocation) selectBestTransfers(donor, receiver *share, partitions []int) (selected []int) {
	for _, partition := range partitions {
		if !a.canTransfer(donor, receiver, partition) {
			continue
		}
		moveCount, spread := a.getTransferCost(donor, receiver, partition)
		isBest := true
		selected = slices.DeleteFunc(selected, func(previous int) bool {
			previousCount, previousSpread := a.getTransferCost(donor, receiver, previous)
			isBest = isBest && (previousCount != moveCount || spread < previousSpread)
			return previousCount == moveCount && spread < previousSpread
		})
		if isBest {
			selected = append(selected, partition)
		}
	}
	return selected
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
	for group := range slices.Chunk(slots, exchangeGroupSize) {
		for _, slot := range group {
			for _, other := range group {
				if moveCount < 2 {
					return
				}
				slot.second, slot.secondPartition = other.first, other.firstPartition
				if !a.canTransfer(slot.first, slot.second, slot.firstPartition) || !a.canTransfer(slot.second, slot.first, slot.secondPartition) {
					continue
				}
				if addedCount, _ := a.getExchangeCost(slot); addedCount == 2 {
					a.applyExchange(slot)
					moveCount -= 2
				}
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
