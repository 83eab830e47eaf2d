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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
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

// toleratesDiskErrors is true for the roles whose files fence nothing, and only let them start while the controllers are down.
func (c Config) toleratesDiskErrors() bool {
	return c.Self.Role == identity.RoleGateway || c.Self.Role == identity.RoleEdge
}

// Agent persists and publishes the documents that controllers sign. It is safe for concurrent use.
type Agent struct {
	config          Config
	incarnation     uint64
	fillAddress     atomic.Pointer[netip.AddrPort]
	writerKeyID     atomic.Uint32
	view            atomic.Pointer[View]
	policy          atomic.Pointer[signedPolicy]
	changed         atomic.Pointer[chan struct{}]
	policyChanged   atomic.Pointer[chan struct{}]
	reportDue       chan struct{}
	faultReports    chan FaultReport
	probeReport     atomic.Pointer[reachability.Report]
	getSlowNodes    atomic.Pointer[func() []committee.NodeID]
	getPollDeferral atomic.Pointer[func() time.Time]
	expeditedEpoch  atomic.Uint64
	pollExpedited   chan struct{}
	// isPolicyConfirmed is set by ConfirmPolicy, and confirmation by RenewPolicy.
	isPolicyConfirmed atomic.Bool
	confirmation      atomic.Pointer[policyConfirmation]
	renewalDue        chan struct{}
	backgroundWriter  durable.BackgroundWriter
	// contactTime is when a controller that has recovered its state last answered a poll, or nil.
	contactTime     atomic.Pointer[time.Time]
	controllerClock atomic.Pointer[controllerClock]
	leaseKey        atomic.Pointer[[32]byte]
	isRevoked       atomic.Bool
	isSuspended     atomic.Bool
	isAddressSilent atomic.Bool
	prewarmStatus   atomic.Pointer[PrewarmStatus]

	provisionalRoutingState atomic.Pointer[receivedRoutingState]

	handleStoreReply atomic.Pointer[func(StoreReply)]

	// semaphore guards the fields below. It is a channel because it is held across disk writes.
	semaphore    chan struct{}
	documents    Documents
	committee    *committee.Committee
	acceptance   Acceptance
	checkpoint   Checkpoint
	routingState RoutingState

	persistedPolicyVersion    uint64
	persistedRecoveryRevision uint64
}

// NewAgent loads the persisted documents. It treats a damaged one as absent, like a lost disk.
func NewAgent(config Config) (*Agent, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	err := durable.CreateDirectory(config.FS, config.Directory)
	if err != nil && !config.toleratesDiskErrors() {
		return nil, fmt.Errorf("create the membership directory: %w", err)
	}
	a := &Agent{
		config:        config,
		incarnation:   rand.Uint64() | 1,
		reportDue:     make(chan struct{}, 1),
		pollExpedited: make(chan struct{}, 1),
		renewalDue:    make(chan struct{}, 1),
		faultReports:  make(chan FaultReport, MaxFaultReportCount),
		semaphore:     make(chan struct{}, 1),
	}
	a.policy.Store(&signedPolicy{})
	a.changed.Store(new(make(chan struct{})))
	a.policyChanged.Store(new(make(chan struct{})))

	stored, err := ReadDocuments(config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	if err := a.adoptDocuments(stored, func(string, []byte) error { return nil }); err != nil {
		config.Logger.Warn("ignoring a damaged membership file", "error", err)
	}
	if config.Self.Role == identity.RoleNode && a.committee != nil {
		a.refillReserve(len(a.documents.Committee))
	}
	a.publishView()
	return a, nil
}

// ReadDocuments returns the documents that an agent has persisted in directory, without verifying them.
func ReadDocuments(fileSystem vfs.FS, directory string) (Documents, error) {
	var stored Documents
	for name, content := range map[string]*[]byte{
		committeeFile:  &stored.Committee,
		acceptanceFile: &stored.Acceptance,
		checkpointFile: &stored.Checkpoint,
		policyFile:     &stored.Policy,
	} {
		var err error
		*content, err = durable.ReadFile(fileSystem, fileSystem.PathJoin(directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return stored, fmt.Errorf("read the persisted %s: %w", name, err)
		}
	}
	return stored, nil
}

// GetView returns the current view, or nil until the first committee. It takes no lock.
func (a *Agent) GetView() *View {
	return a.view.Load()
}

// GetChangeSignal returns a channel that is closed at the next view change. Call it before GetView.
func (a *Agent) GetChangeSignal() <-chan struct{} {
	return *a.changed.Load()
}

// GetPolicyChangeSignal returns a channel that is closed at the next change of the policy.
func (a *Agent) GetPolicyChangeSignal() <-chan struct{} { return *a.policyChanged.Load() }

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

// SetWriterKeyID makes later polls announce the key with which this gateway signs.
func (a *Agent) SetWriterKeyID(id uint32) { a.writerKeyID.Store(id) }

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
	if reply.RoutingState != nil {
		a.routingState = *reply.RoutingState
	}
	if reply.RoutingState != nil || reply.Documents.Committee != nil || reply.Documents.Acceptance != nil {
		a.publishView()
	}
	// Only a leader that has recovered sends routing state, and the same reply carries any newer policy.
	if reply.RoutingState != nil && err == nil {
		a.ConfirmPolicy()
	}
	if reply.LeaseKey != nil {
		a.leaseKey.Store(reply.LeaseKey)
	}
	if a.routingState.Version != 0 && !reply.IsRecovering {
		a.contactTime.Store(new(time.Now()))
	}
	if reply.ProvisionalRoutingState != nil {
		a.storeProvisionalRoutingState(*reply.ProvisionalRoutingState)
	}
	return err
}

// HasControllerContact reports whether a controller answered the latest poll, so that the routing state is current.
func (a *Agent) HasControllerContact() bool {
	contactTime := a.contactTime.Load()
	return contactTime != nil && wait.GetAge(*contactTime) < heartbeatTimeout
}

// GetLeaseKey returns HeartbeatReply.LeaseKey, or nil until a controller has sent it.
func (a *Agent) GetLeaseKey() *[32]byte { return a.leaseKey.Load() }

// IsRevoked reports whether a controller has refused this process's certificate.
func (a *Agent) IsRevoked() bool { return a.isRevoked.Load() }

// GetCommittee returns the committee of the current view, or nil until there is one.
func (a *Agent) GetCommittee() *committee.Committee {
	if view := a.GetView(); view != nil {
		return view.Committee
	}
	return nil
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

// writeFile is the persistFunc of a running agent. No fault of a gateway's or an edge's disk keeps it from adopting a document.
func (a *Agent) writeFile(name string, content []byte) error {
	if !a.config.toleratesDiskErrors() {
		return a.replaceFile(name, content)
	}
	a.backgroundWriter.Write(name, func() {
		if err := a.replaceFile(name, content); err != nil {
			a.config.Logger.Warn("cannot persist a membership file; using it from memory", "file", name, "error", err)
		}
	})
	return nil
}

func (a *Agent) replaceFile(name string, content []byte) error {
	err := a.writeWithReserve(name, content)
	// The data directory may have been emptied under the running process.
	if errors.Is(err, fs.ErrNotExist) && durable.CreateDirectory(a.config.FS, a.config.Directory) == nil {
		err = a.writeWithReserve(name, content)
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
	view := &View{Committee: a.committee, RoutingState: a.routingState.restrictToEpoch(a.committee.Epoch)}
	if a.acceptance.Epoch == a.committee.Epoch {
		view.AcceptedPartitions = a.acceptance.Partitions
	}
	a.view.Store(view)
	close(*a.changed.Swap(new(make(chan struct{}))))
}
