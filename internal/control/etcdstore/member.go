package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/vanterra/gimbal/internal/identity"
)

const (
	checkInterval = 250 * time.Millisecond
	// rejoinDelay is how long a running member lacks a leader before it consults its peers.
	rejoinDelay = 3 * time.Second
	// resetDelay is how long an election must be impossible before a member discards its log.
	resetDelay = 10 * time.Second
)

func init() {
	// etcd preallocates two segments, and its default of 64 MB is far above the state's size.
	wal.SegmentSizeBytes = 8 << 20
}

// Run runs the etcd member until ctx ends.
//
// Raft assumes that no disk forgets, and a member cannot tell that its disk was rolled back.
// So whenever the others have a leader, a starting member discards its log and joins as a new
// member. When no election can succeed, all members discard their logs, and the next leader
// recovers the state from the nodes.
func (s *Store) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		peers := s.surveyPeers(ctx)
		var err error
		switch {
		case peers.leader != nil:
			if err = s.rejoinCluster(ctx, *peers.leader); err != nil {
				s.config.Logger.Warn("cannot rejoin the controllers", "error", err)
			}
		case s.hasLog() || peers.canBootstrap():
			if err = s.runMember(ctx, embed.ClusterStateFlagNew, s.config.Members); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(checkInterval):
		}
	}
	return nil
}

func (s *Store) rejoinCluster(ctx context.Context, leader Member) error {
	var members []Member
	if err := s.callPeer(ctx, leader, admitPath, admissionTimeout, &members); err != nil {
		return err
	}
	if err := s.discardLog(); err != nil {
		return err
	}
	s.config.Logger.Info("joining the controllers as a new etcd member", "leader", leader.ID)
	return s.runMember(ctx, embed.ClusterStateFlagExisting, members)
}

// runMember returns when ctx ends, or when the member must rejoin or has discarded its log.
func (s *Store) runMember(ctx context.Context, clusterState string, members []Member) error {
	member, err := embed.StartEtcd(s.newEtcdConfig(clusterState, members))
	if err != nil {
		return fmt.Errorf("start etcd in %s: %w", s.getLogDirectory(), err)
	}
	s.server.Store(member.Server)
	mustReset := s.superviseMember(ctx, member)
	s.server.Store(nil)
	member.Close()
	if mustReset {
		s.config.Logger.Warn("the controllers cannot elect a leader; discarding the etcd log")
		return s.discardLog()
	}
	return nil
}

func (s *Store) superviseMember(ctx context.Context, member *embed.Etcd) (mustReset bool) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	leaderSeenAt, electionPossibleAt := time.Now(), time.Now()
	for {
		select {
		case <-ctx.Done():
			return false
		case <-member.Server.StopNotify():
			return false
		case <-ticker.C:
		}
		if member.Server.Leader() != 0 {
			leaderSeenAt = time.Now()
		}
		if time.Since(leaderSeenAt) < rejoinDelay || len(s.config.Members) == 1 {
			electionPossibleAt = time.Now()
			continue
		}
		peers := s.surveyPeers(ctx)
		if peers.leader != nil {
			return false
		}
		if !peers.isWaitingFutile() {
			electionPossibleAt = time.Now()
		}
		if time.Since(electionPossibleAt) > resetDelay {
			return true
		}
	}
}

func (s *Store) getLogDirectory() string {
	return filepath.Join(s.config.DataDirectory, "etcd")
}

func (s *Store) hasLog() bool {
	return wal.Exist(filepath.Join(s.getLogDirectory(), "member", "wal"))
}

// discardLog moves the log aside, in place of the one discarded before.
func (s *Store) discardLog() error {
	if !s.hasLog() {
		return os.RemoveAll(s.getLogDirectory())
	}
	discarded := s.getLogDirectory() + ".discarded"
	return errors.Join(os.RemoveAll(discarded), os.Rename(s.getLogDirectory(), discarded))
}

func getPeerURL(address string) url.URL {
	return url.URL{Scheme: "https", Host: address}
}

func (s *Store) newEtcdConfig(clusterState string, members []Member) *embed.Config {
	var initialCluster []string
	for _, member := range members {
		initialCluster = append(initialCluster, member.ID+"="+new(getPeerURL(member.PeerAddress)).String())
	}
	controllerName := identity.Peer{Role: identity.RoleController}.GetServerName()

	config := embed.NewConfig()
	config.Name, config.Dir = s.self.ID, s.getLogDirectory()
	config.ClusterState, config.InitialCluster = clusterState, strings.Join(initialCluster, ",")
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
	config.SnapshotCount, config.SnapshotCatchUpEntries = 64, 64
	config.MaxRequestBytes = 8 << 20
	// The strict check refuses to add a member while another one is down.
	config.StrictReconfigCheck = false
	config.LogLevel = "panic"
	return config
}
