package committee_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

func TestEraStateKeepsTheFirstEpochOfTheFloor(t *testing.T) {
	state, startTime := committee.EraState{}, time.Unix(1000, 0)
	for era := range blob.Era(20) {
		state = state.AdvanceEra(era, 10*uint64(era), startTime).AdvanceEra(0, 10*uint64(era)+1, startTime.Add(time.Hour))
		require.Equal(t, era, state.Era)
		require.Equal(t, startTime, state.EraStartTime)
		require.Equal(t, []uint64{10 * uint64(era), 10 * uint64(era.GetFloorEra())}, []uint64{state.GetEraEpoch(), state.GetFloorEpoch()})
		require.LessOrEqual(t, len(state.FirstEpochs), blob.RetainedEraCount+1)
	}
	require.EqualValues(t, 500, state.AdvanceEra(100, 500, startTime).FirstEpochs[0], "skipped eras start with the epoch")
	earlierTime := startTime.Add(-time.Hour)
	require.Equal(t, earlierTime, state.AdvanceEra(0, 500, earlierTime).EraStartTime, "a clock that was ahead must not delay the next era")
}
