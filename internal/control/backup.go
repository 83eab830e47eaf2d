package control

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// maxSkippedRangeCount bounds state.SkippedEpochs.
const maxSkippedRangeCount = 64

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
		if isFork(next, restored, next.isRecovered || t.hasCollectedEnough()) {
			return newInvalidError("the cluster, in epoch %d, has run from another state than the backup of epoch %d, whose committee "+
				"would make stored blobs unreadable; to discard them, stop every process, empty all data directories, "+
				"start only the controllers and restore again", next.getEpoch(), restored.getEpoch())
		}
		isAhead := restored.getEpoch() > next.getEpoch()
		if err := t.mergeSnapshot(next, restored, checkpointEpoch); err != nil {
			return err
		}
		next.IsRestored = next.IsRestored || isAhead
		t.mutex.Lock()
		defer t.mutex.Unlock()
		result.IsPending = next.IsRestored || t.checkGenesisLocked() != nil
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
	s.MinEpoch, s.Changes.IsDue = uint64(max(0, unixSeconds)), true
	s.SkippedEpochs = append(s.SkippedEpochs, epochRange{Start: s.getEpoch() + 1, End: s.MinEpoch})
	s.SkippedEpochs = s.SkippedEpochs[max(0, len(s.SkippedEpochs)-maxSkippedRangeCount):]
}

// isCommitteeConfirmedLocked reports whether the intact witnesses intersect every majority, which suffices to start an epoch.
func (t *term) isCommitteeConfirmedLocked() bool {
	intact := t.countSessionVotesLocked(t.witnesses, (*session).isIntact)
	return 2*intact.count >= intact.total
}

// needsEveryMemberLocked reports whether the committee is neither the leader's own nor confirmed. Its witnesses may
// have been replaced long ago, so a quorum of lost ones does not complete the recovery.
func (t *term) needsEveryMemberLocked() bool {
	return (t.current.IsRestored || t.current.IsCollected) && !t.isCommitteeConfirmedLocked()
}

// mayPrecedeUnmountedStateLocked reports whether the real disks of nodes on empty directories may hold a later committee.
func (t *term) mayPrecedeUnmountedStateLocked() bool {
	switch current := t.current; {
	case current.isRecovered:
		return false
	case current.committee == nil:
		return true
	case current.IsRestored:
		return !t.isCommitteeConfirmedLocked() || !t.countVotesLocked(t.witnesses, (*session).isIntact).isQuorum()
	}
	// The leader's own store may be outdated too.
	isRecovering := func(s *session) bool { return s.report.Disk.IsRecovering() }
	return !t.isCommitteeConfirmedLocked() && t.countVotesLocked(t.witnesses, isRecovering).exceedsOneThird()
}

// isCommitteeWithheldLocked reports whether gateways must not get the committee. They would forward it to nodes on
// empty directories, whose real stores would then count as old.
func (t *term) isCommitteeWithheldLocked() bool {
	return t.mayPrecedeUnmountedStateLocked() && !t.countSessionVotesLocked(t.witnesses, (*session).isIntact).exceedsOneThird() &&
		!t.hasReadablePartitionLocked()
}

// hasReadablePartitionLocked reports whether the owners of f + 1 shards of any partition use the committee on intact disks.
func (t *term) hasReadablePartitionLocked() bool {
	current := t.current.committee
	if current == nil {
		return false
	}
	usesCommittee := func(s *session) bool { return s.report.Epoch == current.Epoch && !s.report.Disk.IsRecovering() }
	for partition := range current.Params.PartitionCount {
		if t.countSessionVotesLocked(getOwnerVotes(current, partition), usesCommittee).exceedsOneThird() {
			return true
		}
	}
	return false
}

// checkGenesisLocked returns an error while nodes that have run before are on empty directories, and the committee is
// unknown, only restored, or confirmed by too few. The next epoch would reuse epoch numbers, or outrank the committee
// on disks that are merely unmounted, so it needs the operator's declaration.
func (t *term) checkGenesisLocked() error {
	current := t.current
	if !t.mayPrecedeUnmountedStateLocked() {
		return nil
	}
	var nodes []string
	for _, node := range t.getUndeclaredEmptyNodesLocked() {
		nodes = append(nodes, string(node))
	}
	switch {
	case len(nodes) == 0:
		return nil
	case current.IsRestored:
		return fmt.Errorf("%w: the restored state is not in use, because unmounted disks may hold a later one; mount them, or "+
			"give up their data with 'gimbal nodes declare-lost %s'", ErrUnavailable, strings.Join(nodes, " "))
	case current.committee != nil:
		return fmt.Errorf("%w: the running processes have the state of epoch %d, but unmounted disks may hold a later one; mount them, "+
			"or run 'gimbal restore' if a backup exists, and give up their data with 'gimbal nodes declare-lost %s'",
			ErrUnavailable, current.getEpoch(), strings.Join(nodes, " "))
	}
	return fmt.Errorf("%w: the cluster has run before, but no running process has its state; mount the disks, or run "+
		"'gimbal restore', or start anew with 'gimbal nodes declare-lost %s'", ErrUnavailable, strings.Join(nodes, " "))
}

// getUndeclaredEmptyNodesLocked returns the members and unlisted nodes with an empty or old store that are not declared lost.
func (t *term) getUndeclaredEmptyNodesLocked() []committee.NodeID {
	var nodes []committee.NodeID
	for _, member := range t.getMembers(t.current) {
		nodes = append(nodes, member.ID)
	}
	return slices.DeleteFunc(append(nodes, t.getUnlistedNodesLocked()...), func(node committee.NodeID) bool {
		s := t.getNodeSessionLocked(node)
		return s == nil || !s.report.Disk.IsRecovering() || s.loss != lossUndeclared || t.isLostLocked(node)
	})
}

// getUnlistedNodesLocked returns the sorted nodes that have a session and a valid certificate, but are not members.
// They enrolled in an epoch that the current state lacks.
func (t *term) getUnlistedNodesLocked() (nodes []committee.NodeID) {
	for peer, s := range t.sessions {
		node := committee.NodeID(peer.ID)
		if peer.Role == identity.RoleNode && !t.isMemberLocked(node) && t.current.checkCredential(s.credential) == nil {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// mayHaveLostEpochs reports whether the disks that the operator has declared lost may have held the only later committee.
func (t *term) mayHaveLostEpochs() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current.committee != nil {
		if t.isCommitteeConfirmedLocked() {
			return false
		}
		for node := range t.witnesses {
			if t.isLostLocked(node) {
				return true
			}
		}
	}
	for _, s := range t.sessions {
		if s.loss != lossUndeclared {
			return true
		}
	}
	return false
}
