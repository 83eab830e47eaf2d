package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// stableDuration is how long a member must run for its rejoin to count as successful. A term of that length
	// lets its leader hear the nodes, and advance their eviction timeouts.
	stableDuration = 20 * time.Second
	// maxFailedRejoinCount limits the backoff to 4^3 s, which exceeds stableDuration.
	maxFailedRejoinCount = 4

	leaderPollInterval = 50 * time.Millisecond
)

// checkResources returns the error with which etcd would fail to start. A rejoin deposes the leader,
// so a member that cannot run must not begin one.
func (s *Store) checkResources() error {
	listener, err := net.Listen("tcp", s.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("bind the Raft port: %w", err)
	}
	if err := errors.Join(listener.Close(), durable.CreateDirectory(vfs.Default, s.config.DataDirectory)); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(s.config.DataDirectory, "space-probe"))
	if err != nil {
		return err
	}
	// etcd needs two log segments and its database.
	if err = fileutil.Preallocate(file, 3*wal.SegmentSizeBytes, true); err != nil {
		err = fmt.Errorf("allocate space for etcd in %s: %w", s.config.DataDirectory, err)
	}
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
}

// storeLeaderTerm runs the empty member without its Raft port until it has heard the leader. The former leader may
// still be dialling that port with heartbeats, whose commit index makes Raft panic unless their term is outdated.
// The streams that the member opens itself carry only new messages.
func (s *Store) storeLeaderTerm(ctx context.Context, generation string) error {
	config := s.newEtcdConfig(generation)
	config.ListenPeerUrls = nil
	member, err := embed.StartEtcd(config)
	if err != nil {
		return fmt.Errorf("start etcd in %s: %w", s.getLogDirectory(), err)
	}
	defer member.Close()
	defer member.Server.HardStop()
	// After the timeout, the former leader's dials have failed.
	waitContext, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	// etcd publishes its leader just before it stores the term, so one more interval follows.
	for hasLeader := false; !hasLeader && waitContext.Err() == nil; wait.Sleep(waitContext, leaderPollInterval) {
		hasLeader = member.Server.Leader() != 0
	}
	return ctx.Err()
}

func (s *Store) getRejoinCountPath() string {
	return filepath.Join(s.config.DataDirectory, "rejoin-count")
}

// readFailedRejoinCount returns the number of consecutive rejoins after which the process crashed within stableDuration.
func (s *Store) readFailedRejoinCount() int {
	content, _ := os.ReadFile(s.getRejoinCountPath())
	count, _ := strconv.Atoi(string(content))
	return min(count, maxFailedRejoinCount)
}

// getRejoinBackoff returns how long after its start this process leaves a working leader alone.
func (s *Store) getRejoinBackoff() time.Duration {
	if count := s.readFailedRejoinCount(); count > 1 {
		return time.Second << (2 * (count - 1))
	}
	return 0
}

// recordRejoin counts a rejoin as failed, until resetRejoinCount.
func (s *Store) recordRejoin() error {
	return durable.WriteFile(vfs.Default, s.getRejoinCountPath(), []byte(strconv.Itoa(s.readFailedRejoinCount()+1)))
}

func (s *Store) resetRejoinCount() {
	_ = os.Remove(s.getRejoinCountPath()) // A count that remains only delays a later rejoin.
}
