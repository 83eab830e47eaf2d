package etcdstore

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	progressProbeInterval = time.Second
	// stallTimeout is how long a member may fail every linearizable read before it denies having a leader.
	stallTimeout = 10 * time.Second
	// maxWriteTimeoutCount consecutive writes that time out make a leader stop.
	maxWriteTimeoutCount = 2
)

// probeProgress renews m.progressedAt until ctx ends. A Raft loop that is blocked in fsync never learns that its
// leader is gone, but completes no linearizable read either.
func (m *runningMember) probeProgress(ctx context.Context) {
	for wait.Sleep(ctx, progressProbeInterval) {
		if m.Leader() == 0 || m.confirmLeader(ctx) == nil {
			m.progressedAt.Store(new(time.Now()))
		}
	}
}

func (m *runningMember) confirmLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	_, err := m.Range(ctx, &etcdserverpb.RangeRequest{Key: stateKey, CountOnly: true})
	return err
}

// isStalled reports whether the result of m.Leader may be outdated by more than stallTimeout.
func (m *runningMember) isStalled() bool { return time.Since(*m.progressedAt.Load()) > stallTimeout }

// transferStalledLeadership hands over if this member leads and is stalled. A hung commit of etcd's database
// stops no Raft heartbeat, so the followers would never start an election.
func (s *Store) transferStalledLeadership(ctx context.Context) {
	if len(s.config.Members) == 1 || !s.IsLeader() || !s.running.Load().isStalled() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if s.transferLeadership(ctx, func(memberStatus) bool { return true }) == nil {
		s.config.Logger.Warn("transferred the leadership, because reads of the etcd database time out", "timeout", stallTimeout)
	}
}

func (m *runningMember) recordWrite(err error) {
	switch {
	case err == nil:
		m.writeTimeoutCount.Store(0)
	case errors.Is(err, etcderrors.ErrTimeout), errors.Is(err, etcderrors.ErrTimeoutDueToConnectionLost), errors.Is(err, context.DeadlineExceeded):
		m.writeTimeoutCount.Add(1)
	}
}

// isReplicationStalled reports whether this member leads and commits nothing, while the others could elect a leader without it. If
// only its heartbeats arrive, they start no election, and a transfer fails because no follower catches up.
func (s *Store) isReplicationStalled(ctx context.Context) bool {
	running := s.running.Load()
	if !s.IsLeader() {
		running.writeTimeoutCount.Store(0)
	}
	// A member whose own database hangs cannot stop; transferStalledLeadership covers it.
	if running.writeTimeoutCount.Load() < maxWriteTimeoutCount || running.isStalled() {
		return false
	}
	running.writeTimeoutCount.Store(0)
	followerCount := 0
	for _, status := range s.fetchMemberStatuses(ctx).statuses {
		if status.Generation == running.generation && status.member != s.self {
			followerCount++
		}
	}
	return 2*followerCount > len(s.config.Members)
}
