package control

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/base/codec"
)

// maxStateSize leaves room for the envelopes of a request to etcd and of a message of the control API.
const maxStateSize = maxMessageSize - 256<<10

var errStateTooLarge = newInvalidError("the controllers' state would exceed its limit of %d bytes", maxStateSize)

// commitState lets edit modify a copy of the current snapshot, stores the result and then publishes it.
// edit runs without the mutex. No other commit intervenes, except inside runPlanner. A store failure ends the term.
func (l *leaderState) commitState(edit func(next *snapshot) error) error {
	l.editSemaphore <- struct{}{}
	defer func() { <-l.editSemaphore }()
	return l.commitPolicy(edit)
}

// runPlanner lets calls of commitPolicy proceed during plan, which takes up to a minute in the largest clusters, and
// then copies their changes into next. Only an edit of commitState may call it, and neither that edit so far nor plan
// may modify the policy.
func (l *leaderState) runPlanner(next *snapshot, plan func() error) error {
	err := func() error {
		<-l.commitSemaphore
		defer func() { l.commitSemaphore <- struct{}{} }()
		return plan()
	}()
	if l.ctx.Err() != nil {
		return errNotLeader
	}
	current := l.getSnapshot().clone()
	next.policy, next.documents.Policy, next.Restrictions = current.policy, current.documents.Policy, current.Restrictions
	next.revision, next.sequence = current.revision, current.sequence
	return err
}

// commitPolicy is commitState for an edit of only the policy and the restrictions. It does not wait for runPlanner.
func (l *leaderState) commitPolicy(edit func(next *snapshot) error) error {
	l.commitSemaphore <- struct{}{}
	defer func() { <-l.commitSemaphore }()
	if l.ctx.Err() != nil {
		return errNotLeader
	}
	next := l.getSnapshot().clone()
	if err := edit(next); err != nil {
		return err
	}
	l.mutex.Lock()
	previous := l.current
	isEpochCheckpointed := l.replication.checkpointed != nil && l.replication.checkpointed.committee == previous.committee
	l.mutex.Unlock()

	l.editor.publishAdmins(next)
	next.signCheckpoint(l.config.ClusterKey)
	keepsCheckpoint := next.hasCheckpointOf(previous)
	if keepsCheckpoint && bytes.Equal(next.documents.Policy, previous.documents.Policy) {
		return nil
	}
	// During recovery the revision stays that of the newest checkpoint found. A change of only the policy keeps it too, or
	// a stream of those would restart the count of checkpoint replicas forever. The policy has its own version and quorum.
	if next.isRecovered && !keepsCheckpoint {
		if isEpochCheckpointed && next.committee == previous.committee {
			next.PreviousReplicas = nil
		}
		next.revision++
		next.signCheckpoint(l.config.ClusterKey)
	}

	data, err := l.encodeState(next, previous)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, storeTimeout)
	defer cancel()
	version, err := l.config.StateStore.CompareAndSwap(ctx, l.storeVersion, data)
	if err != nil {
		err = fmt.Errorf("%w: store the state: %w", ErrUnavailable, err)
		l.cancel(err)
		return err
	}
	l.storeVersion, next.policyHistory = version, previous.policyHistory.WithPolicy(next.documents.Policy)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.publishLocked(next)
	return nil
}

// encodeState returns the value of next for the StateStore. It drops an earlier announcement to make room: that only lets
// the next owners copy early, and must not delay a block or an epoch.
func (l *leaderState) encodeState(next, previous *snapshot) ([]byte, error) {
	data := codec.Marshal(next.documents)
	wasAnnounced := next.Rotation != nil && previous.Rotation != nil && previous.Rotation.Announced != nil &&
		slices.Equal(next.Rotation.RequestIDs, previous.Rotation.RequestIDs)
	if len(data) > maxStateSize && wasAnnounced {
		l.config.Logger.Warn("dropping the announcement of a rotation, because the state is too large", "byte_count", len(data))
		if next.Rotation.Announced = nil; next.isRecovered {
			next.revision++
		}
		next.signCheckpoint(l.config.ClusterKey)
		data = codec.Marshal(next.documents)
	}
	if len(data) > maxStateSize {
		return nil, fmt.Errorf("%w by %d", errStateTooLarge, len(data)-maxStateSize)
	}
	return data, nil
}
