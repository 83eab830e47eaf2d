// Package etcdstore keeps the controllers' state in one key of an embedded etcd cluster, and
// repairs that cluster after disks are wiped or rolled back.
package etcdstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// compactionInterval is the number of revisions between two compactions of etcd's history.
const compactionInterval = 16

var (
	stateKey      = []byte("gimbal/state")
	errNotRunning = errors.New("the etcd member is not running")
)

// Member is the configured identity and addresses of one controller.
type Member struct {
	ID string
	// APIAddress is the host:port at which the member serves Store.ServeHTTP.
	APIAddress string
	// PeerAddress is the host:port of its Raft traffic.
	PeerAddress string
}

// Config configures a Store.
type Config struct {
	// Identity names this controller. IdentityDirectory holds its files.
	Identity          *identity.Identity
	IdentityDirectory string
	DataDirectory     string
	// Members lists every controller, this one included.
	Members []Member
	// ListenAddress is the IP:port to bind for Raft traffic. It defaults to the member's PeerAddress.
	ListenAddress string
	// Version is the program's version, which the other controllers show to operators.
	Version string
	// GetStateFormat, unless nil, returns the format that a leader needs for state, or 0 if this program cannot read it.
	GetStateFormat func(state []byte) int
	Logger         *slog.Logger
}

// Store implements control.StateStore. The Raft leader is the leading controller.
type Store struct {
	config Config
	self   Member
	client *http.Client
	// running is nil while the member is stopped.
	running atomic.Pointer[runningMember]
	// stateSnapshot is the content of the state snapshot file. It is in memory so that a member with a hung disk can serve it.
	stateSnapshot  atomic.Pointer[stateSnapshot]
	mismatchLog    rate.Sometimes
	unsupportedLog rate.Sometimes
	callers        CallerSource
	yieldBackoff   yieldBackoff
	// silenceStartTimes maps a Member to the time.Time of the first of its consecutive failed status requests.
	silenceStartTimes sync.Map
	// rejoinTime is the earliest time at which the member may depose a leader in order to rejoin.
	rejoinTime time.Time
	// isRejoining means that the latest selected generation had a leader.
	isRejoining bool
	// bootstrapWaitStartTime is when the member began to wait for another one to bootstrap a generation, or zero.
	bootstrapWaitStartTime time.Time
}

type runningMember struct {
	*etcdserver.EtcdServer
	// generation is a unique name that the members share from the time that they all were without a log.
	generation string
	// isBootstrapped means that the member started with no log, in a generation without a leader.
	isBootstrapped bool
	// progressedAt is when the member last confirmed its leader, or knew of none. It is never nil.
	progressedAt atomic.Pointer[time.Time]
	// writeTimeoutCount is the number of consecutive writes that have timed out.
	writeTimeoutCount atomic.Int32
}

// New returns a store whose member starts with Run.
func New(config Config) (*Store, error) {
	index := slices.IndexFunc(config.Members, func(m Member) bool { return m.ID == config.Identity.Peer.ID })
	if index < 0 {
		return nil, fmt.Errorf("controller %q is not among the configured controllers", config.Identity.Peer.ID)
	}
	// etcd's peer transport always uses http.ProxyFromEnvironment, and no traffic of a controller is meant for a proxy.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return nil, err
	}
	self := config.Members[index]
	config.ListenAddress = cmp.Or(config.ListenAddress, self.PeerAddress)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	transport := &http.Transport{
		TLSClientConfig: config.Identity.GetClientTLSConfig(identity.Peer{Role: identity.RoleController}),
		// A handshake may outlast statusTimeout on a busy host, so the next status request must be able to use its connection.
		IdleConnTimeout: idleConnectionTimeout,
		// net/http continues a dial after its request is cancelled.
		DialContext:         (&net.Dialer{Timeout: transferTimeout}).DialContext,
		TLSHandshakeTimeout: transferTimeout,
	}
	s := &Store{
		config: config, self: self, client: &http.Client{Transport: transport},
		mismatchLog: rate.Sometimes{Interval: time.Minute}, unsupportedLog: rate.Sometimes{Interval: time.Minute},
		callers: emptyCallerSource{},
	}
	s.stateSnapshot.Store(new(s.readSnapshot()))
	return s, nil
}

// IsLeader reports whether this member believes that it leads the Raft group.
func (s *Store) IsLeader() bool {
	server := s.running.Load()
	return server != nil && server.Leader() == server.MemberID()
}

// Load returns the state and its version by a linearizable read. Version 0 means no state.
// The first call in a generation stores the latest state snapshot.
func (s *Store) Load(ctx context.Context) (data []byte, version int64, err error) {
	server := s.running.Load()
	if server == nil {
		return nil, 0, errNotRunning
	}
	response, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: stateKey})
	if err != nil {
		return nil, 0, err
	}
	if len(response.Kvs) > 0 {
		return response.Kvs[0].Value, response.Kvs[0].ModRevision, nil
	}
	if data, err = s.fetchLatestSnapshot(ctx, server.generation); err != nil || data == nil {
		return nil, 0, err
	}
	version, err = s.CompareAndSwap(ctx, 0, data)
	return data, version, err
}

// CompareAndSwap durably replaces the state if it still has version, and returns the new version.
func (s *Store) CompareAndSwap(ctx context.Context, version int64, data []byte) (int64, error) {
	server := s.running.Load()
	if server == nil {
		return 0, errNotRunning
	}
	response, err := server.Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key:         stateKey,
			Target:      etcdserverpb.Compare_MOD,
			Result:      etcdserverpb.Compare_EQUAL,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: version},
		}},
		Success: []*etcdserverpb.RequestOp{{
			Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: stateKey, Value: data}},
		}},
	})
	if server.recordWrite(err); err != nil {
		return 0, err
	}
	if !response.Succeeded {
		return 0, fmt.Errorf("the stored state no longer has version %d", version)
	}
	revision := response.Header.Revision
	if revision%compactionInterval == 0 {
		if _, err := server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision}); err != nil {
			s.config.Logger.Warn("cannot compact etcd's history", "error", err)
		}
	}
	return revision, nil
}
