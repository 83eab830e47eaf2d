package simulation

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

// disk is a file system that loses unsynced writes in a crash. It serves one run of one process.
type disk struct {
	// defersPowerLoss postpones a power loss that is due, to the first write after it is cleared.
	defersPowerLoss atomic.Bool

	memory    *vfs.MemFS
	syncCount atomic.Int64
	// writeError, if not 0, is the syscall.Errno of every write. ENOSPC allows removals.
	writeError atomic.Uintptr
	// failsSegmentReads makes each read of a segment fail with EIO.
	failsSegmentReads atomic.Bool
	// onRead, if set, runs before each read of a file.
	onRead atomic.Pointer[func(path string)]

	mutex sync.Mutex
	// The power fails before the write that makes remainingWrites negative, if onPowerLoss is set.
	remainingWrites int
	onPowerLoss     func()
}

func newDisk(memory *vfs.MemFS) *disk { return &disk{memory: memory} }

func (d *disk) getFS() vfs.FS { return errorfs.Wrap(d.memory, errorfs.InjectorFunc(d.injectFault)) }

func (d *disk) injectFault(op errorfs.Op) error {
	if onRead := d.onRead.Load(); onRead != nil && op.Kind == errorfs.OpFileReadAt {
		(*onRead)(op.Path)
	}
	if op.Kind == errorfs.OpFileReadAt && d.failsSegmentReads.Load() && strings.HasSuffix(op.Path, ".segment") {
		return syscall.EIO
	}
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpLock || op.Kind == errorfs.OpMkdirAll {
		return nil
	}
	d.mutex.Lock()
	if d.remainingWrites--; d.remainingWrites < 0 && d.onPowerLoss != nil && !d.defersPowerLoss.Load() {
		d.onPowerLoss()
		d.onPowerLoss = nil
	}
	d.mutex.Unlock()
	if errno := syscall.Errno(d.writeError.Load()); errno != 0 && (errno != syscall.ENOSPC || op.Kind != errorfs.OpRemove) {
		return errno
	}
	if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
		d.syncCount.Add(1)
	}
	return nil
}

func (d *disk) schedulePowerLoss(writeCount int, onPowerLoss func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.remainingWrites, d.onPowerLoss = writeCount, onPowerLoss
}

// cloneSynced returns what a power loss would leave in the worst case.
func (d *disk) cloneSynced() *vfs.MemFS { return d.memory.CrashClone(vfs.CrashCloneCfg{}) }

// listFiles returns the files under directory that are not empty.
func listFiles(fs vfs.FS, directory string) []string {
	return slices.DeleteFunc(listAllFiles(fs, directory), func(path string) bool {
		info, err := fs.Stat(path)
		return err != nil || info.Size() == 0
	})
}

func listAllFiles(fs vfs.FS, directory string) (paths []string) {
	names, _ := fs.List(directory) // a missing directory has no files
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, listAllFiles(fs, path)...)
		} else if err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// damageFile removes one random file whose path contains pattern, or flips a few of its bytes. It
// returns a description.
func (d *disk) damageFile(t require.TestingT, random *rand.Rand, pattern string) string {
	paths := slices.DeleteFunc(listFiles(d.memory, "/"), func(path string) bool { return !strings.Contains(path, pattern) })
	if len(paths) == 0 {
		return ""
	}
	path := paths[random.IntN(len(paths))]
	d.syncCount.Add(1)
	if random.IntN(4) == 0 {
		require.NoError(t, d.memory.Remove(path))
		require.NoError(t, durable.SyncDirectory(d.memory, d.memory.PathDir(path)))
		return path + " (removed)"
	}
	file, err := d.memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	for range 1 + random.IntN(4) {
		content[random.IntN(len(content))] ^= byte(1 + random.IntN(255))
	}
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	return path
}
