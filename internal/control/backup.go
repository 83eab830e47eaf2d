package control

import (
	"bytes"
	"context"
	"slices"

	"github.com/vanterra/gimbal/internal/membership"
)

// maxSkippedRangeCount bounds state.SkippedEpochs.
const maxSkippedRangeCount = 64

// backupRequest is the request of backupEndpoint.
type backupRequest struct {
	// AllowsUnrecovered accepts the stored state of a leader whose recovery has stalled.
	AllowsUnrecovered bool `cbor:"1,keyasint,omitempty"`
	// IsLookup tells the audit log that a command only needs the committee or the admins.
	IsLookup bool `cbor:"2,keyasint,omitempty"`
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

// RestoreResult answers RestoreBackup.
type RestoreResult struct {
	// IsPending means that the restored state takes effect only once the nodes have their disks or are declared lost.
	IsPending bool `cbor:"1,keyasint,omitempty"`
}

// RestoreBackup merges the result of GetBackup into the state. Whatever is newer stays. It refuses
// a backup from which the committee of a running cluster does not descend.
func (c *Controller) RestoreBackup(ctx context.Context, backup membership.Documents) (result RestoreResult, _ error) {
	if !backup.IsBackup() {
		return result, newInvalidError("the backup lacks a committee, a checkpoint or a policy")
	}
	t, err := c.getConfirmedTerm(ctx)
	if err != nil {
		return result, err
	}
	restored, checkpointEpoch, err := parseSnapshot(backup, t.publicKey)
	if err != nil {
		return result, newInvalidError("%v", err)
	}
	// A running cluster must get the time to show its state to a new leader.
	if _, err := t.waitUntil(ctx, callTimeout, func() bool { return t.current.isRecovered || t.isStalledLocked() }); err != nil {
		return result, err
	}
	if err := t.getSnapshot().checkRevocableCaller(ctx, "restore a backup"); err != nil {
		return result, err
	}
	err = t.commitState(func(next *snapshot) error {
		if isFork(next, restored, next.isRecovered || t.recovery.hasCollectedEnough()) {
			return newInvalidError("the cluster, in epoch %d, has run from another state than the backup of epoch %d, whose committee "+
				"would make stored blobs unreadable; to discard them, stop every process, empty all data directories, "+
				"start only the controllers and restore again", next.getEpoch(), restored.getEpoch())
		}
		isAhead := restored.getEpoch() > next.getEpoch()
		if err := t.editor.mergeSnapshot(next, restored, checkpointEpoch); err != nil {
			return err
		}
		next.IsRestored = next.IsRestored || isAhead
		t.mutex.Lock()
		defer t.mutex.Unlock()
		result.IsPending = next.IsRestored || t.recovery.checkGenesisLocked() != nil
		return nil
	})
	return result, err
}

// isFork reports whether current is neither an ancestor nor a descendant of restored. isServing means that
// the nodes use the committee of current.
func isFork(current, restored *snapshot, isServing bool) bool {
	containsRestored := func(r epochRange) bool { return r.Start <= restored.getEpoch() && restored.getEpoch() < r.End }
	switch {
	case current.GenesisID != 0 && current.GenesisID != restored.GenesisID:
		return true
	case current.getEpoch() == restored.getEpoch():
		return !bytes.Equal(current.documents.Committee, restored.documents.Committee)
	}
	return isServing && restored.getEpoch() > current.getEpoch() || slices.ContainsFunc(current.SkippedEpochs, containsRestored)
}

// skipLostEpochs starts an epoch whose number exceeds that of every epoch that was lost with the disks. Certificates
// still carry those numbers, and a revocation voids only lower ones. Epochs average less than one per second.
func (s *snapshot) skipLostEpochs(unixSeconds int64) {
	s.MinEpoch, s.Changes.IsDue = max(uint64(max(0, unixSeconds)), s.getEpoch()+1), true
	s.SkippedEpochs = append(s.SkippedEpochs, epochRange{Start: s.getEpoch() + 1, End: s.MinEpoch})
	s.SkippedEpochs = s.SkippedEpochs[max(0, len(s.SkippedEpochs)-maxSkippedRangeCount):]
}

// isEpochSkipDue reports whether the next epoch is the first after skipLostEpochs.
func (s *snapshot) isEpochSkipDue() bool { return s.MinEpoch > s.getEpoch() }

// getSkipEpoch returns a lower bound of the epochs that have followed the latest skip, or 0. A checkpoint whose reserved
// epoch is lower belongs to a history that the cluster has given up, or has been superseded.
func (s *snapshot) getSkipEpoch() (epoch uint64) {
	if s.committee != nil {
		epoch = s.committee.GetSkipEpoch()
	}
	if s.isEpochSkipDue() {
		return epoch
	}
	return max(epoch, s.MinEpoch)
}
