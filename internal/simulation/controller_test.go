package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
)

const (
	controllerID     = "controller"
	controllerDelay  = 2 * time.Millisecond
	operatorTimeout  = 30 * time.Second
	settlingDuration = 3 * time.Minute
)

var errUnreachable = errors.New("unreachable")

type controllerProcess struct {
	*control.Controller
	stop func()
}

// observedStore shows the world every committee that a controller signs.
type observedStore struct {
	*controltest.MemoryStore
	world *world
}

func (s *observedStore) CompareAndSwap(ctx context.Context, version int64, data []byte) (int64, error) {
	version, err := s.MemoryStore.CompareAndSwap(ctx, version, data)
	var documents membership.Documents
	if err == nil && codec.Unmarshal(data, &documents) == nil && documents.Committee != nil {
		s.world.observeCommittee(documents.Committee)
	}
	return version, err
}

// isBehind reports whether the store lacks the latest committee.
func (s *observedStore) isBehind() bool {
	data, _, err := s.Load(context.Background())
	var documents membership.Documents
	return err != nil || codec.Unmarshal(data, &documents) != nil ||
		!bytes.Equal(documents.Committee, s.world.getLatestCommittee().Bytes())
}

// observeCommittee checks that an epoch has one committee.
func (w *world) observeCommittee(signed []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.latest != nil && bytes.Equal(w.latest.Bytes(), signed) {
		return
	}
	c, err := committee.Parse(signed, getPublicKey(clusterKey))
	if err != nil {
		w.reportViolation("the controller stored an invalid committee: %v", err)
		return
	}
	if known := w.committees[c.Epoch]; known != nil {
		if !bytes.Equal(known.Bytes(), signed) {
			w.reportViolation("epoch %d has two committees", c.Epoch)
		}
		return
	}
	if w.logfLocked("epoch %d, era %d: %s", c.Epoch, c.Era, describeSlots(c)); w.latest != nil && c.Epoch > w.latest.Epoch && c.Era < w.latest.Era {
		w.reportViolation("epoch %d lowers the era from %d to %d", c.Epoch, w.latest.Era, c.Era)
	}
	w.committees[c.Epoch] = c
	if w.latest == nil || c.Epoch > w.latest.Epoch {
		w.latest = c
	}
}

// describeSlots lists each slot as owner, or owner(voter:sources).
func describeSlots(c *committee.Committee) string {
	var text strings.Builder
	for partition := range c.Params.PartitionCount {
		for shard := range c.Params.ShardCount {
			slot := c.GetSlot(partition, shard)
			text.WriteString(string(slot.Owner))
			if slot.Voter != slot.Owner || len(slot.Sources) > 0 {
				fmt.Fprintf(&text, "(%s:%s)", slot.Voter, slot.Sources)
			}
		}
		text.WriteString(" ")
	}
	return text.String()
}

// startController starts a controller on the current state store and directs every host to it.
func (w *world) startController() {
	config := control.Config{
		StateStore: w.stateStore, ClusterKey: clusterKey, Genesis: w.genesis, EpochDuration: w.epochDuration,
		TombstoneRetention: w.tombstoneRetention, Now: w.controllerClock.getTime, Logger: w.newLogger(controllerID),
	}
	if w.evictsNodes {
		config.EvictionTimeout = evictionTimeout
	}
	controller, err := control.New(config)
	require.NoError(w.t, err)
	w.controller = &controllerProcess{controller, startGoroutine(func(ctx context.Context) { _ = controller.Run(ctx) })}
	for _, h := range w.hosts {
		h.controller.Store(controller)
	}
}

func (w *world) stopController() {
	if w.controller != nil {
		w.controller.stop()
		w.controller = nil
	}
}

// controllerLink carries the heartbeats of one process.
type controllerLink struct{ *process }

func (l controllerLink) ExchangeHeartbeat(ctx context.Context, heartbeat membership.Heartbeat) (membership.HeartbeatReply, error) {
	if err := l.crossLink(ctx); err != nil {
		return membership.HeartbeatReply{}, err
	}
	if l.world.isActivationHeld.Load() {
		heartbeat.Format = 2
	}
	if l.rewriteHeartbeat != nil {
		l.rewriteHeartbeat(&heartbeat)
	}
	reply, err := l.controller.Load().ServeHeartbeat(ctx, l.peer, heartbeat)
	if err := errors.Join(err, l.crossLink(ctx)); err != nil {
		return membership.HeartbeatReply{}, err
	}
	return reply, nil
}

func (l controllerLink) crossLink(ctx context.Context) error {
	wait.Sleep(ctx, controllerDelay)
	if err := errors.Join(ctx.Err(), l.waitWhilePaused(ctx)); err != nil {
		return err
	}
	if l.isDead.Load() || l.isControllerUnreachable.Load() {
		return errUnreachable
	}
	return nil
}

// checkSettled returns nil if the controller reports that every node holds exactly its slots.
func (w *world) checkSettled() error {
	status, err := w.controller.GetStatus(context.Background())
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.QuarantineReason != "" && !w.getNode(rune(node.ID[0])).hasLied {
			w.reportViolation("the honest node %s is in quarantine: %s", node.ID, node.QuarantineReason)
		}
		if node.State != control.NodeActive && node.State != control.NodeStandby || node.HeldSlotCount > 0 {
			return fmt.Errorf("epoch %d has node %+v", status.Epoch, node)
		}
	}
	if !status.HandoverComplete || status.HasRemainder {
		return fmt.Errorf("the handover of epoch %d is not complete: %+v", status.Epoch, status)
	}
	for _, g := range w.gateways {
		if g.getEpoch() != status.Epoch {
			return fmt.Errorf("gateway %s is in epoch %d, expected %d", g.peer.ID, g.getEpoch(), status.Epoch)
		}
	}
	return nil
}

func (w *world) requireSettled() { w.waitUntil(settlingDuration, w.checkSettled) }

// callController runs an operator's call in the background. It may fail.
func (w *world) callController(description string, call func(context.Context, *control.Controller) error) {
	if w.controller == nil {
		return
	}
	w.logf("operator: %s", description)
	controller := w.controller.Controller
	w.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), operatorTimeout)
		defer cancel()
		if err := call(ctx, controller); err != nil {
			w.logf("operator: %s failed: %v", description, err)
		}
	})
}
