package health

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// epochGracePeriod is how long processes may take to adopt an epoch, and new owners to sync, before that counts.
const epochGracePeriod = 10 * time.Second

// State says what works.
type State string

// The states, from the best to the worst.
const (
	Healthy State = "healthy"
	// Degraded means that everything works, with less margin.
	Degraded          State = "degraded"
	WritesUnavailable State = "writes_unavailable"
	ReadsUnavailable  State = "reads_unavailable"
)

// States lists every State, from the best to the worst.
var States = []State{Healthy, Degraded, WritesUnavailable, ReadsUnavailable}

// IsWorseThan reports whether less works in s than in other.
func (s State) IsWorseThan(other State) bool {
	return slices.Index(States, s) > slices.Index(States, other)
}

func getWorseState(a, b State) State {
	if b.IsWorseThan(a) {
		return b
	}
	return a
}

// Verdict is the health of a cluster.
type Verdict struct {
	// Health is the worse of StorageHealth and what the gateways and controllers allow.
	Health State `json:"health"`
	// StorageHealth is the worst state of any partition.
	StorageHealth State `json:"storage_health"`
	// SpareShardCount is f less the failed shards of the worst partition, and at least 0.
	SpareShardCount int `json:"spare_shard_count"`
	// ToleratedNodeFailures is how many more nodes, of any choice, may fail before more than f shards have.
	ToleratedNodeFailures int `json:"tolerated_node_failures"`
	// LostBlobCount counts the blobs that cannot be rebuilt, each once.
	LostBlobCount int `json:"lost_blob_count"`
	// Warnings name the processes and causes, the most serious first. It is never nil.
	Warnings []string `json:"warnings"`

	// Partitions is indexed by partition.
	Partitions []Partition `json:"-"`
	// NodeFlags holds the flags that describe each node's problems.
	NodeFlags map[committee.NodeID][]string `json:"-"`
}

// Partition classifies the shards of one partition.
type Partition struct {
	State State
	// Failed shards count against f. Readable ones have all their data where gateways reach it. Writable ones
	// acknowledge commits.
	Failed, Readable, Writable committee.ShardSet
	// Missing shards lack data that no source is known to hold. Moving ones still need their voter or a source.
	Missing, Moving committee.ShardSet
	// Intact shards have not failed, and are known to have all their data.
	Intact        committee.ShardSet
	LostBlobCount int
}

// Evaluate returns the verdict on input. Its cost is linear in the slots and the processes.
func Evaluate(input Input) Verdict {
	input = input.withCommonUnreachableNodes()
	params := input.Committee.Params
	verdict := Verdict{
		StorageHealth: Healthy, SpareShardCount: params.GetMaxFaulty(), ToleratedNodeFailures: params.GetMaxFaulty(),
		Warnings: []string{}, Partitions: make([]Partition, params.PartitionCount),
	}
	for index := range verdict.Partitions {
		partition := input.evaluatePartition(index)
		verdict.Partitions[index] = partition
		verdict.ToleratedNodeFailures = min(verdict.ToleratedNodeFailures,
			input.Committee.CountToleratedNodeFailures(index, partition.Failed, partition.Moving))
		verdict.StorageHealth = getWorseState(verdict.StorageHealth, partition.State)
		verdict.SpareShardCount = max(0, min(verdict.SpareShardCount, params.GetMaxFaulty()-partition.Failed.Count()))
		verdict.LostBlobCount += partition.LostBlobCount
	}
	verdict.describePartitions(input)
	verdict.assessForgottenNodes(input)
	verdict.Health = verdict.StorageHealth
	verdict.assessGateways(input)
	verdict.assessControllers(input)
	verdict.describeNodes(input)
	verdict.Warnings = append(verdict.Warnings, input.Committee.GetTolerance().Warnings...)
	return verdict
}

func (i Input) evaluatePartition(index int) Partition {
	params := i.Committee.Params
	var partition Partition
	for shard := range params.ShardCount {
		i.addSlot(&partition, index, shard)
	}
	if partition.Failed.Count() <= params.GetMaxFaulty() {
		// A lost blob is missing from 2f + 1 shards, so these reports are false or the first of many.
		partition.LostBlobCount = 0
	}
	switch {
	case partition.Readable.Count() <= params.GetMaxFaulty():
		partition.State = ReadsUnavailable
	case partition.Writable.Count() < params.GetQuorum():
		partition.State = WritesUnavailable
	case !partition.Failed.IsEmpty():
		partition.State = Degraded
	default:
		partition.State = Healthy
	}
	return partition
}

// addSlot adds shard to the sets of partition that it belongs to. Awaiting a handover is not a failure.
func (i Input) addSlot(partition *Partition, index, shard int) {
	slot := i.Committee.GetSlot(index, shard)
	owner := i.getNode(slot.Owner)
	isNewOwner := slot.Voter != slot.Owner
	// The report of an earlier epoch says nothing of a slot that the node has gained since.
	isUnreported := isNewOwner && owner.Epoch != i.Committee.Epoch
	isUnsynced := isUnreported || owner.UnsyncedSlots[index].Has(shard)
	isLost := owner.LostSlots[index].Has(shard)
	isAwaited := isUnreported || owner.AwaitedSlots[index].Has(shard)
	ownerLacksData := isLost || owner.MissingSlots[index].Has(shard) || owner.Disk.IsRecovering()

	wasIntact := i.IntactSlots[index].Has(shard)

	isAtSource, hasFaultySource := false, false
	if (ownerLacksData || isAwaited) && !isLost {
		isAtSource, hasFaultySource = i.assessSources(slot, index, shard)
	}
	if isAwaited {
		// Until the owner has counted its pairs, only sources that hold none show that the slot is empty.
		lacksSources := isNewOwner && len(slot.Sources) == 0 && i.Committee.Epoch > 1 && !wasIntact
		ownerLacksData = ownerLacksData || isAtSource || hasFaultySource || lacksSources
	}
	hasFaultyVoter := isNewOwner && isUnsynced && slot.Voter != "" && i.getNode(slot.Voter).isFaulty()
	isMissing := ownerLacksData && !isAtSource
	refusesWrites := !owner.isServing() || owner.IsReadOnly || i.isLagging(owner.Epoch) || isUnsynced && !isNewOwner ||
		owner.Disk.IsRecovering()

	if isAtSource || isNewOwner && isUnsynced {
		partition.Moving = partition.Moving.With(shard)
	}
	if isMissing {
		partition.Missing = partition.Missing.With(shard)
	}
	if isAtSource || owner.isServing() && !ownerLacksData {
		partition.Readable = partition.Readable.With(shard)
	}
	if !refusesWrites && (!isUnsynced || i.EpochAge <= epochGracePeriod && !hasFaultyVoter) {
		partition.Writable = partition.Writable.With(shard)
	}
	isUnscanned := owner.UnscannedSlots[index].Has(shard) && !isAtSource && !wasIntact
	if owner.isFaulty() || refusesWrites || isMissing || isUnscanned || hasFaultySource || hasFaultyVoter {
		partition.Failed = partition.Failed.With(shard)
	} else if wasIntact || isAtSource || !isAwaited {
		partition.Intact = partition.Intact.With(shard)
	}
	if isLost && !owner.IsDown {
		partition.LostBlobCount = max(partition.LostBlobCount, owner.LostBlobCounts[index], 1)
	}
}

// assessSources reports whether gateways reach a source that holds the complete slot, and whether the sources are
// unreliable: a faulty one may hold it, one has lost pairs of it, or all hold only a part.
func (i Input) assessSources(slot committee.Slot, partition, shard int) (isAtSource, hasFaultySource bool) {
	isHeld := false
	for _, id := range slot.Sources {
		source := i.getNode(id)
		if source.Disk.IsRecovering() || source.DamagedSlots[partition].Has(shard) {
			hasFaultySource = true
			continue
		}
		if source.Epoch == i.Committee.Epoch && !source.HeldSlots[partition].Has(shard) {
			continue
		}
		isHeld, hasFaultySource = true, hasFaultySource || source.isFaulty()
		// An intact slot that moved again during its handover is complete only in the union of its holders.
		isComplete := i.IntactSlots[partition].Has(shard) || !source.isSlotPartial(partition, shard)
		isAtSource = isAtSource || source.isServing() && isComplete
	}
	return isAtSource, hasFaultySource || isHeld && !isAtSource
}
