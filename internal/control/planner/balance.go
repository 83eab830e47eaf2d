package planner

import (
	"iter"
	"math/rand/v2"
	"slices"
)

// balanceShares changes as few counts as it can until every shard is assigned and every node and domain is
// within its limits.
func (a *allocation) balanceShares(random *rand.Rand) {
	var newRows []*share
	for _, row := range a.shares {
		for partition, count := range row.counts {
			a.addShards(row, partition, min(max(count, row.minCount), row.maxCount)-count)
		}
		if !a.updateCenter(row) {
			newRows = append(newRows, row)
		}
	}
	offset := random.IntN(2 * a.partitionCount)
	for index, row := range newRows {
		row.center = (offset + 2*a.partitionCount*index/len(newRows)) % (2 * a.partitionCount)
	}
	for partition := range a.partitionCount {
		a.removeExcess(partition)
	}
	a.raiseTotals(false)
	for partition := range a.partitionCount {
		a.assignFree(partition)
	}
	a.lowerTotals()
	a.raiseTotals(true)
	a.passAlongChains()
}

// removeExcess unassigns shards of partition while it, or a domain in it, has too many.
func (a *allocation) removeExcess(partition int) {
	for {
		donor, found := findBest(a.sharesByPartition[partition], func(row *share) (score, bool) {
			isDomainOverfull, isAtMinimum := a.getDomainHeadroom(row, partition) < 0, row.counts[partition] <= row.minCount
			isEligible := isDomainOverfull || a.freeCounts[partition] < 0
			return score{
				2*countTrue(isAtMinimum) + countTrue(!isDomainOverfull),
				row.getRemoveCost(partition),
				row.minTotal - row.total,
				-a.getDistance(row, partition),
			}, isEligible
		})
		if !found {
			return
		}
		a.addShards(donor, partition, -1)
	}
}

// raiseTotals gives one slot per round to each node below minTotal. Nodes between their limits give
// up slots only as far as free slots and nodes above maxTotal cannot meet the demand, unless isFinal.
func (a *allocation) raiseTotals(isFinal bool) {
	shortfall := 0
	for _, freeCount := range a.freeCounts {
		shortfall -= freeCount
	}
	for _, row := range a.shares {
		shortfall += max(row.minTotal-row.total, 0) - max(row.total-row.maxTotal, 0)
	}
	receivers := slices.Clone(a.shares)
	for len(receivers) > 0 {
		receivers = slices.DeleteFunc(receivers, func(row *share) bool {
			if row.total >= row.minTotal {
				return true
			}
			donor, found := a.takeNearest(row, isFinal || shortfall > 0)
			shortfall -= countTrue(donor != nil && donor.total < donor.maxTotal)
			return !found
		})
	}
}

// takeNearest adds one slot to receiver, in the partition nearest to its center that has a free
// shard or a donor. It returns the donor, if there was one.
func (a *allocation) takeNearest(receiver *share, mayUseBalancedDonor bool) (*share, bool) {
	for partition := range a.getNearestPartitions(receiver) {
		if receiver.counts[partition] >= receiver.maxCount {
			continue
		}
		if a.freeCounts[partition] > 0 && a.getDomainHeadroom(receiver, partition) > 0 {
			a.addShards(receiver, partition, 1)
			return nil, true
		}
		donor, found := findBest(a.sharesByPartition[partition], func(row *share) (score, bool) {
			hasSurplus := row.total > row.maxTotal || mayUseBalancedDonor && row.total > row.minTotal
			if !hasSurplus || !a.canTransfer(row, receiver, partition) {
				return score{}, false
			}
			return score{
				row.getRemoveCost(partition),
				countTrue(row.total <= row.maxTotal),
				-a.getDistance(row, partition),
			}, true
		})
		if found {
			a.transferShard(donor, receiver, partition)
			return donor, true
		}
	}
	return nil, false
}

// assignFree assigns every free shard of partition. It exceeds a limit only if it has to.
func (a *allocation) assignFree(partition int) {
	for a.freeCounts[partition] > 0 {
		receiver, _ := findBest(a.shares, func(row *share) (score, bool) {
			overflow := 2*max(int(row.counts[partition]-row.maxCount)+1, 0) + 3*countTrue(a.getDomainHeadroom(row, partition) <= 0)
			// A full node that has gained slots can pass one of them on without adding to the handover.
			addsMove := row.total >= row.maxTotal && row.gainedCount == 0
			return score{
				overflow,
				row.getAddCost(partition),
				countTrue(row.total >= row.maxTotal) + countTrue(addsMove),
				a.getDistance(row, partition),
			}, true
		})
		a.addShards(receiver, partition, 1)
	}
}

// lowerTotals moves slots from nodes above maxTotal to nodes below it.
func (a *allocation) lowerTotals() {
	for _, donor := range a.shares {
		for donor.total > donor.maxTotal {
			var candidates []exchange
			for partition, count := range donor.counts {
				if count <= donor.minCount {
					continue
				}
				receiver, found := findBest(a.shares, func(row *share) (score, bool) {
					isEligible := row.total < row.maxTotal && a.canTransfer(donor, row, partition)
					return score{
						row.getAddCost(partition),
						countTrue(row.total >= row.minTotal),
						a.getDistance(row, partition),
					}, isEligible
				})
				if found {
					candidates = append(candidates, exchange{first: donor, second: receiver, firstPartition: partition})
				}
			}
			best, found := findBest(candidates, func(e exchange) (score, bool) {
				moveCount, spread := a.getTransferCost(donor, e.second, e.firstPartition)
				return score{moveCount, countTrue(e.second.total >= e.second.minTotal), spread}, true
			})
			if !found {
				break
			}
			a.transferShard(donor, best.second, best.firstPartition)
		}
	}
}

func (a *allocation) canTransfer(donor, receiver *share, partition int) bool {
	if donor.counts[partition] <= donor.minCount || receiver.counts[partition] >= receiver.maxCount {
		return false
	}
	for level, domain := range receiver.domains {
		if domain != donor.domains[level] && a.domainHeadroom[domain][partition] <= 0 {
			return false
		}
	}
	return true
}

func (a *allocation) transferShard(donor, receiver *share, partition int) {
	a.addShards(donor, partition, -1)
	a.addShards(receiver, partition, 1)
}

// getTransferCost returns the change in moved slots and in the sum of squared distances.
func (a *allocation) getTransferCost(donor, receiver *share, partition int) (moveCount, spread int) {
	before, after := a.getDistance(donor, partition), a.getDistance(receiver, partition)
	return donor.getRemoveCost(partition) + receiver.getAddCost(partition), after*after - before*before
}

// getNearestPartitions yields all partitions by increasing distance from row.center.
func (a *allocation) getNearestPartitions(row *share) iter.Seq[int] {
	return func(yield func(int) bool) {
		for step := range a.partitionCount {
			offset := (step + 1) / 2
			if step%2 == 0 {
				offset = -offset
			}
			if !yield((row.center/2 + offset + a.partitionCount) % a.partitionCount) {
				return
			}
		}
	}
}
