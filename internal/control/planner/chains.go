package planner

import "slices"

// passAlongChains finishes the balance where no node with too many slots can give one directly to a node with too
// few: each slot then passes through other nodes. Otherwise later epochs would move the rest, a little at a time.
func (a *allocation) passAlongChains() {
	for _, getLimit := range []func(*share) int{
		func(row *share) int { return row.maxTotal }, func(row *share) int { return row.minTotal },
	} {
		isAbove := func(row *share) bool { return row.total > getLimit(row) }
		isBelow := func(row *share) bool { return row.total < getLimit(row) }
		for isChanged := true; isChanged; {
			isChanged = a.passAlongChain(isAbove, isBelow)
		}
	}
}

// passAlongChain moves one slot from a donor to a receiver by the fewest transfers, and reports whether it could.
func (a *allocation) passAlongChain(isDonor, isReceiver func(*share) bool) bool {
	if !slices.ContainsFunc(a.shares, isReceiver) {
		return false
	}
	queue := slices.DeleteFunc(slices.Clone(a.shares), func(row *share) bool { return !isDonor(row) })
	unvisited := slices.DeleteFunc(slices.Clone(a.shares), isDonor)
	arrivals := map[*share]exchange{}
	for ; len(queue) > 0; queue = queue[1:] {
		donor, partitions := queue[0], []int(nil)
		for partition, count := range donor.counts {
			if count > donor.minCount {
				partitions = append(partitions, partition)
			}
		}
		for index := 0; index < len(unvisited); index++ {
			row := unvisited[index]
			partition, found := findBest(partitions, func(partition int) (score, bool) {
				moveCount, spread := a.getTransferCost(donor, row, partition)
				return score{moveCount, spread}, a.canTransfer(donor, row, partition)
			})
			if !found {
				continue
			}
			if arrivals[row] = (exchange{first: donor, second: row, firstPartition: partition}); isReceiver(row) {
				return a.applyChain(arrivals, row)
			}
			queue, unvisited, index = append(queue, row), slices.Delete(unvisited, index, index+1), index-1
		}
	}
	return false
}

// applyChain applies the transfers that lead to receiver, unless two of them need the last headroom in one domain.
func (a *allocation) applyChain(arrivals map[*share]exchange, receiver *share) bool {
	step, hasStep := arrivals[receiver]
	if !hasStep {
		return true
	}
	if !a.canTransfer(step.first, receiver, step.firstPartition) {
		return false
	}
	a.transferShard(step.first, receiver, step.firstPartition)
	if a.applyChain(arrivals, step.first) {
		return true
	}
	a.transferShard(receiver, step.first, step.firstPartition)
	return false
}
