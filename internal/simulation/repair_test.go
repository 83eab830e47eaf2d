package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// Node A misses the upload of a blob so large that the timeout of a transfer is minutes. It needs a sliver from every
// holder that is not permanently silent.
func TestRepairFinishesAfterItsHoldersRecover(t *testing.T) {
	for name, holders := range map[string]struct{ silent, initiallySilent, initiallyFailing string }{
		"one failed holder":                    {silent: "BCD", initiallyFailing: "E"},
		"more failed holders than silent ones": {silent: "B", initiallyFailing: "CDEFG"},
		"requests that are never answered":     {initiallySilent: "BCDEF"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newScriptConfig(blob.DefaultStripeSize)
			config.params.ShardCount, config.nodeCount = 7, 7
			runWorld(t, config, func(w *world) {
				s, recoveryTime := newScript(w), time.Now().Add(25*time.Second)
				s.setFilter(func(m message, replaced <-chan struct{}) bool {
					request, _ := decodeIf[wire.PairRequest](m.method == wire.MethodGetPair, m.header)
					if !m.isTransfer() || request.Parts == wire.PartMetadata {
						return m.method != wire.MethodStore || !m.isTo("A")
					}
					isRecovered := time.Now().After(recoveryTime)
					if m.isTo(holders.silent) || m.isTo(holders.initiallySilent) && !isRecovered {
						<-replaced
					}
					return isRecovered || !m.isTo(holders.initiallyFailing)
				})
				b := s.newBlob(2 << 20)
				require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 0))
				s.advanceTime(time.Minute)
				require.True(s.t, s.holdsPair('A', b))
				s.finishScript(b)
			})
		})
	}
}
