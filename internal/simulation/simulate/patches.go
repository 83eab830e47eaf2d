package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// patch replaces the only occurrence of a text in a source file, for one build.
type patch struct{ path, original, replacement string }

// runtimePatches, relative to GOROOT/src, remove the runtime's sources of nondeterminism. With one
// thread and no garbage collection, a seed then fixes the order of goroutines, select cases, timers
// and map iterations, and the results of math/rand.
var runtimePatches = []patch{
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"runtime/rand.go", "func rand() uint64 {", `func rand() uint64 {
	if getg().bubble != nil {
		bubbleRandomState += 0x9e3779b97f4a7c15
		high, low := math.Mul64(bubbleRandomState, bubbleRandomState^0xbf58476d1ce4e5b9)
		return high ^ low
	}`},
	{"runtime/rand.go", "var readRandomFailed bool", "var readRandomFailed bool\nvar bubbleRandomState uint64"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "uint32(rand() % uint64(norder+1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(rand())"},
	// These three depend on real time, or on how often goroutines outside the bubble have run.
	{"runtime/proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 {\nif now != 0 { return 0 }"},
	{"runtime/proc.go", "pp.schedtick%61 == 0", "false"},
	{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"},
}

// mutations, relative to the module, each remove one safety rule. The simulation must notice.
var mutations = map[string][]patch{
	"fence": {
		{"internal/node/commit.go", "epoch != request.Epoch || ", ""},
		{"internal/node/commit.go", "record, epoch, shards)", "record, request.Epoch, shards)"},
	},
	"segment-fsync": {{"internal/node/store/segment.go", "err := target.file.SyncData()", "var err error"}},
	"commit-fsync":  {{"internal/node/commit.go", "s.store.SyncForAcknowledgement()", "error(nil)"}},
	"early-release": {{"internal/node/reconcile/release/request.go", "if !offered.isRefused[entry.ID] {", "if true {"}},
	"release-recheck": {{
		"internal/node/reconcile/release/request.go",
		"current.GetEpoch() != epoch || current.Partitions[slot.Partition].GetDesired().Has(slot.Shard)", "current == nil",
	}, {
		"internal/node/reconcile/release/request.go", "page, current.GetEpoch() != epoch)", "page, false)",
	}, {
		"internal/node/reconcile/release/request.go",
		"current.Partitions[page.slot.Partition].GetDesired().Has(page.slot.Shard)", "current == nil",
	}},
	"reservation":   {{"internal/node/commit.go", "state.Bound.GetBound(record.ID, record.Reference) > record.GetRank()", "false"}},
	"acceptance":    {{"internal/control/acceptance.go", "synced.Intersect(current.committee.GetOwnedPartitions(node))", "current.committee.GetOwnedPartitions(node)"}},
	"voter":         {{"internal/control/observation.go", "return o.Acceptances[node].Has(partition)", "return node != \"\" && partition >= 0"}},
	"restart-sync":  {{"internal/node/reconcile/assignment/node.go", "n.GetSyncTime(partition) == nil", "false"}},
	"sync-quorum":   {{"internal/node/reconcile/antientropy/round.go", "quorum: c.Params.GetQuorum()", "quorum: c.Params.GetDecodeThreshold()"}},
	"synced-marker": {{"internal/node/reconcile/antientropy/round.go", "!answer.isSynced", "false"}},
	"vote-epoch":    {{"internal/wire/tally.go", "vote.Epoch != t.Committee.Epoch", "false"}},
	// The rules of references.
	"private":          {{"internal/blob/record.go", "!r.IsPrivate() || r.Reference.Owner == audience", "audience == audience"}},
	"kind-reservation": {{"internal/gateway/upload/plan.go", "isStarted := isUnreserved ||", "isStarted := p.kind != blob.KindTombstone ||"}},
	"commit-lock":      {{"internal/node/lookup.go", "s.commitLocks.waitForLocks(request.ID, *reservation)", ""}},
	"intent-abstention": {
		{"internal/node/store/intents.go", "return record != nil && record.Purpose", "return false && record.Purpose"},
		{"internal/node/store/intents.go", "if len(rows) == 0 {", "if true {"},
	},
	"intent-fsync":           {{"internal/node/intents.go", "return s.store.SyncForAcknowledgement()", "return nil"}},
	"intent-quorum":          {{"internal/gateway/upload/commit_lock.go", "case withPrecondition.Count() < tally", "case false && withPrecondition.Count() < tally"}},
	"settlement-delay":       {{"internal/gateway/upload/resolution.go", "settlementDelay = 60 *", "settlementDelay = 0 *"}},
	"resolution-reservation": {{"internal/gateway/upload/plan.go", "|| p.current != nil\n", "|| p.current != nil || p.onResolved != nil\n"}},
	"write-back":             {{"internal/wire/lookup.go", "append(tally.listWriteBack(poll.owned), header.WriteBack...)", "nil"}},
	"first-votes":            {{"internal/gateway/upload/first_write.go", "if s.firstVotes == nil {", "if true {"}},
	"abandonment-quorum": {
		{"internal/gateway/upload/put.go", "tally.Abandoned.Count() >= params.GetDecodeThreshold()", "!tally.Abandoned.IsEmpty()"},
		{"internal/gateway/upload/abandoned.go", "tally.Abandoned.Count() >= tally.Committee.Params.GetQuorum()", "!tally.Abandoned.IsEmpty()"},
	},
	"deletion-bound":   {{"internal/blob/generation.go", " && reference != AllReferences:", ":"}},
	"unknown-deletion": {{"internal/gateway/upload/references.go", "case tally.Committee.GetFormat() < committee.ReferenceFormat:", "default:"}},
	"fallback":         {{"internal/gateway/upload/operation.go", "!hasExisted {", "(!hasExisted || tally.Record.IsTombstone()) {"}},
	"pending-pair":     {{"internal/node/reconcile/gc/deletion.go", "case c.pending.hasWrite(", "case false && c.pending.hasWrite("}},
	"claim-quorum":     {{"internal/gateway/liveness/claims.go", "shards.Count() < params.GetDecodeThreshold()", "shards.IsEmpty()"}},
	"cache-audience":   {{"internal/gateway/cache/cache.go", "if !result.IsPrivate {", "if true {"}},
	"fetch-audience":   {{"internal/gateway/fetch/table.go", "case f.request.Audience != r.request.Audience:", "case false:"}},
	"lease-revocation": {{"internal/wire/lease/table.go", "isListed && revokedEpoch >= epoch", "isListed && revokedEpoch > epoch"}},
	"lease-quorum": {
		{"internal/wire/lease/table.go", "t.selectPolls(c.Params.GetDecodeThreshold())", "t.selectPolls(1)"},
		{"internal/gateway/revocation/poll.go", "covered.Count() < current.Params.GetDecodeThreshold()", "covered.IsEmpty()"},
	},
	"lease-audience": {{"internal/wire/copy.go", "held.Record.IsVisibleTo(audience) && ", ""}},
	// The rules of a lease's renewal.
	"renewal-quorum":      {{"internal/gateway/revocation/batch_grant.go", "quorum := current.Params.GetQuorum()", "quorum := current.Params.GetDecodeThreshold()"}},
	"renewal-owner":       {{"internal/gateway/revocation/batch_grant.go", "reply.Shards[position].Intersect(owned)", "reply.Shards[position].Union(owned.Subtract(owned))"}},
	"renewal-reservation": {{"internal/node/copy.go", "&& !isOutranked", "&& (isOutranked || true)"}},
	"renewal-record":      {{"internal/node/copy.go", "*vote.Record == record", "vote.Record.GetRank() == record.GetRank()"}},
	// The rules of the revocation feed.
	"feed-age":      {{"internal/gateway/revocation/feed.go", "sendTime.Add(-page.Age)", "sendTime"}},
	"feed-restart":  {{"internal/gateway/revocation/feed.go", "request.ListID != f.listID", "false"}},
	"feed-overflow": {{"internal/wire/lease/table.go", "t.advanceCheckTime(checkTime, page.MinEpoch)", "t.advanceCheckTime(checkTime, 0)"}},
	"feed-stale":    {{"internal/gateway/fetch/fetcher.go", "min(age, wait.GetAge(checkTime))", "min(0, wait.GetAge(checkTime))"}},
	"feed-grant":    {{"internal/gateway/revocation/grant.go", "tally.MinRank > record.GetRank()", "false"}},
	"feed-epoch":    {{"internal/wire/lease/table.go", "t.polls, t.pollEpoch = nil, c.Epoch", "t.pollEpoch = c.Epoch"}},
	"feed-thief":    {{"internal/gateway/revocation/feed.go", "max(page.MinEpoch, minEpoch)", "max(page.MinEpoch, 0*minEpoch)"}},
	// The rules of the tombstone floor.
	"floor-era":           {{"internal/membership/adopt.go", "next.HasReusedEra(a.committee)", "false"}},
	"floor-base":          {{"internal/node/commit.go", " || record.GetRank() < current.Era.GetBase()", ""}},
	"floor-restart":       {{"internal/gateway/upload/write.go", "w.record.GetRank() < w.committee.Era.GetBase()", "false"}},
	"floor-distance":      {{"internal/blob/era.go", "max(e, RetainedEraCount) - RetainedEraCount", "e"}},
	"floor-legacy":        {{"internal/node/reconcile/gc/floor.go", "(legacy == nil || hasEnded(legacy))", "(legacy == nil || true)"}},
	"floor-admission":     {{"internal/node/reconcile/antientropy/old_records.go", "record.GetRank() >= floor || catchUp == catchUpMerging", "record.GetRank() >= floor || catchUp <= catchUpMerging"}},
	"floor-holder":        {{"internal/node/reconcile/antientropy/old_records.go", "hasKey && !isOther {", "hasKey && (true || !isOther) {"}},
	"floor-behind-holder": {{"internal/node/reconcile/antientropy/old_records.go", "if reply.IsSynced && hasKey", "if hasKey"}},
	"floor-new-owner":     {{"internal/node/reconcile/antientropy/old_records.go", "record.GetRank() >= floor || catchUp == catchUpMerging", "record.GetRank() >= floor"}},
	"floor-freeze":        {{"internal/node/reconcile/antientropy/old_records.go", "record.GetRank() >= floor || catchUp == catchUpMerging", "record.GetRank() >= floor || catchUp >= catchUpMerging"}},
	"floor-purge":         {{"internal/node/reconcile/antientropy/catch_up.go", "partition, removed)", "partition, removed[:0])"}},
	"floor-set-aside":     {{"internal/node/reconcile/gc/set_aside.go", "if len(entries) > 0 {", "if false {"}},
	"floor-loss-epoch":    {{"internal/control/era.go", "state.LossEpoch = draft.Epoch", "state.LossEpoch = 0"}},
	"floor-loss-era":      {{"internal/control/era.go", "s.MinEra = s.committee.Era + 1", "s.MinEra = s.committee.Era"}},
	"floor-retired":       {{"internal/node/reconcile/antientropy/replacement.go", "s.Agent.GetCommittee().MayHaveLost(&record)", "false"}},
	"floor-release":       {{"internal/node/reconcile/release/offer.go", "slices.Contains(reply.UnknownItems, index)", "slices.Contains(reply.UnknownItems, -1)"}},
	"floor-last-marker":   {{"internal/node/reconcile/antientropy/merge.go", "s.Store.ForgetLastMarker(partition)", ""}},
	"floor-purge-quorum":  {{"internal/node/reconcile/antientropy/catch_up.go", "having[index].Count() >= threshold || lacking[index].Count() < threshold", "lacking[index].IsEmpty()"}},
	"floor-purge-key":     {{"internal/node/reconcile/antientropy/catch_up.go", "if hasKey {", "if _, isOther := reply.OtherRecords[index]; hasKey && !isOther {"}},
	"floor-marker":        {{"internal/node/store/marker.go", "x.getEra == nil ||", "true ||"}, {"internal/node/reconcile/assignment/node.go", "synced.markerEra >= n.Agent", "synced.markerEra+1000 >= n.Agent"}},
	"floor-drop":          {{"internal/node/reconcile/antientropy/drop_confirmation.go", "if awaitedCount > 0 {", "if false {"}, {"internal/node/reconcile/antientropy/drop_confirmation.go", "slices.ContainsFunc(replaced[record.ID], record.Includes)", "false"}},
	"floor-vote":          {{"internal/wire/old_records.go", "t.old.holders.Count() >= t.Committee.Params.GetDecodeThreshold()", "true"}},
	"floor-listing":       {{"internal/cluster/inventory/inventory.go", "return m.removeDroppedRecords(ctx)", "return nil"}},
	"floor-precondition":  {{"internal/node/precondition.go", " && !s.config.Agent.GetCommittee().IsOld(precondition)", ""}},
	"floor-import":        {{"internal/cluster/importer/old_records.go", "markers[path].Era < latestEra.GetFloorEra()", "false"}, {"internal/node/import.go", "request.MarkerEra < current.Era.GetFloorEra()", "false"}},
	"floor-request":       {{"internal/gateway/upload/caller.go", "era.KeepsTombstonesSince(*t.Era)", "true"}},
	"floor-lease":         {{"internal/node/revocations.go", "latest.GetFloorEpoch()", "0"}},
	"floor-first-lease":   {{"internal/gateway/upload/plan.go", " && p.ttl != nil && *p.ttl == blob.NoTTL", ""}},
	// The rule of a 404.
	"absence-digest": {
		{"internal/gateway/liveness/lookup.go", "b.Digest == pivot.Digest", "true"},
		{"internal/gateway/liveness/liveness.go", "if c.absent == nil {", "if status.Digest = (wire.RecordDigest{}); c.absent == nil {"},
	},
}

// overlay maps the absolute path of a source file to its patched content.
type overlay map[string]string

func (o overlay) applyPatches(root string, patches []patch) error {
	for _, p := range patches {
		path := filepath.Join(root, p.path)
		if _, isLoaded := o[path]; !isLoaded {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			o[path] = string(content)
		}
		if count := strings.Count(o[path], p.original); count != 1 {
			return fmt.Errorf("%s has %q %d times, expected once: update patches.go", path, p.original, count)
		}
		o[path] = strings.Replace(o[path], p.original, p.replacement, 1)
	}
	return nil
}

// writeFiles stores the overlay in directory, and returns the argument for the go command's -overlay flag.
func (o overlay) writeFiles(directory string) (string, error) {
	replacements := map[string]string{}
	for path, content := range o {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}
