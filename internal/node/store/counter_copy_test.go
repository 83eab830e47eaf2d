package store

import (
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
)

// commitRecord stores a new record and calls SyncForAcknowledgement.
func (m *machine) commitRecord() error {
	_, err := m.MergeRecords(newTestRecord(blob.ID{0, 0, byte(m.GetRecordCount(0))}, 0, 0))
	return errors.Join(err, m.SyncForAcknowledgement())
}

// restartWithFullIdentityDisk makes every write to a new file in the identity directory fail with ENOSPC.
func (m *machine) restartWithFullIdentityDisk() {
	counterPath := m.config.CounterPath
	m.counterFS = errorfs.Wrap(m.identityDisk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && op.Path != counterPath {
			return syscall.ENOSPC
		}
		return nil
	}))
	m.restartWith(m.disk)
}

// requireOldSnapshotAfterPowerLoss also requires that the data disk itself is still Current.
func (m *machine) requireOldSnapshotAfterPowerLoss(snapshot *vfs.MemFS) {
	m.t.Helper()
	dataDisk := m.losePower()
	identityDisk := cloneSynced(m.identityDisk)
	m.restartWith(dataDisk)
	m.requireRecency(Current)
	m.setIdentityDisk(identityDisk)
	m.restartWith(snapshot)
	m.requireRecency(Old)
}

func TestCountersAdvanceOnAFullIdentityDisk(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		m.restartWithFullIdentityDisk()
		for range 30 { // The shortest CBOR encoding of a number grows at 24.
			m.CompareControllerCounter(m.GetSharedCounter())
			require.NoError(t, m.commitRecord())
		}
		snapshot := cloneSynced(m.disk)
		require.NoError(t, m.commitRecord())
		require.NoError(t, m.GetUsage().Failure)
		m.requireOldSnapshotAfterPowerLoss(snapshot)
	})
}

func TestShortestEncodedCopyIsOverwrittenOnAFullIdentityDisk(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		m.stopStore()
		require.NoError(t, durable.WriteFile(m.identityDisk, m.config.CounterPath, codec.Marshal(m.current)))
		m.restartWithFullIdentityDisk()
		snapshot := cloneSynced(m.disk)
		require.NoError(t, m.commitRecord())
		m.requireOldSnapshotAfterPowerLoss(snapshot)
	})
}

func TestFixedSizeCountersAreValidCBOR(t *testing.T) {
	for _, value := range []uint64{0, 24, 1 << 16, math.MaxUint64 - 3} {
		expected := counters{Local: Counter{Number: value, Tag: value + 1}, Shared: Counter{Number: value + 2, Tag: value + 3}}
		content := encodeFixedSizeCounters(expected)
		require.Len(t, content, 41)
		var decoded counters
		require.NoError(t, codec.Unmarshal(content, &decoded))
		require.Equal(t, expected, decoded)
	}
}

func TestAcknowledgementAfterAFailedCopyAdvancesTheCounters(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		m.isIdentityFailing.Store(true)
		require.ErrorIs(t, m.commitRecord(), ErrFull)
		snapshot := cloneSynced(m.disk)
		m.isIdentityFailing.Store(false)
		require.NoError(t, m.commitRecord())
		m.requireOldSnapshotAfterPowerLoss(snapshot)
	})
}

func TestShortestEncodedCopyThatMustGrowAdvancesOnAFullIdentityDisk(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		m.stopStore()
		require.NoError(t, durable.WriteFile(m.identityDisk, m.config.CounterPath, codec.Marshal(m.current)))
		m.restartWithFullIdentityDisk()
		for range 30 {
			require.NoError(t, m.commitRecord())
		}
	})
}

func TestCopyThatWasPaddedBeforeAPowerLossStillRevealsASnapshot(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		snapshot := cloneSynced(m.disk)
		require.NoError(t, m.commitRecord())
		padded := make([]byte, 41)
		copy(padded, codec.Marshal(m.current))
		require.NoError(t, durable.WriteFile(m.identityDisk, m.config.CounterPath, padded))
		m.requireOldSnapshotAfterPowerLoss(snapshot)
	})
}
