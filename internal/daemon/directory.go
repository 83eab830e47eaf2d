package daemon

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/filelock"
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
	if err := filelock.Lock(file, syscall.LOCK_EX, timeout); err != nil {
		file.Close()
		return fmt.Errorf("%s is in use: another gimbal process is already running there (%w)", directory, err)
	}
	return nil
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
		err = lockOpenFile(file, directory, filelock.ExitTimeout)
	}
	if err == nil {
		*l = append(*l, file)
	}
	return err
}

// claimDirectories locks the identity and the data directory of self, and binds the latter to self. It
// refuses, without changing it, a data directory that is missing or belongs to another process. isAdopted is
// NodeConfig.IsDataDirectoryAdopted. The caller releases locks, also after an error.
func claimDirectories(self *identity.Identity, directory, dataDirectory string, isAdopted bool) (locks directoryLocks, _ error) {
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
	lock, err := LockDirectory(directory, filelock.ExitTimeout)
	if err != nil {
		return locks, err
	}
	locks = append(locks, lock)
	if err := locks.addLock(identityDirectory); err != nil {
		return locks, err
	}
	isBound, err := store.CheckOwner(vfs.Default, dataDirectory, getOwnerName(self))
	if err == nil && !isBound {
		err = checkUnboundDirectory(self, dataDirectory, isAdopted)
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

// checkUnboundDirectory refuses a data directory without an owner file if its signed documents name another owner, or if it
// has a store and neither they nor isAdopted say whose it is.
func checkUnboundDirectory(self *identity.Identity, dataDirectory string, isAdopted bool) error {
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
	if acceptanceError != nil && !isAdopted && HasUnboundStore(dataDirectory) {
		return fmt.Errorf("%w: %s has a store of format 1, which names no owner: if it belongs to %s, start once with --adopt-data-dir",
			store.ErrIncompatible, dataDirectory, self.Peer)
	}
	return nil
}

// HasUnboundStore reports whether dataDirectory has a store that was last opened by 40aec3d, which wrote no owner file.
func HasUnboundStore(dataDirectory string) bool {
	lock, err := os.Stat(filepath.Join(dataDirectory, storeDirectory, "lock"))
	return err == nil && !lock.IsDir() && !store.HasOwner(vfs.Default, filepath.Join(dataDirectory, storeDirectory))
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
