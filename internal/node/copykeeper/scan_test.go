package copykeeper

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

func TestRenewalPrecedesTheEndOfALeaseForAnyEraLength(t *testing.T) {
	for _, epochsPerEra := range []int{1, 5, 12, 24, 100, 1000} {
		for epochOffset := range uint64(scanEpochs) {
			random, current := rand.New(rand.NewPCG(epochOffset, 1)), &committee.Committee{Epoch: 1}
			scanEpoch, scanCount := current.Epoch, 0
			for era := range blob.Era(20) {
				for range epochsPerEra + random.IntN(epochsPerEra) {
					current.Epoch++
					current.EraState = current.AdvanceEra(era+1, current.Epoch, time.Unix(1, 0))
					require.GreaterOrEqual(t, max(scanEpoch+1, minRenewalAge)-minRenewalAge, lease.GetWindowStart(current))
					if areLeasesExpiring(current, scanEpoch, epochOffset) {
						scanEpoch, scanCount = current.Epoch, scanCount+1
					}
				}
			}
			require.LessOrEqual(t, scanCount, 2*20, "scans in 20 eras with epochsPerEra=%d", epochsPerEra)
		}
	}
}
