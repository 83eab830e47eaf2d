package control

import (
	"crypto/ed25519"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const formatCheckInterval = time.Second

// formats holds a committee's Format and ConfirmedFormat.
type formats struct {
	Active    int `cbor:"1,keyasint"`
	Confirmed int `cbor:"2,keyasint"`
}

func getFormats(c *committee.Committee) formats {
	return formats{c.GetFormat(), c.GetConfirmedFormat()}
}

func (f formats) merge(other formats) formats {
	return formats{max(f.Active, other.Active), max(f.Confirmed, other.Confirmed)}
}

// getNextFormats returns the formats of the committee that follows that of s.
func (s *snapshot) getNextFormats() formats {
	if s.committee == nil {
		return formats{s.genesis.Format, s.genesis.Format}
	}
	return s.Formats.merge(getFormats(s.committee))
}

// GetStateFormat returns the format that a leader needs for the value data of a StateStore, or 0 if data is invalid or has
// a later format than this program.
func GetStateFormat(data []byte, clusterKey ed25519.PublicKey) int {
	var documents membership.Documents
	if codec.Unmarshal(data, &documents) != nil {
		return 0
	}
	stored, _, err := parseSnapshot(documents, clusterKey)
	if err != nil {
		return 0
	}
	return stored.getNextFormats().Active
}

// formatUpgrader advances the cluster to committee.LatestFormat. Only the term's goroutine uses it.
type formatUpgrader struct {
	*leaderState

	checkedAt time.Time
	// dueFormat is the RoutingState.DueFormat.
	dueFormat int
}

// advanceFormat upgrades the cluster in three steps. Once every process supports the latest format, the
// routing state tells the nodes to mark their stores. Once they have, an epoch activates the format. Once 2f + 1
// shards of every partition have adopted that committee, another epoch confirms it.
func (u *formatUpgrader) advanceFormat() error {
	current := u.getSnapshot()
	if current.committee.GetConfirmedFormat() == committee.LatestFormat || current.committee == nil ||
		current.Changes.IsDue || time.Since(u.checkedAt) < formatCheckInterval {
		return nil
	}
	u.checkedAt, u.dueFormat = time.Now(), 0
	target := current.getNextFormats()
	switch {
	case current.committee.ConfirmedFormat < current.committee.Format:
		if u.hasActivatedQuorums(current.committee) {
			target.Confirmed = current.committee.Format
		}
	case u.isLatestFormatSupported(current.committee):
		u.dueFormat = committee.LatestFormat
		isMarked := func(s *session) bool { return s.report.StoreFormat >= committee.LatestFormat }
		if u.areAllHolders(current.committee, isMarked) {
			target.Active = committee.LatestFormat
		}
	}
	if target == getFormats(current.committee) {
		return nil
	}
	u.config.Logger.Info("advancing the format", "format", target.Active, "confirmed_format", target.Confirmed)
	return u.commitState(func(next *snapshot) error {
		next.Formats, next.Changes.IsDue = next.Formats.merge(target), true
		return nil
	})
}

// isLatestFormatSupported reports whether every running process, and every holder of a slot, has been upgraded.
// A silent process counts as running for the eviction timeout.
func (u *formatUpgrader) isLatestFormatSupported(current *committee.Committee) bool {
	isUpgraded := func(s *session) bool { return s.format >= committee.LatestFormat }
	// A process gets downTimeout to find a new leader.
	isSupported := time.Since(u.startedAt) > downTimeout && u.areAllHolders(current, isUpgraded)
	u.mutex.Lock()
	for _, s := range u.sessions {
		isSupported = isSupported && (isUpgraded(s) || time.Since(s.seenAt) > max(u.config.EvictionTimeout, downTimeout))
	}
	isSupported = isSupported && (time.Since(u.startedAt) > u.config.EvictionTimeout || !u.hasUnseenProcessLocked())
	u.mutex.Unlock()
	getControllerFormat := u.config.GetControllerFormat
	return isSupported && (getControllerFormat == nil || getControllerFormat(u.ctx) >= committee.LatestFormat)
}

// areAllHolders reports whether every owner, voter and source that is not declared lost satisfies condition.
func (u *formatUpgrader) areAllHolders(current *committee.Committee, condition func(*session) bool) bool {
	return len(u.listAwaitedHolders(current, condition)) == 0
}

// hasActivatedQuorums reports whether the owners of 2f + 1 shards of every partition have persisted current.
func (u *formatUpgrader) hasActivatedQuorums(current *committee.Committee) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for partition := range current.Params.PartitionCount {
		activatedCount := 0
		for shard := range current.Params.ShardCount {
			s := u.getNodeSessionLocked(current.GetSlot(partition, shard).Owner)
			if s != nil && s.epoch == current.Epoch {
				activatedCount++
			}
		}
		if activatedCount < current.Params.GetQuorum() {
			return false
		}
	}
	return true
}

// checkFormat refuses a process that does not support the active format. It then counts as down, and gains no slot.
func (s *snapshot) checkFormat(peer identity.Peer, supportedFormat int) error {
	if err := identity.CheckReleaseFormat(supportedFormat); err != nil {
		return newInvalidError("%s: %v", peer, err)
	}
	if activeFormat := s.committee.GetFormat(); supportedFormat < activeFormat {
		return newInvalidError("%s does not support format %d, which is active: upgrade it", peer, activeFormat)
	}
	return nil
}
