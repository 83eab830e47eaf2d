package etcdstore

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/vanterra/gimbal/internal/identity"
)

const (
	// PathPrefix is the subtree of the control API that Store.ServeHTTP serves.
	PathPrefix = "/v1/etcd/"
	surveyPath = PathPrefix + "survey"
	admitPath  = PathPrefix + "admit"

	surveyTimeout    = time.Second
	admissionTimeout = 5 * time.Second
	maxReplySize     = 64 << 10
)

// memberStatus is one member's answer to a survey.
type memberStatus struct {
	IsLeader bool `json:"is_leader"`
	// IsEmpty is set if the member has never taken part in an election.
	IsEmpty bool `json:"is_empty"`
}

// survey sums up the status of all members, this one included.
type survey struct {
	// leader is nil unless another member leads.
	leader                                  *Member
	memberCount, reachableCount, emptyCount int
}

// canBootstrap reports whether a majority is empty and no reachable member has an older log.
func (s survey) canBootstrap() bool {
	return s.emptyCount > s.memberCount/2 && s.emptyCount == s.reachableCount
}

// isWaitingFutile reports whether the return of the unreachable members could not make an election succeed.
func (s survey) isWaitingFutile() bool {
	return s.emptyCount > s.memberCount/2 || s.reachableCount == s.memberCount
}

func (s *Store) getStatus() memberStatus {
	if server := s.server.Load(); server != nil {
		// A bootstrapped log has term 1, and pre-vote keeps it there until an election.
		return memberStatus{IsLeader: s.IsLeader(), IsEmpty: server.Term() <= 1}
	}
	return memberStatus{IsEmpty: !s.hasLog()}
}

func (s *Store) surveyPeers(ctx context.Context) survey {
	statuses := make([]*memberStatus, len(s.config.Members))
	var group sync.WaitGroup
	for index, member := range s.config.Members {
		group.Go(func() {
			status := s.getStatus()
			if member == s.self || s.callPeer(ctx, member, surveyPath, surveyTimeout, &status) == nil {
				statuses[index] = &status
			}
		})
	}
	group.Wait()

	result := survey{memberCount: len(statuses)}
	for index, status := range statuses {
		if status == nil {
			continue
		}
		result.reachableCount++
		if status.IsEmpty {
			result.emptyCount++
		}
		if member := s.config.Members[index]; status.IsLeader && member != s.self {
			result.leader = &member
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
	peer, err := identity.GetPeer(*r.TLS)
	index := slices.IndexFunc(s.config.Members, func(m Member) bool { return m.ID == peer.ID && m != s.self })
	if err != nil || peer.Role != identity.RoleController || index < 0 {
		http.Error(w, "the caller is not one of the other configured controllers", http.StatusForbidden)
		return
	}
	var reply any
	switch r.URL.Path {
	case surveyPath:
		reply = s.getStatus()
	case admitPath:
		if reply, err = s.admitMember(r.Context(), s.config.Members[index]); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	default:
		http.NotFound(w, r)
		return
	}
	// A failed write makes the caller retry.
	_ = json.NewEncoder(w).Encode(reply)
}

// admitMember replaces the etcd member of the controller joiner with a new one, and returns
// the resulting members.
func (s *Store) admitMember(ctx context.Context, joiner Member) ([]Member, error) {
	select {
	case s.admission <- struct{}{}:
		defer func() { <-s.admission }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	server := s.server.Load()
	if server == nil {
		return nil, errNotRunning
	}
	joinerURL := getPeerURL(joiner.PeerAddress)
	for _, member := range server.Cluster().Members() {
		if member.Name == joiner.ID || slices.Contains(member.PeerURLs, joinerURL.String()) {
			if _, err := server.RemoveMember(ctx, uint64(member.ID)); err != nil {
				return nil, fmt.Errorf("remove etcd member %s: %w", joiner.ID, err)
			}
		}
	}
	// The time makes the member's ID differ from the removed one.
	added, err := server.AddMember(ctx, *membership.NewMember(joiner.ID, types.URLs{joinerURL}, "", new(time.Now())))
	if err != nil {
		return nil, fmt.Errorf("add etcd member %s: %w", joiner.ID, err)
	}
	var members []Member
	for _, member := range added {
		urls, err := types.NewURLs(member.PeerURLs)
		if err != nil {
			return nil, err
		}
		members = append(members, Member{ID: member.Name, PeerAddress: urls[0].Host})
	}
	return members, nil
}
