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
