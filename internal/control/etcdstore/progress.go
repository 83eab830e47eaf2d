package etcdstore

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	progressProbeInterval = time.Second
	// stallTimeout is how long a member may fail every linearizable read before it denies having a leader.
	stallTimeout = 10 * time.Second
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
