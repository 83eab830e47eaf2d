package etcdstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/identity"
)

const (
	// PathPrefix is the subtree of the control API that Store.ServeHTTP serves.
	PathPrefix   = "/v1/etcd/"
	surveyPath   = PathPrefix + "survey"
	transferPath = PathPrefix + "transfer"

	surveyTimeout   = time.Second
	transferTimeout = 3 * time.Second
	maxReplySize    = 64 << 10
)

// memberStatus is one member's answer to a survey.
type memberStatus struct {
	member Member
	// Generation names the etcd cluster that the member runs in. It is empty while it is stopped.
	Generation string `json:"generation"`
	IsLeader   bool   `json:"is_leader"`
	HasLeader  bool   `json:"has_leader"`
	// IsEmpty is set if the member's log has seen no election.
	IsEmpty bool `json:"is_empty"`
}

// survey holds the status of the reachable members, this one included, in the configured order.
type survey struct {
	statuses    []memberStatus
	memberCount int
}

func (s survey) findMember(matches func(memberStatus) bool) (memberStatus, bool) {
	if index := slices.IndexFunc(s.statuses, matches); index >= 0 {
		return s.statuses[index], true
	}
	return memberStatus{}, false
}

func (s survey) findLeader() (memberStatus, bool) {
	return s.findMember(func(status memberStatus) bool { return status.IsLeader })
}

func (s survey) countEmptyMembers() (emptyCount int) {
	for _, status := range s.statuses {
		if status.IsEmpty {
			emptyCount++
		}
	}
	return emptyCount
}

// canBootstrap reports whether a majority is empty and no reachable member has an older log.
func (s survey) canBootstrap() bool {
	return len(s.statuses) > s.memberCount/2 && s.countEmptyMembers() == len(s.statuses)
}

// isElectionImpossible reports whether the return of the unreachable members could not make an election succeed.
func (s survey) isElectionImpossible() bool {
	return s.countEmptyMembers() > s.memberCount/2 || len(s.statuses) == s.memberCount
}

func (s *Store) getStatus() memberStatus {
	running := s.running.Load()
	if running == nil {
		return memberStatus{IsEmpty: s.readGeneration() == ""}
	}
	// A bootstrapped log has term 1, and pre-vote keeps it there until an election.
	return memberStatus{
		Generation: running.generation, IsLeader: s.IsLeader(), HasLeader: running.Leader() != 0,
		IsEmpty: running.isBootstrapped && running.Term() <= 1,
	}
}

func (s *Store) surveyMembers(ctx context.Context) survey {
	statuses := make([]memberStatus, len(s.config.Members))
	var group sync.WaitGroup
	for index, member := range s.config.Members {
		group.Go(func() {
			var status memberStatus
			if member == s.self {
				status = s.getStatus()
			} else if s.callPeer(ctx, member, surveyPath, surveyTimeout, &status) != nil {
				return
			}
			status.member = member
			statuses[index] = status
		})
	}
	group.Wait()
	isUnreachable := func(status memberStatus) bool { return status.member.ID == "" }
	return survey{statuses: slices.DeleteFunc(statuses, isUnreachable), memberCount: len(s.config.Members)}
}

func (s *Store) callPeer(ctx context.Context, peer Member, path string, timeout time.Duration, reply *memberStatus) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+peer.APIAddress+path, nil)
	if err != nil {
		return err
	}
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
	if r.URL.Path == transferPath {
		if err := s.transferLeadership(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	// A failed write makes the caller retry.
	_ = json.NewEncoder(w).Encode(s.getStatus())
}

// transferLeadership hands leadership to a running follower. That proves that a majority without
// the stopped caller holds every entry, and the new leader assumes nothing about the caller's log.
func (s *Store) transferLeadership(ctx context.Context) error {
	running := s.running.Load()
	if running == nil || !s.IsLeader() {
		return errors.New("this member does not lead")
	}
	follower, _ := s.surveyMembers(ctx).findMember(func(status memberStatus) bool {
		return status.Generation == running.generation && status.HasLeader && status.member != s.self
	})
	for _, member := range running.Cluster().Members() {
		if member.Name == follower.member.ID && member.Name != "" {
			return running.MoveLeader(ctx, running.Lead(), uint64(member.ID))
		}
	}
	return errors.New("no follower is running")
}
