package daemon

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	lockFile            = "lock"
	membershipDirectory = "membership"
	storeDirectory      = "store"
	// counterFile, in a node's identity directory, holds the copy of its store's counters.
	counterFile = "store-counters"
	// lockTimeout covers the exit of a predecessor that was killed a moment ago.
	lockTimeout = 2 * time.Second
)

// LockDirectory takes the exclusive lock of directory, waiting up to timeout for its holder to exit.
func LockDirectory(directory string, timeout time.Duration) (io.Closer, error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	return file, lockOpenFile(file, directory, timeout)
}

// lockOpenFile closes file if it cannot lock it.
func lockOpenFile(file *os.File, directory string, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			file.Close()
			return fmt.Errorf("%s is in use: another gimbal process is already running there (%w)", directory, err)
		}
	}
}

// directoryLocks are held while a process runs.
type directoryLocks []io.Closer

func (l directoryLocks) release() {
	for _, lock := range l {
		_ = lock.Close()
	}
}

// addLock locks the directory itself, which changes nothing in it and also holds through links and mounts.
func (l *directoryLocks) addLock(directory string) error {
	file, err := os.Open(directory)
	if err == nil {
		err = lockOpenFile(file, directory, lockTimeout)
	}
	if err == nil {
		*l = append(*l, file)
	}
	return err
}

// claimDirectories locks the identity and the data directory of self, and binds the latter to self. It
// refuses, without changing it, a data directory that is missing or belongs to another process.
// The caller releases locks, also after an error.
func claimDirectories(self *identity.Identity, directory, dataDirectory string) (locks directoryLocks, _ error) {
	identityDirectory := filepath.Join(directory, IdentityDirectory)
	hasRun := fileExists(filepath.Join(directory, lockFile)) ||
		fileExists(filepath.Join(identityDirectory, counterFile))
	if self.Peer.Role == identity.RoleNode && hasRun && !fileExists(dataDirectory) {
		return locks, fmt.Errorf("the data directory %s does not exist, but %s has run before: "+
			"mount its disk, or create the directory to start with an empty one", dataDirectory, self.Peer)
	}
	if err := durable.CreateDirectory(vfs.Default, dataDirectory); err != nil && !fileExists(dataDirectory) {
		return locks, err
	}
	lock, err := LockDirectory(directory, lockTimeout)
	if err != nil {
		return locks, err
	}
	locks = append(locks, lock)
	if err := locks.addLock(identityDirectory); err != nil {
		return locks, err
	}
	isBound, err := store.CheckOwner(vfs.Default, dataDirectory, getOwnerName(self))
	if err == nil && !isBound {
		err = checkUnboundDirectory(self, dataDirectory)
	}
	if err == nil {
		err = locks.addLock(dataDirectory)
	}
	if err == nil && !isBound {
		// A disk that refuses writes can still be served from. The next start tries again.
		_ = store.BindDirectory(vfs.Default, dataDirectory, getOwnerName(self))
	}
	return locks, err
}

// getOwnerName returns a name that no other process of any cluster has.
func getOwnerName(self *identity.Identity) string {
	return fmt.Sprintf("%s-%s-of-cluster-%x", self.Peer.Role, self.Peer.ID, []byte(self.ClusterKey[:8]))
}

// checkUnboundDirectory finds the owner of a data directory that format 1 wrote, from its signed documents.
func checkUnboundDirectory(self *identity.Identity, dataDirectory string) error {
	documents, err := membership.ReadDocuments(vfs.Default, filepath.Join(dataDirectory, membershipDirectory))
	if err != nil {
		return err
	}
	acceptance, acceptanceError := membership.ParseDocument[membership.Acceptance](
		documents.Acceptance,
		self.ClusterKey,
	)
	if acceptanceError == nil && (self.Peer.Role != identity.RoleNode || string(acceptance.Node) != self.Peer.ID) {
		return fmt.Errorf(
			"%w: %s belongs to node %s, expected %s",
			store.ErrIncompatible,
			dataDirectory,
			acceptance.Node,
			self.Peer,
		)
	}
	if isOtherCluster(documents, self.ClusterKey) {
		return fmt.Errorf("%w: %s belongs to another cluster", store.ErrIncompatible, dataDirectory)
	}
	// A node that has gained no slot since it got this disk has no acceptance.
	if stored, err := committee.Parse(documents.Committee, self.ClusterKey); err == nil && acceptanceError != nil {
		return checkStoredSlots(self.Peer, dataDirectory, stored)
	}
	return nil
}

// checkStoredSlots refuses a store whose pairs, by the committee stored with it, are those of another node.
func checkStoredSlots(self identity.Peer, dataDirectory string, stored *committee.Committee) error {
	// A store that cannot be read shows no owner, and has no slots here.
	slots, _ := store.ReadStoredSlots(vfs.Default, filepath.Join(dataDirectory, storeDirectory), stored.Params)
	// A node without pairs of its own may have copied those of any other in a notice period, which no stored document shows.
	if self.Role == identity.RoleNode && arePartitionsEmpty(stored.GetOwnedPartitions(committee.NodeID(self.ID)), slots) {
		return nil
	}
	heldCounts, slotCount := map[committee.NodeID]int{}, 0
	for partition, shards := range slots {
		for shard := range shards.Intersect(committee.NewFullSet(stored.Params.ShardCount)).All() {
			slot := stored.GetSlot(partition, shard)
			slotCount++
			for _, holder := range slices.Compact(append([]committee.NodeID{slot.Owner}, slot.Sources...)) {
				heldCounts[holder]++
			}
		}
	}
	ownCount := 0
	if self.Role == identity.RoleNode {
		ownCount = heldCounts[committee.NodeID(self.ID)]
	}
	if ownCount >= slotCount {
		return nil
	}
	holder := slices.MaxFunc(slices.Sorted(maps.Keys(heldCounts)), func(a, b committee.NodeID) int {
		return cmp.Compare(heldCounts[a], heldCounts[b])
	})
	// A node's own store may also have pairs of slots that it has lost.
	if ownCount > 0 && heldCounts[holder] < slotCount {
		return nil
	}
	return fmt.Errorf("%w: %s has the slots of node %s in epoch %d, expected those of %s: mount the right disk, or use an empty one",
		store.ErrIncompatible, dataDirectory, holder, stored.Epoch, self)
}

// arePartitionsEmpty reports whether slots, from store.ReadStoredSlots, shows each of partitions as synced and without pairs.
func arePartitionsEmpty(partitions committee.ShardSet, slots map[int]committee.ShardSet) bool {
	for partition := range partitions.All() {
		if shards, isListed := slots[partition]; !isListed || !shards.IsEmpty() {
			return false
		}
	}
	return true
}

// isOtherCluster reports whether key verifies neither the committee nor the checkpoint. One alone may be damaged.
func isOtherCluster(documents membership.Documents, key ed25519.PublicKey) bool {
	_, committeeError := committee.Parse(documents.Committee, key)
	_, checkpointError := membership.ParseDocument[membership.Checkpoint](documents.Checkpoint, key)
	return documents.Committee != nil && documents.Checkpoint != nil && committeeError != nil && checkpointError != nil
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
