package membership

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// persistFunc makes content durable under name.
type persistFunc func(name string, content []byte) error

// adoptDocuments replaces each held document that has a valid successor in documents.
// The policy is first, so that no published committee precedes the blocklist that came with it.
func (a *Agent) adoptDocuments(documents Documents, persist persistFunc) error {
	var failures []error
	if documents.Policy != nil {
		failures = append(failures, a.adoptPolicy(documents.Policy, persist))
	}
	if documents.Committee != nil {
		next, err := a.parseCommittee(documents.Committee)
		if err == nil && next.Epoch > a.getEpoch() {
			err = a.adoptCommittee(next, persist)
		}
		failures = append(failures, err)
	}
	if documents.Acceptance != nil {
		failures = append(failures, a.adoptAcceptance(documents.Acceptance, persist))
	}
	if documents.Checkpoint != nil {
		failures = append(failures, a.adoptCheckpoint(documents.Checkpoint, persist))
	}
	return errors.Join(failures...)
}

// parseCommittee skips the work for the held committee, which the controller and several peers may all send.
func (a *Agent) parseCommittee(signed []byte) (*committee.Committee, error) {
	if a.committee != nil && bytes.Equal(signed, a.committee.Bytes()) {
		return a.committee, nil
	}
	return committee.Parse(signed, a.config.ClusterKey)
}

func (a *Agent) adoptCommittee(next *committee.Committee, persist persistFunc) error {
	if next.GetFormat() < a.committee.GetFormat() {
		return fmt.Errorf("the committee of epoch %d has format %d, but format %d is active",
			next.Epoch, next.GetFormat(), a.committee.GetFormat())
	}
	// Only an index depends on the era. Other processes follow a cluster that has lost its state, and so its era.
	if a.config.Self.Role == identity.RoleNode && next.HasReusedEra(a.committee) {
		a.deliverStoreReply(&StoreReply{HasLostHistory: true})
		return fmt.Errorf("the committee of epoch %d has era %d, and does not descend from era %d", next.Epoch, next.Era, a.committee.Era)
	}
	if err := persist(committeeFile, next.Bytes()); err != nil {
		return err
	}
	a.committee, a.documents.Committee = next, next.Bytes()
	a.config.Logger.Info("installed a committee", "epoch", next.Epoch)
	return nil
}

func (a *Agent) adoptAcceptance(signed []byte, persist persistFunc) error {
	next, err := ParseDocument[Acceptance](signed, a.config.ClusterKey)
	if err != nil {
		return err
	}
	// Within an epoch, a node's accepted partitions only grow.
	isKnown := next.Epoch == a.acceptance.Epoch && next.Partitions.Count() <= a.acceptance.Partitions.Count()
	if isKnown || next.Epoch != a.getEpoch() || string(next.Node) != a.config.Self.ID {
		return nil
	}
	if err := persist(acceptanceFile, signed); err != nil {
		return err
	}
	a.acceptance = next
	return nil
}

func (a *Agent) adoptCheckpoint(signed []byte, persist persistFunc) error {
	next, err := ParseDocument[Checkpoint](signed, a.config.ClusterKey)
	if err != nil {
		return err
	}
	// A recovering controller needs the committee that goes with a checkpoint.
	if next.Revision < a.checkpoint.Revision || next.Epoch > a.getEpoch() {
		return fmt.Errorf("checkpoint %d of epoch %d cannot follow checkpoint %d in epoch %d",
			next.Revision, next.Epoch, a.checkpoint.Revision, a.getEpoch())
	}
	if err := persist(checkpointFile, signed); err != nil {
		return err
	}
	a.checkpoint, a.documents.Checkpoint = next, signed
	return nil
}

// adoptPolicy enforces a newer policy even if it cannot be persisted. The heartbeat reports
// only the persisted version, so the controller then sends it again.
func (a *Agent) adoptPolicy(update []byte, persist persistFunc) error {
	history := a.policy.Load().history
	signed, err := history.expandUpdate(update)
	if err != nil {
		return err
	}
	next, err := ParseDocument[Policy](signed, a.config.ClusterKey)
	if err != nil || next.Version < a.policy.Load().Version {
		return err
	}
	a.policy.Store(&signedPolicy{next, history.WithPolicy(signed)})
	close(*a.policyChanged.Swap(new(make(chan struct{}))))
	if err := persist(policyFile, signed); err != nil {
		return err
	}
	a.persistedPolicyVersion, a.persistedRecoveryRevision, a.documents.Policy = next.Version, next.RecoveryRevision, signed
	return nil
}
