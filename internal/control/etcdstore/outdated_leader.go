package etcdstore

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
)

const leaderFormatCheckInterval = 2 * time.Second

// replaceOutdatedLeaders takes the leadership from every member that cannot read the state, until ctx ends.
// Such a member would lead for good, and serve no call.
func (s *Store) replaceOutdatedLeaders(ctx context.Context, running *runningMember) {
	for s.config.GetStateFormat != nil && wait.Sleep(ctx, leaderFormatCheckInterval) {
		if s.IsLeader() || !s.isLeaderOutdated(ctx, running) {
			continue
		}
		transferContext, cancel := context.WithTimeout(ctx, transferTimeout)
		if running.MoveLeader(transferContext, running.Lead(), uint64(running.MemberID())) == nil {
			s.config.Logger.Warn("took the leadership from a controller that does not support the active format: upgrade it")
		}
		cancel()
	}
}

// isLeaderOutdated reports whether the leader supports an older format than this program, and the state needs a later one.
func (s *Store) isLeaderOutdated(ctx context.Context, running *runningMember) bool {
	leader, hasLeader := s.fetchMemberStatuses(ctx).findLeader()
	if !hasLeader || leader.Format >= committee.LatestFormat {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := running.Range(ctx, &etcdserverpb.RangeRequest{Key: stateKey})
	return err == nil && len(response.Kvs) > 0 && s.config.GetStateFormat(response.Kvs[0].Value) > leader.Format
}
