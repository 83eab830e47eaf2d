package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
)

// swapDisks restarts the nodes that disks names on those disks, and returns the disks that they had.
// It may exceed the fault model, so the tests state each expected status themselves.
func (s script) swapDisks(disks map[rune]*vfs.MemFS) map[rune]*vfs.MemFS {
	previous := map[rune]*vfs.MemFS{}
	for name, memory := range disks {
		n := s.getNode(name)
		n.stop()
		previous[name] = n.disk.memory
		n.replaceDisk(memory)
	}
	for name := range disks {
		s.getNode(name).start()
	}
	return previous
}

func newEmptyDisks(nodes string) map[rune]*vfs.MemFS {
	disks := map[rune]*vfs.MemFS{}
	for _, name := range nodes {
		disks[name] = vfs.NewCrashableMem()
	}
	return disks
}

func (s script) snapshotDisks(nodes string) map[rune]*vfs.MemFS {
	disks := map[rune]*vfs.MemFS{}
	for _, name := range nodes {
		disks[name] = s.getNode(name).disk.cloneSynced()
	}
	return disks
}

// requireRefusals requires 503 for every read of blobs and every upload during one minute.
func (s script) requireRefusals(blobs ...*blobHistory) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, b := range blobs {
			require.Equal(s.t, http.StatusServiceUnavailable, s.reader.readBlob(b))
		}
		require.Equal(s.t, http.StatusServiceUnavailable, s.writer.putBlob(s.newBlob(100), 0))
	}
}

func TestEmptyMountsOnEveryNodeRefuseUntilTheDisksReturn(t *testing.T) {
	for name, prepare := range map[string]func(script){"first epoch": func(script) {}, "later epoch": script.advanceEpoch} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(_ *testing.T, s script) {
				b := s.storeBlob(0)
				prepare(s)
				s.requireConverged(time.Minute)
				realDisks := s.swapDisks(newEmptyDisks("ABCDEFG"))
				s.requireRefusals(b)
				s.swapDisks(realDisks)
				s.finishScript(b, s.storeBlob(0))
			})
		})
	}
}

func TestOperatorDeclaresTheLossOfMostDisks(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.requireConverged(time.Minute)
		absent := s.newBlob(100)
		s.swapDisks(newEmptyDisks("ABC"))
		s.requireRefusals(absent)
		// With D's index, two declarations make a quorum, from which C syncs.
		s.applyChange(control.Change{DeclareLost: getNodeIDs("AB")})
		b := s.storeBlob(0)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(absent))
		s.finishScript(b)
		require.Equal(t, 1, s.getLatestCommittee().GetSlotCount("A"))
	})
}

func TestOldDisksCatchUpBeforeTheyAnswer(t *testing.T) {
	for name, isIdentityRestored := range map[string]bool{"data disks": false, "whole machines": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				deleted := s.storeBlob(0)
				s.requireConverged(time.Minute)
				oldDisks, oldIdentities := s.snapshotDisks("ABC"), map[rune]*vfs.MemFS{}
				for name := range oldDisks {
					oldIdentities[name] = s.getNode(name).identityDisk.CrashClone(vfs.CrashCloneCfg{})
				}
				require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
				saved := s.storeBlob(0)
				s.advanceTime(2 * time.Minute)
				if isIdentityRestored {
					// The next leader knows the counters only from the stored state.
					for name, disk := range oldIdentities {
						s.getNode(name).stop()
						s.getNode(name).identityDisk = disk
					}
					s.stopController()
					s.startController()
				}
				s.getNode('D').pause()
				currentDisks := s.swapDisks(oldDisks)
				time.Sleep(time.Second) // for the first heartbeats
				s.requireRefusals(saved, deleted)
				s.getNode('D').resume()
				// Old disks that have heard every voter still lack a quorum of markers.
				time.Sleep(time.Minute)
				require.Equal(t, http.StatusServiceUnavailable, s.writer.putBlob(s.newBlob(100), 0))

				s.swapDisks(currentDisks)
				s.finishScript(saved)
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(deleted))
			})
		})
	}
}

func TestLossOfEveryIndexDeletesNoPair(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		for _, name := range "ABCD" {
			n := s.getNode(name)
			n.stop()
			require.NoError(t, n.disk.memory.Rename(storeDirectory+"/index", "/index"))
			n.start()
		}
		s.requireRefusals(b)
		time.Sleep(5 * pendingTimeout)
		for _, name := range "ABCD" {
			n := s.getNode(name)
			n.stop()
			require.NoError(t, n.disk.memory.RemoveAll(storeDirectory+"/index"))
			require.NoError(t, n.disk.memory.Rename("/index", storeDirectory+"/index"))
			n.start()
		}
		s.finishScript(b)
	})
}

func TestSnapshotThatLacksOnlyTheLastAcknowledgementIsOld(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.advanceTime(11 * time.Second)
		snapshots := map[rune]*vfs.MemFS{}
		for _, name := range "ABCD" {
			snapshots[name] = s.getNode(name).disk.cloneSynced()
		}
		b := s.storeBlob(0)
		realDisks := s.swapDisks(snapshots)
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 20*time.Second))
		s.swapDisks(realDisks)
		s.finishScript(b)
	})
}
