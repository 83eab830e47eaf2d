package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/identity"
)

// Change edits the members and the writer keys. It applies whole or not at all, and applying
// it twice does no harm.
type Change struct {
	// AddNodes registers standby nodes. For a known node it replaces the address, zone, weight and key.
	AddNodes []committee.Member       `json:"add_nodes,omitempty"`
	Weights  map[committee.NodeID]int `json:"weights,omitempty"`
	// Activate gives nodes their share of slots, and ends their drain, quarantine or loss.
	Activate []committee.NodeID `json:"activate,omitempty"`
	// Drain moves all slots off nodes and keeps them out of rotations.
	Drain []committee.NodeID `json:"drain,omitempty"`
	// Remove drains nodes, and unregisters each once no slot names it.
	Remove []committee.NodeID `json:"remove,omitempty"`
	// DeclareLost states that the data of nodes will never return, so that nothing waits for them.
	DeclareLost []committee.NodeID `json:"declare_lost,omitempty"`

	AddWriterKeys []committee.WriterKey `json:"add_writer_keys,omitempty"`
	// RetireWriterKeys lists key IDs that may sign no new commit record.
	RetireWriterKeys []uint32 `json:"retire_writer_keys,omitempty"`

	// Revoke voids all certificates that these processes hold. It retires the writer keys of a gateway,
	// except those in AddWriterKeys.
	Revoke []identity.Peer `json:"revoke,omitempty"`
}

// ChangeResult names the first epoch known to include a Change.
type ChangeResult struct {
	Epoch uint64 `json:"epoch"`
}

// ApplyChange starts an early epoch that includes change, and returns once it has started.
func (c *Controller) ApplyChange(ctx context.Context, change Change) (ChangeResult, error) {
	var result ChangeResult
	t, err := c.getTerm()
	if err == nil {
		// Recovery and every commit need a quorum, which may exist only without the lost nodes.
		err = t.excludeLostNodes(change.DeclareLost)
	}
	if err == nil {
		t, err = c.getReadyTerm(ctx)
	}
	if err == nil {
		err = t.commitState(func(next *snapshot) error { return t.queueChange(next, change) })
	}
	if err != nil {
		return result, err
	}
	err = t.requireCondition(ctx, "the change is queued until enough nodes are up", func() bool {
		result.Epoch = t.current.getEpoch()
		return !t.current.Changes.IsDue
	})
	return result, err
}

func (t *term) excludeLostNodes(nodes []committee.NodeID) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	members := t.getMembers(t.current)
	for _, node := range nodes {
		if !slices.ContainsFunc(members, func(member committee.Member) bool { return member.ID == node }) {
			return newInvalidError("node %q is not a member", node)
		}
		if s := t.getNodeSessionLocked(node); s != nil && !s.isDown() {
			return newInvalidError("node %q is up; stop it before declaring it lost", node)
		}
	}
	for _, node := range nodes {
		t.lostNodes[node] = true
	}
	return nil
}

func (t *term) queueChange(next *snapshot, change Change) error {
	if !next.isRecovered {
		return errNotLeader
	}
	if err := next.queueRevocations(change.Revoke, t.getWriterKeys(next)); err != nil {
		return err
	}
	if err := next.editMembers(change); err != nil {
		return err
	}
	if err := next.editWriterKeys(t.getWriterKeys(next), change); err != nil {
		return err
	}
	next.Changes.IsDue = true
	plan, err := t.planEpoch(next, committee.Request{})
	if err == nil {
		plan.Draft.WriterKeys = t.getWriterKeys(next)
		// Signing validates the draft. The cluster key must sign only one committee for an epoch.
		_, err = committee.Sign(plan.Draft, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	}
	if err != nil {
		return newInvalidError("%v", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, node := range change.Activate {
		delete(t.lostNodes, node)
		for _, s := range t.sessions {
			delete(s.accusations, node)
		}
	}
	return nil
}

func (s *snapshot) editMembers(change Change) error {
	for _, member := range change.AddNodes {
		if err := member.Validate(); err != nil {
			return newInvalidError("%v", err)
		}
		known, _ := s.findMember(member.ID)
		member.Lost, member.SinceEpoch = known.Lost, known.SinceEpoch
		s.Changes.Members[member.ID] = member
		// A node that enrolls again must not be unregistered by its earlier removal.
		if s.DrainedNodes[member.ID] {
			delete(s.DrainedNodes, member.ID)
		}
	}
	edits := []struct {
		nodes []committee.NodeID
		apply func(*committee.Member)
	}{
		{slices.Collect(maps.Keys(change.Weights)), func(m *committee.Member) { m.Weight = change.Weights[m.ID] }},
		{change.Activate, func(m *committee.Member) {
			// A removal that has begun leaves the weight 0.
			m.Lost, m.Weight = false, cmp.Or(m.Weight, s.getMedianWeight())
			delete(s.DrainedNodes, m.ID)
			delete(s.QuarantinedNodes, m.ID)
			s.Changes.Activate = append(s.Changes.Activate, m.ID)
		}},
		{change.Drain, func(m *committee.Member) { s.DrainedNodes[m.ID] = false }},
		{change.Remove, func(m *committee.Member) { s.DrainedNodes[m.ID] = true }},
		{change.DeclareLost, func(m *committee.Member) { m.Lost = true }},
	}
	for _, edit := range edits {
		for _, node := range edit.nodes {
			member, isMember := s.findMember(node)
			if !isMember {
				return newInvalidError("node %q is not a member", node)
			}
			edit.apply(&member)
			s.Changes.Members[node] = member
		}
	}
	return nil
}

// getMedianWeight returns the median of the committee's positive weights.
func (s *snapshot) getMedianWeight() int {
	var weights []int
	for _, member := range s.committee.Members {
		if member.Weight > 0 {
			weights = append(weights, member.Weight)
		}
	}
	if len(weights) == 0 {
		return 1
	}
	slices.Sort(weights)
	return weights[len(weights)/2]
}

func (s *snapshot) editWriterKeys(keys []committee.WriterKey, change Change) error {
	if len(change.AddWriterKeys)+len(change.RetireWriterKeys)+len(change.Revoke) == 0 {
		return nil
	}
	keys = slices.Clone(keys)
	containsKey := func(list []committee.WriterKey, key committee.WriterKey) bool {
		return slices.ContainsFunc(list, func(listed committee.WriterKey) bool { return bytes.Equal(listed.PublicKey, key.PublicKey) })
	}
	for index, key := range keys {
		if slices.Contains(change.Revoke, identity.Peer{Role: identity.RoleGateway, ID: key.Gateway}) && !containsKey(change.AddWriterKeys, key) {
			keys[index].Retired = true
		}
	}
	for _, added := range change.AddWriterKeys {
		if !containsKey(keys, added) {
			keys = append(keys, added)
		}
	}
	for _, id := range change.RetireWriterKeys {
		index := slices.IndexFunc(keys, func(key committee.WriterKey) bool { return blob.GetWriterKeyID(key.PublicKey) == id })
		if index < 0 {
			return newInvalidError("no writer key has the ID %08x", id)
		}
		keys[index].Retired = true
	}
	s.Changes.WriterKeys = keys
	return nil
}

// findMember returns the member as the next committee will list it.
func (s *snapshot) findMember(node committee.NodeID) (committee.Member, bool) {
	if member, isEdited := s.Changes.Members[node]; isEdited || s.committee == nil {
		return member, isEdited
	}
	return s.committee.GetMember(node)
}

// getMembers returns a copy of the members with the pending changes applied.
func (t *term) getMembers(s *snapshot) []committee.Member {
	if s.committee == nil {
		return slices.Clone(t.config.Genesis.Members)
	}
	members := make([]committee.Member, 0, len(s.committee.Members))
	for _, listed := range s.committee.Members {
		member, _ := s.findMember(listed.ID)
		members = append(members, member)
	}
	for _, node := range slices.Sorted(maps.Keys(s.Changes.Members)) {
		if _, isListed := s.committee.GetMember(node); !isListed {
			members = append(members, s.Changes.Members[node])
		}
	}
	return members
}

// getWriterKeys returns the writer keys of the next committee.
func (t *term) getWriterKeys(s *snapshot) []committee.WriterKey {
	switch {
	case s.Changes.WriterKeys != nil:
		return s.Changes.WriterKeys
	case s.committee != nil:
		return s.committee.WriterKeys
	}
	return t.config.Genesis.WriterKeys
}

// forgetRemovedNodes drops the entries of nodes that the committee no longer lists.
func (s *snapshot) forgetRemovedNodes() {
	isRemoved := func(node committee.NodeID) bool {
		_, isListed := s.committee.GetMember(node)
		return !isListed
	}
	maps.DeleteFunc(s.DrainedNodes, func(node committee.NodeID, _ bool) bool { return isRemoved(node) })
	maps.DeleteFunc(s.QuarantinedNodes, func(node committee.NodeID, _ quarantine) bool { return isRemoved(node) })
}
