// Package control is the controller: it tracks nodes, accepts index syncs, and plans and signs
// committees. It reaches storage only through a StateStore, so it also runs in a simulation.
package control

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
)

const (
	// DefaultEvictionTimeout is how long a node may stay down before its slots move.
	DefaultEvictionTimeout = 10 * time.Minute
	// DefaultFraction is the share of each partition's shards that a rotation moves.
	DefaultFraction = 0.1

	leadershipCheckInterval = 50 * time.Millisecond
)

var (
	// ErrUnavailable means that this controller cannot serve the call now. Another may, or it may later.
	ErrUnavailable = errors.New("controller unavailable")
	// ErrInvalid means that a request was refused and changed nothing.
	ErrInvalid = errors.New("invalid request")

	errNotLeader    = fmt.Errorf("%w: it is not the leader", ErrUnavailable)
	errReconnecting = fmt.Errorf("%w: it is waiting for nodes and gateways to reconnect", ErrUnavailable)
)

// StateStore holds the one value that all controllers of a cluster share. It may lose or roll
// back the value between two leaders.
type StateStore interface {
	// IsLeader reports whether this controller should lead. Safety does not depend on it.
	IsLeader() bool
	// Load returns the value and its version, which is 0 if there is no value.
	Load(ctx context.Context) (data []byte, version int64, err error)
	// CompareAndSwap durably replaces the value if it still has version. After an error the
	// outcome is unknown.
	CompareAndSwap(ctx context.Context, version int64, data []byte) (newVersion int64, err error)
}

// Genesis describes a new cluster. It is ignored once a controller or a node holds a committee.
type Genesis struct {
	Params blob.Params
	// Members lists all nodes. Those in Standby get no slots in the first epoch.
	Members    []committee.Member
	Standby    []committee.NodeID
	WriterKeys []committee.WriterKey
	// Tokens is keyed by membership.HashToken.
	Tokens map[blob.Hash]membership.Token
	Edges  map[string]membership.Edge `cbor:",omitempty"`
	// Layout is that of the first policy.
	Layout membership.StorageLayout `cbor:",omitempty"`
	// Format is the format of the first committee. Zero means 1.
	Format int
	// ControllerSetVersion rises whenever the controllers move or their number changes. It is never ignored.
	ControllerSetVersion uint64 `cbor:",omitempty"`
}

// Config configures a Controller.
type Config struct {
	StateStore StateStore
	ClusterKey ed25519.PrivateKey
	Genesis    Genesis
	// PeerAddresses are the Raft addresses of all controllers.
	PeerAddresses []string
	// EpochDuration is the time between scheduled rotations. Zero disables them.
	EpochDuration time.Duration
	// EvictionTimeout defaults to DefaultEvictionTimeout.
	EvictionTimeout time.Duration
	// TombstoneRetention defaults to DefaultTombstoneRetention.
	TombstoneRetention time.Duration
	// GetControllers, unless nil, returns the state of every controller without blocking.
	GetControllers func() []health.Controller
	// GetControllerFormat returns the highest format that every running controller supports.
	// Nil means committee.LatestFormat.
	GetControllerFormat func(context.Context) int
	// Now defaults to time.Now.
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Controller is one of a cluster's controllers. Only the leader serves calls.
type Controller struct {
	config Config
	// term is nil unless this controller leads.
	term    atomic.Pointer[term]
	callers callerSet
}

// New returns a controller that starts to work with Run.
func New(config Config) (*Controller, error) {
	if config.EpochDuration < 0 || config.EvictionTimeout < 0 {
		return nil, fmt.Errorf("EpochDuration %s and EvictionTimeout %s must not be negative", config.EpochDuration, config.EvictionTimeout)
	}
	if _, err := config.Genesis.planFirstEpoch(1); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	config.EvictionTimeout = cmp.Or(config.EvictionTimeout, DefaultEvictionTimeout)
	config.TombstoneRetention = cmp.Or(config.TombstoneRetention, DefaultTombstoneRetention)
	if err := ValidateTombstoneRetention(config.TombstoneRetention); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	c := &Controller{config: config}
	if config.Registerer != nil {
		return c, config.Registerer.Register(collector{c})
	}
	return c, nil
}

// Run leads whenever the store says so, until ctx ends. It then returns nil.
func (c *Controller) Run(ctx context.Context) error {
	ticker := time.NewTicker(leadershipCheckInterval)
	defer ticker.Stop()
	for {
		if c.config.StateStore.IsLeader() {
			if err := c.runTerm(ctx); ctx.Err() == nil {
				c.config.Logger.Warn("stopped leading", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

func (c *Controller) runTerm(ctx context.Context) error {
	t, err := newTerm(ctx, c.config)
	if err != nil {
		return err
	}
	c.term.Store(t)
	defer c.term.Store(nil)
	return t.run()
}

func (c *Controller) getTerm() (*term, error) {
	if t := c.term.Load(); t != nil {
		return t, t.checkControllerSet()
	}
	return nil, errNotLeader
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}
