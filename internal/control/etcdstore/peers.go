package etcdstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// PathPrefix is the subtree of the control API that Store.ServeHTTP serves.
	PathPrefix   = "/v1/etcd/"
	statusPath   = PathPrefix + "survey"
	transferPath = PathPrefix + "transfer"
	snapshotPath = PathPrefix + "seed"

	statusTimeout   = time.Second
	transferTimeout = 3 * time.Second
	// idleConnectionTimeout exceeds the interval of status requests.
	idleConnectionTimeout = 5 * time.Second
	// maxReplySize admits a state snapshot, whose value is in base64.
	maxReplySize = 24 << 20
)

// memberStatus is one member's answer to a status request.
type memberStatus struct {
	member Member
	// Generation names the etcd cluster that the member runs in. It is empty while it is stopped.
	Generation string `json:"generation"`
	IsLeader   bool   `json:"is_leader"`
	HasLeader  bool   `json:"has_leader"`
	// IsEmpty is set if the member has no log, or knows of no election in its generation.
	IsEmpty bool   `json:"is_empty"`
	Version string `json:"version"`
	// Format is the highest format that the program supports.
	Format int `json:"format"`
	// Membership is the result of getMembership.
	Membership string `json:"membership"`
	// CallerCount is the number of nodes and gateways that have recently reached the member.
	CallerCount int `json:"caller_count"`
	// Callers lists those processes. Only a follower sends it.
	Callers []identity.Peer `json:"callers,omitempty"`
	// SnapshotPosition is that of the member's state snapshot.
	SnapshotPosition logPosition `json:"seed_position,omitzero"`
	// UsesSnapshots is false only for a program older than 81d8f49, which would resume its log. It is no part of a quorum.
	UsesSnapshots bool `json:"uses_seeds"`
}

// memberStatuses holds the status of the reachable members, this one included, in the configured order.
type memberStatuses struct {
	statuses    []memberStatus
	memberCount int
	// mismatched holds the reachable members that have other Raft addresses or an unsupported version. They are not in statuses.
	mismatched []memberStatus
	// hasSlowMember means that a call has timed out to a member that has been silent for less than monitorTimeout.
	hasSlowMember bool
}

func (s memberStatuses) findMember(matches func(memberStatus) bool) (memberStatus, bool) {
	if index := slices.IndexFunc(s.statuses, matches); index >= 0 {
		return s.statuses[index], true
	}
	return memberStatus{}, false
}

func (s memberStatuses) findLeader() (memberStatus, bool) {
	return s.findMember(func(status memberStatus) bool { return status.IsLeader })
}

// findLatestSnapshot returns the member with the highest SnapshotPosition.
func (s memberStatuses) findLatestSnapshot() memberStatus {
	return slices.MaxFunc(s.statuses, func(a, b memberStatus) int { return comparePositions(a.SnapshotPosition, b.SnapshotPosition) })
}

func (s memberStatuses) hasReachableMajority() bool { return len(s.statuses) > s.memberCount/2 }

// hasRunningMajority reports whether a majority is reachable and runs in generation.
func (s memberStatuses) hasRunningMajority(generation string) bool {
	running := slices.DeleteFunc(slices.Clone(s.statuses), func(status memberStatus) bool { return status.Generation != generation })
	return len(running) > s.memberCount/2
}

func (s memberStatuses) countEmptyMembers() (emptyCount int) {
	for _, status := range s.statuses {
		if status.IsEmpty {
			emptyCount++
		}
	}
	return emptyCount
}

// canBootstrap reports whether a majority is empty, and the mismatched members have no leader.
func (s memberStatuses) canBootstrap() bool {
	hasOtherLeader := slices.ContainsFunc(s.mismatched, func(status memberStatus) bool { return status.HasLeader })
	return s.countEmptyMembers() > s.memberCount/2 && !hasOtherLeader
}

// findBootstrapMember returns a member whose generation has had no election, according to all logs and state snapshots.
func (s memberStatuses) findBootstrapMember() (memberStatus, bool) {
	latestNumber := s.findLatestSnapshot().SnapshotPosition.GenerationNumber
	return s.findMember(func(bootstrapMember memberStatus) bool {
		_, hasElection := s.findMember(func(status memberStatus) bool {
			return status.Generation == bootstrapMember.Generation && !status.IsEmpty
		})
		return bootstrapMember.Generation != "" && !hasElection && parseGenerationNumber(bootstrapMember.Generation) > latestNumber
	})
}

// getBootstrapDelay returns how long self waits before it bootstraps a generation. Members with a log get time to convert it,
// and then the empty members take turns in the configured order. No wait is unbounded, because a member with a hung
// disk or without outgoing connections answers status requests and does neither.
func (s memberStatuses) getBootstrapDelay(self Member) time.Duration {
	empty := slices.DeleteFunc(slices.Clone(s.statuses), func(status memberStatus) bool { return !status.IsEmpty })
	delay := bootstrapTimeout * time.Duration(slices.IndexFunc(empty, func(status memberStatus) bool { return status.member == self }))
	if len(empty) == len(s.statuses) {
		return delay
	}
	snapshotHolders := slices.DeleteFunc(empty, func(status memberStatus) bool { return status.SnapshotPosition == logPosition{} })
	if len(snapshotHolders) > s.memberCount/2 {
		return delay + bootstrapTimeout
	}
	return delay + soleLogTimeout
}

// mayMissOnlyState reports whether no reachable member has a state snapshot, and another may only be slow to answer.
func (s memberStatuses) mayMissOnlyState() bool {
	return s.hasSlowMember && s.findLatestSnapshot().SnapshotPosition == logPosition{}
}

// isElectionImpossible reports whether members without a leader must not wait for others: all are reachable, or a
// majority is and includes one without a log. That one cannot vote, and another may answer status requests but no Raft messages.
func (s memberStatuses) isElectionImpossible() bool {
	return s.hasReachableMajority() && s.countEmptyMembers() > 0 || len(s.statuses) == s.memberCount
}

func (s *Store) getStatus() (status memberStatus) {
	status = memberStatus{Version: s.config.Version, Format: committee.LatestFormat, Membership: s.getMembership()}
	callers := s.callers.ListCallers()
	status.CallerCount, status.UsesSnapshots = len(callers), true
	// The position is read last, since a log is discarded only once its state snapshot is stored.
	defer func() { status.SnapshotPosition = s.stateSnapshot.Load().Position }()
	running := s.running.Load()
	if running == nil {
		status.IsEmpty = s.readGeneration() == ""
		return status
	}
	status.Generation, status.HasLeader = running.generation, running.Leader() != 0 && !running.isStalled()
	if status.IsLeader = status.HasLeader && s.IsLeader(); status.HasLeader && !status.IsLeader {
		status.Callers = callers
	}
	// A bootstrapped log has term 1, and pre-vote keeps it there until an election.
	status.IsEmpty = running.isBootstrapped && running.Term() <= 1
	return status
}

// IsInQuorum reports whether this member runs, knows a leader and is not stalled.
func (s *Store) IsInQuorum() bool { return s.getStatus().HasLeader }

func (s *Store) fetchMemberStatuses(ctx context.Context) memberStatuses {
	statuses := make([]memberStatus, len(s.config.Members))
	var group sync.WaitGroup
	var hasSlowMember atomic.Bool
	for index, member := range s.config.Members {
		group.Go(func() {
			var status memberStatus
			if member == s.self {
				status = s.getStatus()
			} else if err := s.callPeer(ctx, member, statusPath, statusTimeout, &status); err != nil {
				silentSince, _ := s.silenceStartTimes.LoadOrStore(member, time.Now())
				if errors.Is(err, context.DeadlineExceeded) && time.Since(silentSince.(time.Time)) < monitorTimeout {
					hasSlowMember.Store(true)
				}
				return
			}
			s.silenceStartTimes.Delete(member)
			status.member = member
			statuses[index] = status
		})
	}
	group.Wait()
	result := memberStatuses{memberCount: len(s.config.Members), hasSlowMember: hasSlowMember.Load()}
	for _, status := range statuses {
		switch {
		case status.member.ID == "":
		case !status.UsesSnapshots:
			s.unsupportedLog.Do(func() {
				s.config.Logger.Error("another controller is older than 81d8f49, and cannot form a quorum with this one: replace it",
					"controller", status.member.ID, "its_version", status.Version)
			})
			result.mismatched = append(result.mismatched, status)
		case status.Membership != s.getMembership():
			s.mismatchLog.Do(func() {
				s.config.Logger.Warn("another controller has other --peer addresses, and the two cannot form a quorum",
					"controller", status.member.ID, "its_addresses", status.Membership, "own_addresses", s.getMembership())
			})
			result.mismatched = append(result.mismatched, status)
		default:
			result.statuses = append(result.statuses, status)
		}
	}
	return result
}

func (s *Store) callPeer(ctx context.Context, peer Member, path string, timeout time.Duration, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+peer.APIAddress+path, nil)
	if err != nil {
		return err
	}
	// The empty key is not sent. It lets net/http repeat the call if the peer has closed a reused connection.
	request.Header["Idempotency-Key"] = nil
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("controller %s answered %s: %s", peer.ID, response.Status, body)
	}
	return json.Unmarshal(body, reply)
}

// ServeHTTP answers the other controllers under PathPrefix. It must be served with mutual TLS.
func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if peer, err := identity.GetPeer(*r.TLS); err != nil || peer.Role != identity.RoleController {
		http.Error(w, "the caller is not a controller", http.StatusForbidden)
		return
	}
	if r.URL.Path == snapshotPath {
		_ = json.NewEncoder(w).Encode(s.stateSnapshot.Load()) // A failed write makes the caller retry.
		return
	}
	if r.URL.Path == transferPath {
		if err := s.transferLeadership(r.Context(), func(memberStatus) bool { return true }); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	// A failed write makes the caller retry.
	_ = json.NewEncoder(w).Encode(s.getStatus())
}

// transferLeadership hands leadership to an eligible running follower. That proves that a majority without
// the stopped caller holds every entry, and the new leader assumes nothing about the caller's log.
func (s *Store) transferLeadership(ctx context.Context, isEligible func(memberStatus) bool) error {
	running := s.running.Load()
	if running == nil || !s.IsLeader() {
		return errors.New("this member does not lead")
	}
	members := s.fetchMemberStatuses(ctx)
	// In the configured order, repeated transfers would alternate between the first two members.
	rand.Shuffle(len(members.statuses), reflect.Swapper(members.statuses))
	follower, _ := members.findMember(func(status memberStatus) bool {
		return status.Generation == running.generation && status.HasLeader && status.member != s.self && isEligible(status)
	})
	for _, member := range running.Cluster().Members() {
		if member.Name == follower.member.ID && member.Name != "" {
			return running.MoveLeader(ctx, running.Lead(), uint64(member.ID))
		}
	}
	return errors.New("no follower is running")
}
