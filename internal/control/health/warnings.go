package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// The flags in Verdict.NodeFlags.
const (
	FlagDiskEmpty   = "disk_empty"
	FlagDiskFailed  = "disk_failed"
	FlagDiskFull    = "disk_full"
	FlagDiskOld     = "disk_old"
	FlagLagging     = "lagging"
	FlagLostFound   = "lost_found"
	FlagMissingData = "missing_data"
	FlagQuarantined = "quarantined"
	FlagReadOnly    = "read_only"
	FlagStoreClosed = "store_closed"
	FlagUnreachable = "unreachable"
	FlagUnsynced    = "unsynced"
)

const causeUnknownKey = "signing with a key that is not enrolled; repeat 'gimbal enroll approve --replace'"

// Flags lists every flag in Verdict.NodeFlags.
var Flags = []string{
	FlagDiskEmpty, FlagDiskFailed, FlagDiskFull, FlagDiskOld,
	FlagLagging, FlagLostFound, FlagMissingData, FlagQuarantined, FlagReadOnly, FlagStoreClosed, FlagUnreachable, FlagUnsynced,
}

var diskProblems = map[membership.DiskState]struct{ flag, cause string }{
	membership.DiskEmpty:  {FlagDiskEmpty, "started on an empty disk; it needs 2f + 1 intact shards to sync"},
	membership.DiskOld:    {FlagDiskOld, "started on an old disk; it needs 2f + 1 intact shards to sync"},
	membership.DiskFailed: {FlagDiskFailed, "the disk has failed"},
	membership.DiskFull:   {FlagDiskFull, "the disk is full"},
}

const (
	// maxNameCount limits the processes that one warning names.
	maxNameCount = 20
	// degradedFailureRatio is the share of a gateway's responses that must fail for it to count as degraded.
	degradedFailureRatio = 0.01
)

// causeList groups the names of processes by cause, so that 300 nodes that are down make one warning.
type causeList struct {
	role   string
	causes []string
	names  map[string][]string
}

func newCauseList(role string) *causeList {
	return &causeList{role: role, names: map[string][]string{}}
}

func (l *causeList) addCause(name, cause string) {
	if l.names[cause] == nil {
		l.causes = append(l.causes, cause)
	}
	l.names[cause] = append(l.names[cause], name)
}

func (l *causeList) getWarnings() (warnings []string) {
	for _, cause := range l.causes {
		warnings = append(warnings, FormatNames(l.role, l.names[cause])+": "+cause)
	}
	return warnings
}

// FormatNames returns text such as "node n1" or "nodes n1, n2", and abbreviates a long list.
func FormatNames[Name ~string](role string, names []Name) string {
	var texts []string
	for _, name := range names[:min(len(names), maxNameCount)] {
		texts = append(texts, string(name))
	}
	if len(names) > 1 {
		role += "s"
	}
	text := role + " " + strings.Join(texts, ", ")
	if len(names) > maxNameCount {
		text += fmt.Sprintf(" and %d more", len(names)-maxNameCount)
	}
	return text
}

func (v *Verdict) addWarning(format string, arguments ...any) {
	v.Warnings = append(v.Warnings, fmt.Sprintf(format, arguments...))
}

func (v *Verdict) describePartitions(input Input) {
	params := input.Committee.Params
	describe := func(operation string, neededCount int, getShards func(Partition) committee.ShardSet) {
		partitionCount, minCount := 0, neededCount
		for _, partition := range v.Partitions {
			if count := getShards(partition).Count(); count < neededCount {
				partitionCount, minCount = partitionCount+1, min(minCount, count)
			}
		}
		if partitionCount > 0 {
			v.addWarning("%s fail in %d of %d partitions: they need %d shards, and the worst partition has %d",
				operation, partitionCount, params.PartitionCount, neededCount, minCount)
		}
	}
	describe("reads", params.GetMaxFaulty()+1, func(p Partition) committee.ShardSet { return p.Readable })
	describe("writes", params.GetQuorum(), func(p Partition) committee.ShardSet { return p.Writable })
	if v.LostBlobCount > 0 {
		v.addWarning("blobs that cannot be rebuilt: %d; `gimbal at-risk` lists them", v.LostBlobCount)
	}
}

// assessGateways lowers v.Health for gateways that are down, behind, cut off or failing requests.
func (v *Verdict) assessGateways(input Input) {
	list, upCount := newCauseList("gateway"), 0
	addProblem := func(gateway Gateway, cause string) {
		list.addCause(gateway.ID, cause)
		v.Health = getWorseState(v.Health, Degraded)
	}
	var reads, writes failureSummary
	for _, gateway := range input.Gateways {
		if gateway.IsDown {
			addProblem(gateway, "down")
			continue
		}
		upCount++
		if gateway.HasUnknownKey {
			addProblem(gateway, causeUnknownKey)
		}
		if input.isLagging(gateway.Epoch) {
			addProblem(gateway, describeLag(input, gateway.Epoch))
		}
		unreachable := slices.DeleteFunc(slices.Clone(gateway.UnreachableNodes), func(id committee.NodeID) bool {
			return !input.getNode(id).isServing() || input.Committee.GetSlotCount(id) == 0
		})
		if len(unreachable) > 0 {
			addProblem(gateway, "cannot reach "+FormatNames("node", unreachable))
		}
		reads.addGateway(gateway.ID, gateway.Reads)
		writes.addGateway(gateway.ID, gateway.Writes)
	}
	if upCount == 0 && len(input.Gateways) > 0 {
		v.Health = ReadsUnavailable
		v.Warnings = slices.Insert(v.Warnings, 0, "reads and writes fail: no gateway is up")
	} else if upCount > 0 && !slices.ContainsFunc(input.Gateways, func(g Gateway) bool { return !g.IsDown && !g.IsReadOnly }) {
		v.Health = getWorseState(v.Health, WritesUnavailable)
		v.Warnings = slices.Insert(v.Warnings, 0, "writes fail: no gateway with an active writer key is up")
	}
	v.Warnings = append(v.Warnings, list.getWarnings()...)
	v.describeFailures("reads", reads)
	v.describeFailures("writes", writes)
}

// failureSummary adds up the responses of the gateways that have failed any.
type failureSummary struct {
	ResponseCounts
	gateways   []string
	isDegraded bool
}

func (s *failureSummary) addGateway(id string, counts ResponseCounts) {
	if counts.Failed > 0 {
		s.Total, s.Failed, s.gateways = s.Total+counts.Total, s.Failed+counts.Failed, append(s.gateways, id)
		s.isDegraded = s.isDegraded || float64(counts.Failed) >= degradedFailureRatio*float64(counts.Total)
	}
}

func (v *Verdict) describeFailures(operation string, summary failureSummary) {
	if summary.Failed > 0 {
		v.addWarning("%s: %d of %d recent %s failed",
			FormatNames("gateway", summary.gateways), summary.Failed, summary.Total, operation)
	}
	if summary.isDegraded {
		v.Health = getWorseState(v.Health, Degraded)
	}
}

// assessControllers lowers v.Health for controllers that cannot take over.
func (v *Verdict) assessControllers(input Input) {
	list := newCauseList("controller")
	for _, controller := range input.Controllers {
		switch controller.State {
		case ControllerDown:
			list.addCause(controller.ID, "down")
		case ControllerOutsideQuorum:
			list.addCause(controller.ID, "outside the Raft quorum; check its --peer address and its log")
		default:
			continue
		}
		v.Health = getWorseState(v.Health, Degraded)
	}
	v.Warnings = append(v.Warnings, list.getWarnings()...)
}

func describeLag(input Input, epoch uint64) string {
	return fmt.Sprintf("still in epoch %d, while the cluster is in epoch %d", epoch, input.Committee.Epoch)
}

// assessForgottenNodes degrades the storage while blobs may exist that the cluster calls absent.
func (v *Verdict) assessForgottenNodes(input Input) {
	if len(input.ForgottenNodes) > 0 {
		v.StorageHealth = getWorseState(v.StorageHealth, Degraded)
		v.Warnings = append(v.Warnings, FormatNames("node", input.ForgottenNodes)+": holding data, but not in the committee"+
			"; stop each, run 'gimbal import --restore' on its data directory, and start it on an empty one")
	}
}

// describeNodes adds the warnings and flags of each node, standby ones included.
func (v *Verdict) describeNodes(input Input) {
	list := newCauseList("node")
	v.NodeFlags = map[committee.NodeID][]string{}
	for _, member := range input.Committee.Members {
		node := input.getNode(member.ID)
		addProblem := func(isPresent bool, flag, cause string) {
			if !isPresent {
				return
			}
			list.addCause(string(member.ID), cause)
			if flag != "" && !slices.Contains(v.NodeFlags[member.ID], flag) {
				v.NodeFlags[member.ID] = append(v.NodeFlags[member.ID], flag)
			}
		}
		addProblem(node.IsQuarantined, FlagQuarantined, "quarantined for serving wrong data")
		if addProblem(node.IsDown, "", "down"); node.IsDown {
			continue
		}
		addProblem(node.IsDuplicated, "", "two processes run with this identity; stop the one at the unregistered address")
		addProblem(node.IsUnreachableFromGateways, FlagUnreachable, "unreachable from the gateways")
		addProblem(node.IsUnreachableFromPeers, FlagUnreachable, "unreachable from other nodes")
		disk, hasDiskProblem := diskProblems[node.Disk]
		if node.DiskError != "" {
			disk.cause += fmt.Sprintf(": %q", node.DiskError)
		}
		addProblem(hasDiskProblem, disk.flag, disk.cause)
		addProblem(node.IsReadOnly && !node.HasUnknownKey, FlagReadOnly, "refusing writes")
		addProblem(node.HasUnknownKey, FlagReadOnly, causeUnknownKey)
		addProblem(node.IsAtUndecidedLimit, "",
			"at the limit of undecided records of a retired writer key; handovers may wait until the silent nodes return")
		addProblem(node.HasUnknownFiles, FlagLostFound, "unknown files are in store/lost+found; run 'gimbal import' on them, and delete them")
		if addProblem(node.Epoch == 0, FlagStoreClosed, "the store is not open"); node.Epoch == 0 {
			continue
		}
		if input.isLagging(node.Epoch) {
			addProblem(true, FlagLagging, describeLag(input, node.Epoch))
			continue
		}
		isUnsynced, isMissingData := v.assessOwnedSlots(input, member.ID)
		addProblem(isUnsynced, FlagUnsynced, "acknowledging no writes until the index has synced")
		addProblem(isMissingData, FlagMissingData, "missing data that must be rebuilt from other shards")
		addProblem(!isUnsynced && !isMissingData && v.hasFailedShard(node.UnscannedSlots), "", "still scanning the index for missing data")
	}
	v.Warnings = append(v.Warnings, list.getWarnings()...)
}

func (v *Verdict) hasFailedShard(slots SlotSet) bool {
	for index, shards := range slots {
		if index >= 0 && index < len(v.Partitions) && !shards.Intersect(v.Partitions[index].Failed).IsEmpty() {
			return true
		}
	}
	return false
}

// assessOwnedSlots reports whether node id has slots that are unsynced or lack data, apart from a normal handover.
func (v *Verdict) assessOwnedSlots(input Input, id committee.NodeID) (isUnsynced, isMissingData bool) {
	node := input.getNode(id)
	if len(node.UnsyncedSlots)+len(node.MissingSlots)+len(node.LostSlots) == 0 {
		return false, false
	}
	for index := range input.Committee.GetOwnedPartitions(id).All() {
		partition, owned := v.Partitions[index], input.Committee.GetOwnedShards(id, index)
		unsynced := owned.Intersect(node.UnsyncedSlots[index]).Subtract(partition.Writable)
		if !WritesUnavailable.IsWorseThan(partition.State) || !unsynced.Intersect(partition.Failed).IsEmpty() {
			isUnsynced = isUnsynced || !unsynced.IsEmpty()
		}
		isMissingData = isMissingData || !owned.Intersect(partition.Missing).IsEmpty()
	}
	return isUnsynced, isMissingData
}
