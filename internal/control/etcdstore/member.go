package etcdstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	checkInterval = 250 * time.Millisecond
	// rejoinDelay is how long a running member lacks a leader before it consults its peers.
	rejoinDelay = 3 * time.Second
	// resetDelay is how long an election must be impossible before a member leaves its generation.
	resetDelay = 10 * time.Second
	// bootstrapTimeout is how long a majority without logs waits for a reachable member to convert its log, or to bootstrap a generation.
	bootstrapTimeout = 10 * time.Second
	// soleLogTimeout replaces bootstrapTimeout for a log whose state may be in no state snapshot, because disks were lost.
	soleLogTimeout = 30 * time.Second
	// callerComparisonInterval exceeds the time for which a former leader still counts its callers.
	callerComparisonInterval = 15 * time.Second
)

func init() {
	// etcd preallocates two segments, and its default of 64 MB is far above the state's size.
	wal.SegmentSizeBytes = 8 << 20
}

// Run runs the etcd member until ctx ends.
//
// Raft assumes that no disk forgets, and a member cannot tell that its disk was rolled back.
// So whenever the others have a leader, a starting member discards its log and copies theirs.
// Otherwise it must not vote with that log either, since an absent member may hold committed entries
// that the winner lacks. A majority without a leader therefore bootstraps a new generation, which starts
// from the latest state in their logs and refuses the members of the old one. etcd's membership never changes within a generation:
// members that are configured with other addresses bootstrap a new one. See journal/design/controller-recovery.md.
func (s *Store) Run(ctx context.Context) error {
	if stored, err := os.ReadFile(s.getMembershipPath()); err == nil && string(stored) != s.getMembership() {
		s.config.Logger.Warn(
			"the controllers' addresses have changed; discarding the etcd log",
			"previous",
			string(stored),
		)
		if err := errors.Join(os.RemoveAll(s.getSnapshotPath()), s.discardLog()); err != nil {
			return err
		}
		s.stateSnapshot.Store(&stateSnapshot{})
	}
	if backoff := s.getRejoinBackoff(); backoff > 0 {
		s.config.Logger.Warn("this controller has crashed repeatedly, and delays joining a leader; restart it to join at once", "delay", backoff)
		s.rejoinTime = time.Now().Add(backoff)
	}
	for ctx.Err() == nil {
		generation, err := s.selectGeneration(ctx)
		if err == nil && generation != "" {
			err = s.runMember(ctx, generation)
		}
		if err != nil && !errors.Is(err, context.Canceled) {
			return err
		}
		wait.Sleep(ctx, checkInterval)
	}
	s.resetRejoinCount()
	return nil
}

// selectGeneration returns the generation to run in, or "" if the member must wait.
func (s *Store) selectGeneration(ctx context.Context) (string, error) {
	members := s.fetchMemberStatuses(ctx)
	_, s.isRejoining = members.findLeader()
	// The wait restarts unless its outcome repeats.
	waitStartTime := cmp.Or(s.bootstrapWaitStartTime, time.Now())
	s.bootstrapWaitStartTime = time.Time{}
	if leader, found := members.findLeader(); found {
		if time.Now().Before(s.rejoinTime) {
			return "", nil
		}
		if err := s.checkResources(); err != nil {
			return "", err
		}
		if err := s.callPeer(ctx, leader.member, transferPath, transferTimeout, &memberStatus{}); err != nil {
			s.config.Logger.Warn("cannot rejoin the controllers yet", "error", err)
			return "", nil
		}
		s.config.Logger.Info("copying the etcd log from the other controllers")
		return leader.Generation, errors.Join(s.recordRejoin(), s.discardLog())
	}
	switch generation := s.readGeneration(); {
	case !members.hasReachableMajority():
		return "", nil
	case generation != "" && len(s.config.Members) > 1:
		return "", s.convertLogToSnapshot(ctx, generation)
	case generation != "":
		return generation, nil
	case !members.canBootstrap():
		return "", nil
	}
	if bootstrapMember, found := members.findBootstrapMember(); found {
		return bootstrapMember.Generation, s.discardLog()
	}
	if time.Since(waitStartTime) >= members.getBootstrapDelay(s.self) && !members.mayMissOnlyState() {
		return newGeneration(members.findLatestSnapshot().SnapshotPosition), s.discardLog()
	}
	s.bootstrapWaitStartTime = waitStartTime
	return "", nil
}

// runMember returns when ctx ends, or when the member must rejoin or bootstrap a new generation.
func (s *Store) runMember(ctx context.Context, generation string) error {
	isBootstrapped := s.readGeneration() == "" && !s.isRejoining
	if s.isRejoining {
		if err := s.storeLeaderTerm(ctx, generation); err != nil {
			return err
		}
	}
	member, err := s.startEtcd(s.newEtcdConfig(generation))
	if err != nil {
		return fmt.Errorf("start etcd in %s: %w", s.getLogDirectory(), err)
	}
	running := &runningMember{EtcdServer: member.Server, generation: generation, isBootstrapped: isBootstrapped}
	running.progressedAt.Store(new(time.Now()))
	s.running.Store(running)
	var probe sync.WaitGroup
	probeContext, cancelProbe := context.WithCancel(ctx)
	probe.Go(func() { running.probeProgress(probeContext) })
	probe.Go(func() { s.replaceOutdatedLeaders(probeContext, running) })
	if err = durable.WriteFile(vfs.Default, s.getMembershipPath(), []byte(s.getMembership())); err == nil {
		err = durable.WriteFile(vfs.Default, s.getGenerationPath(), []byte(generation))
	}
	if err == nil {
		s.superviseMember(ctx, member.Server)
	}
	s.running.Store(nil)
	cancelProbe()
	probe.Wait()
	// Close alone would wait seconds to hand leadership to a member that may be stopping too.
	member.Server.HardStop()
	member.Close()
	return err
}

func (s *Store) superviseMember(ctx context.Context, server *etcdserver.EtcdServer) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	defer time.AfterFunc(stableDuration, s.resetRejoinCount).Stop()
	leaderSeenAt, electionPossibleAt, callersComparedAt := time.Now(), time.Now(), time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-server.StopNotify():
			return
		case <-ticker.C:
		}
		if s.readGeneration() == "" {
			// The directory was emptied, and etcd would exit the process at its next snapshot.
			return
		}
		s.transferStalledLeadership(ctx)
		if s.isReplicationStalled(ctx) {
			s.config.Logger.Error("leaving the quorum, because this leader's writes time out; check the MTU of the links to the other controllers")
			return
		}
		if !s.IsLeader() {
			callersComparedAt = time.Now()
		} else if time.Since(callersComparedAt) > callerComparisonInterval {
			if s.isClockWrong(ctx) {
				s.config.Logger.Error("leaving the quorum, because the other controllers' certificates are not valid by this clock")
				s.client.CloseIdleConnections() // A rejoin then needs a handshake.
				return
			}
			s.yieldToReachableMember(ctx)
			callersComparedAt = time.Now()
		}
		if server.Leader() != 0 {
			leaderSeenAt = time.Now()
		}
		if time.Since(leaderSeenAt) < rejoinDelay || len(s.config.Members) == 1 {
			electionPossibleAt = time.Now()
			continue
		}
		// An election may take place during the status request, whose answers then precede it.
		wasEmpty := s.getStatus().IsEmpty
		members := s.fetchMemberStatuses(ctx)
		leader, hasLeader := members.findLeader()
		generation := s.running.Load().generation
		// A member that has just bootstrapped a generation gives the others resetDelay to join it.
		lacksVoters := members.hasReachableMajority() && !members.hasRunningMajority(generation) && !wasEmpty
		switch {
		case hasLeader && leader.Generation != generation:
			return
		case hasLeader || server.Leader() != 0 || !lacksVoters && !members.isElectionImpossible():
			electionPossibleAt = time.Now()
		case lacksVoters || time.Since(electionPossibleAt) > resetDelay:
			s.config.Logger.Warn("the controllers cannot elect a leader; starting a new etcd cluster from their latest state")
			return
		}
	}
}

func (s *Store) getLogDirectory() string {
	return filepath.Join(s.config.DataDirectory, "etcd")
}

func (s *Store) getGenerationPath() string {
	return filepath.Join(s.getLogDirectory(), "generation")
}

func (s *Store) getMembershipPath() string {
	return filepath.Join(s.getLogDirectory(), "membership")
}

// getMembership returns the settings that all members of a generation share. Nobody dials a sole member.
func (s *Store) getMembership() string {
	if len(s.config.Members) == 1 {
		return s.self.ID
	}
	return s.getInitialCluster()
}

func (s *Store) getInitialCluster() string {
	var entries []string
	for _, member := range s.config.Members {
		entries = append(entries, member.ID+"="+new(getPeerURL(member.PeerAddress)).String())
	}
	return strings.Join(entries, ",")
}

// readGeneration returns the generation of the stored log, or "" if there is no usable log.
func (s *Store) readGeneration() string {
	generation, _ := os.ReadFile(s.getGenerationPath())
	return string(generation)
}

// discardLog moves the log aside, in place of the one discarded before.
func (s *Store) discardLog() error {
	if s.readGeneration() == "" {
		return os.RemoveAll(s.getLogDirectory())
	}
	discarded := s.getLogDirectory() + ".discarded"
	return errors.Join(os.RemoveAll(discarded), os.Rename(s.getLogDirectory(), discarded))
}

func getPeerURL(address string) url.URL {
	return url.URL{Scheme: "https", Host: address}
}

func (s *Store) newEtcdConfig(generation string) *embed.Config {
	controllerName := identity.Peer{Role: identity.RoleController}.GetServerName()

	config := embed.NewConfig()
	config.Name, config.Dir = s.self.ID, s.getLogDirectory()
	// The token determines etcd's cluster ID, so members of two generations refuse each other.
	config.InitialClusterToken, config.InitialCluster = generation, s.getInitialCluster()
	config.ListenPeerUrls = []url.URL{getPeerURL(s.config.ListenAddress)}
	config.AdvertisePeerUrls = []url.URL{getPeerURL(s.self.PeerAddress)}
	// The controller calls the server in process, so etcd has no client port.
	config.ListenClientUrls, config.AdvertiseClientUrls = nil, nil
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile:            filepath.Join(s.config.IdentityDirectory, identity.CertificateFile),
		KeyFile:             filepath.Join(s.config.IdentityDirectory, identity.KeyFile),
		TrustedCAFile:       filepath.Join(s.config.IdentityDirectory, identity.AuthorityCertificateFile),
		ClientCertAuth:      true,
		ServerName:          controllerName,
		AllowedHostnames:    []string{controllerName},
		SkipClientSANVerify: true,
	}
	config.TlsMinVersion = "TLS1.3"
	// Every log entry holds the whole state, so few of them may stay in memory.
	config.SnapshotCount, config.SnapshotCatchUpEntries = 16, 16
	config.MaxRequestBytes = 16 << 20
	config.LogLevel = "panic"
	return config
}
