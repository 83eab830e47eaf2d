package membership_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

func TestNodeFollowsEpochsOnAFullDisk(t *testing.T) {
	cluster, memory := committeetest.New(t, testParams, 4), vfs.NewMem()
	getUsedBytes := func() (usedBytes int64) {
		names, _ := memory.List("/m")
		for _, name := range names {
			info, err := memory.Stat("/m/" + name)
			require.NoError(t, err)
			usedBytes += info.Size()
		}
		return usedBytes
	}
	var capacity *int64
	agent := newAgent(t, cluster, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && capacity != nil && getUsedBytes() >= *capacity {
			return syscall.ENOSPC
		}
		return nil
	})))
	require.NoError(t, agent.InstallCommittee(cluster.Committee.Bytes()))
	for range 5 {
		capacity = new(getUsedBytes())
		next := cluster.AdvanceEpoch()
		require.NoError(t, agent.InstallCommittee(next.Bytes()))
		require.Equal(t, next.Epoch, agent.GetCommittee().Epoch)
	}
}
