// Package membership holds what nodes and gateways know of the cluster, and keeps it current
// through heartbeats to the controllers.
package membership

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/durable"
	"github.com/vanterra/gimbal/internal/identity"
)

const (
	committeeFile  = "committee"
	acceptanceFile = "acceptance"
	checkpointFile = "checkpoint"
	policyFile     = "policy"
)

// Config configures an Agent.
type Config struct {
	FS vfs.FS
	// Directory holds the persisted documents. NewAgent creates it.
	Directory  string
	ClusterKey ed25519.PublicKey
	// Controller may be nil. The agent then learns only through InstallCommittee and ApplyReply.
	Controller Controller
	Self       identity.Peer
	// Gatherer, unless nil, holds the metrics from which the status page's traffic is measured.
	Gatherer prometheus.Gatherer
	Logger   *slog.Logger
}

// Agent persists and publishes the documents that controllers sign. It is safe for concurrent use.
type Agent struct {
	config       Config
	incarnation  uint64
	fillAddress  atomic.Pointer[netip.AddrPort]
	view         atomic.Pointer[View]
	policy       atomic.Pointer[Policy]
	changed      atomic.Pointer[chan struct{}]
	reportDue    chan struct{}
	accusations  chan Accusation
	getSlowNodes atomic.Pointer[func() []committee.NodeID]

	// semaphore guards the fields below. It is a channel because it is held across disk writes.
	semaphore  chan struct{}
	documents  Documents
	committee  *committee.Committee
	acceptance Acceptance
	checkpoint Checkpoint
	advice     Advice

	persistedPolicyVersion uint64
}

// NewAgent loads the persisted documents. It treats a damaged one as absent, like a lost disk.
func NewAgent(config Config) (*Agent, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if err := durable.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("create the membership directory: %w", err)
	}
	a := &Agent{
		config:      config,
		incarnation: rand.Uint64() | 1,
		reportDue:   make(chan struct{}, 1),
		accusations: make(chan Accusation, MaxAccusationCount),
		semaphore:   make(chan struct{}, 1),
	}
	a.policy.Store(&Policy{})
	a.changed.Store(new(make(chan struct{})))

	var stored Documents
	for name, content := range map[string]*[]byte{
		committeeFile:  &stored.Committee,
		acceptanceFile: &stored.Acceptance,
		checkpointFile: &stored.Checkpoint,
		policyFile:     &stored.Policy,
	} {
		var err error
		*content, err = durable.ReadFile(config.FS, config.FS.PathJoin(config.Directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read the persisted %s: %w", name, err)
		}
	}
	if err := a.adoptDocuments(stored, func(string, []byte) error { return nil }); err != nil {
		config.Logger.Warn("ignoring a damaged membership file", "error", err)
	}
	a.publishView()
	return a, nil
}

// GetView returns the current view, or nil until the first committee. It takes no lock.
func (a *Agent) GetView() *View {
	return a.view.Load()
}

// GetChangeSignal returns a channel that is closed at the next view change. Call it before GetView.
func (a *Agent) GetChangeSignal() <-chan struct{} {
	return *a.changed.Load()
}

// WaitForEpoch returns once the view has the committee of epoch or a later one, or ctx ends.
func (a *Agent) WaitForEpoch(ctx context.Context, epoch uint64) {
	for {
		changed := a.GetChangeSignal()
		if view := a.GetView(); view != nil && view.Committee.Epoch >= epoch {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// GetIncarnation returns the nonzero random number that identifies this run of the process.
func (a *Agent) GetIncarnation() uint64 {
	return a.incarnation
}

// SetFillAddress makes later polls announce where this gateway serves fills.
func (a *Agent) SetFillAddress(address netip.AddrPort) { a.fillAddress.Store(&address) }

// InstallCommittee verifies, persists and then publishes a committee that a peer forwarded.
// It ignores one that is not newer than the current committee.
func (a *Agent) InstallCommittee(signed []byte) error {
	defer a.lockDocuments()()
	next, err := a.parseCommittee(signed)
	if err != nil {
		return err
	}
	if next.Epoch <= a.getEpoch() {
		return nil
	}
	if a.checkpoint.Epoch < next.Epoch && next.Epoch < a.checkpoint.ReservedEpoch {
		return fmt.Errorf("epoch %d was abandoned for epoch %d", next.Epoch, a.checkpoint.ReservedEpoch)
	}
	if err := a.adoptCommittee(next, a.writeFile); err != nil {
		return err
	}
	a.publishView()
	return nil
}

// ApplyReply verifies, persists and then publishes the content of a controller's reply.
func (a *Agent) ApplyReply(reply HeartbeatReply) error {
	defer a.lockDocuments()()
	err := a.adoptDocuments(reply.Documents, a.writeFile)
	if reply.Advice != nil {
		a.advice = *reply.Advice
	}
	if reply.Advice != nil || reply.Documents.Committee != nil || reply.Documents.Acceptance != nil {
		a.publishView()
	}
	return err
}

// lockDocuments acquires the semaphore and returns the function that releases it.
func (a *Agent) lockDocuments() (unlock func()) {
	a.semaphore <- struct{}{}
	return func() { <-a.semaphore }
}

func (a *Agent) getEpoch() uint64 {
	if a.committee == nil {
		return 0
	}
	return a.committee.Epoch
}

func (a *Agent) writeFile(name string, content []byte) error {
	path := a.config.FS.PathJoin(a.config.Directory, name)
	err := durable.WriteFile(a.config.FS, path, content)
	// The data directory may have been emptied under the running process.
	if errors.Is(err, fs.ErrNotExist) && durable.CreateDirectory(a.config.FS, a.config.Directory) == nil {
		err = durable.WriteFile(a.config.FS, path, content)
	}
	if err != nil {
		return fmt.Errorf("persist the %s: %w", name, err)
	}
	return nil
}

func (a *Agent) publishView() {
	if a.committee == nil {
		return
	}
	view := &View{Committee: a.committee, Advice: a.advice.restrictToEpoch(a.committee.Epoch)}
	if a.acceptance.Epoch == a.committee.Epoch {
		view.AcceptedPartitions = a.acceptance.Partitions
	}
	a.view.Store(view)
	close(*a.changed.Swap(new(make(chan struct{}))))
}
