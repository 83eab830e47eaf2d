package committee

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestRecordFromBeforeTheTrackingOfLossesMayBeLost(t *testing.T) {
	record := &blob.Record{Generation: 5 * blob.RanksPerEra, Epoch: 20}
	for _, c := range []struct {
		state    LossState
		expected bool
	}{
		{LossState{}, true},
		{LossState{FirstTrackedEpoch: 21}, true},
		{LossState{FirstTrackedEpoch: 20}, false},
		{LossState{FirstTrackedEpoch: 1, LossEpoch: 20}, false},
		{LossState{FirstTrackedEpoch: 1, LossEpoch: 21}, true},
	} {
		require.Equal(t, c.expected, c.state.MayHaveLost(record), "%+v", c.state)
	}
}

func TestEraStaysReusedAfterLaterErasAndSkips(t *testing.T) {
	current := &Committee{Epoch: 300, EraState: EraState{Era: 20}}
	current.LossState = current.WithEpochSkip(EpochSkip{Epoch: 100, Era: 3}).WithEpochSkip(EpochSkip{Epoch: 200, Era: 11})
	for _, c := range []struct {
		epoch    uint64
		era      blob.Era
		expected bool
	}{{50, 2, false}, {50, 3, true}, {150, 10, false}, {150, 11, true}, {250, 20, false}, {250, 21, true}} {
		require.Equal(t, c.expected, current.HasReusedEra(&Committee{Epoch: c.epoch, EraState: EraState{Era: c.era}}), "%+v", c)
	}
}
