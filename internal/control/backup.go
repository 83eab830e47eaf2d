package control

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/vanterra/gimbal/internal/membership"
)

// backupRequest is the request of backupEndpoint.
type backupRequest struct {
	// AllowsUnrecovered accepts the stored state of a leader whose recovery has stalled.
	AllowsUnrecovered bool `cbor:"1,keyasint,omitempty"`
}

// GetBackup returns the whole state of the controllers as signed documents. It holds no secret.
func (c *Controller) GetBackup(ctx context.Context) (membership.Documents, error) {
	return c.getDocuments(ctx, backupRequest{})
}

func (c *Controller) getDocuments(ctx context.Context, request backupRequest) (membership.Documents, error) {
	t, err := c.waitForTerm(ctx, request.AllowsUnrecovered)
	if err != nil {
		return membership.Documents{}, err
	}
	return t.getSnapshot().documents, nil
}

// RestoreBackup merges the result of GetBackup into the state. Whatever is newer stays. It refuses
// a backup from which the committee of a running cluster does not descend.
func (c *Controller) RestoreBackup(ctx context.Context, backup membership.Documents) error {
	if !backup.IsBackup() {
		return newInvalidError("the backup lacks a committee, a checkpoint or a policy")
	}
	t, err := c.getConfirmedTerm(ctx)
	if err != nil {
		return err
	}
	restored, checkpointEpoch, err := parseSnapshot(backup, t.publicKey)
	if err != nil {
		return newInvalidError("%v", err)
	}
	// A running cluster must get the time to show its state to a new leader.
	if _, err := t.waitUntil(ctx, callTimeout, func() bool { return t.current.isRecovered || t.isStalledLocked() }); err != nil {
		return err
	}
	if err := c.checkCaller(ctx); err != nil {
		return err
	}
	return t.commitState(func(next *snapshot) error {
		if isFork(next, restored, next.isRecovered || t.hasCollectedEnough()) {
			return newInvalidError("the cluster, in epoch %d, has run from another state than the backup of epoch %d, whose committee "+
				"would make stored blobs unreadable; to discard them, stop every process, empty all data directories, "+
				"start only the controllers and restore again", next.getEpoch(), restored.getEpoch())
		}
		isAhead := restored.getEpoch() > next.getEpoch()
		if err := t.mergeSnapshot(next, restored, checkpointEpoch); err != nil {
			return err
		}
		if isAhead {
			next.skipLostEpochs(t.config.Now().Unix())
		}
		return nil
	})
}

// isFork reports whether current is neither an ancestor nor a descendant of restored. isServing means that
// the nodes use the committee of current.
func isFork(current, restored *snapshot, isServing bool) bool {
	switch {
	case current.GenesisID != 0 && current.GenesisID != restored.GenesisID:
		return true
	case current.getEpoch() == restored.getEpoch():
		return !bytes.Equal(current.documents.Committee, restored.documents.Committee)
	}
	return isServing && restored.getEpoch() > current.getEpoch()
}

// skipLostEpochs starts an epoch whose number exceeds that of every epoch that was lost with the disks. Certificates
// still carry those numbers, and a revocation voids only lower ones. Epochs average less than one per second.
func (s *snapshot) skipLostEpochs(unixSeconds int64) {
	s.MinEpoch, s.Changes.IsDue = uint64(max(0, unixSeconds)), true
}

// checkGenesisLocked returns an error while no committee is known although nodes have run before. A first epoch
// would then reuse epoch numbers and revive the initial tokens, so it needs the operator's declaration.
func (t *term) checkGenesisLocked() error {
	if t.current.committee != nil || t.current.isRecovered {
		return nil
	}
	var nodes []string
	for _, member := range t.config.Genesis.Members {
		s := t.getNodeSessionLocked(member.ID)
		if s != nil && s.report.Disk.IsRecovering() && s.loss == lossUndeclared && !t.isLostLocked(member.ID) {
			nodes = append(nodes, string(member.ID))
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the cluster has run before, but no running process has its state; mount the disks, or run "+
		"'gimbal restore', or start anew with 'gimbal nodes declare-lost %s'", ErrUnavailable, strings.Join(nodes, " "))
}

// hasDeclaredStoreLoss reports whether the operator has declared the store of a running node lost in this term.
func (t *term) hasDeclaredStoreLoss() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.sessions {
		if s.loss != lossUndeclared {
			return true
		}
	}
	return false
}
