package simulation

import (
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Every node loses power before one write of node A, while uploads and deletions share their fsyncs.
func TestPowerLossDuringBatchedWritesLosesNothingAcknowledged(t *testing.T) {
	const clientCount, roundCount = 8, 4
	for writeCount := 40; writeCount < 100; writeCount += 5 {
		t.Run(strconv.Itoa(writeCount), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				s.storeBlob(0)
				var processes []*process
				var configs []vfs.CrashCloneCfg
				for _, n := range s.nodes {
					processes, configs = append(processes, n.process.Load()), append(configs, newCrashConfig(s.random))
				}
				triggerDisk := s.getNode('A').disk
				triggerDisk.defersPowerLoss.Store(true) // Until there is a response to check.
				triggerDisk.schedulePowerLoss(writeCount, func() {
					for index, p := range processes {
						p.losePower(configs[index])
					}
				})
				var expectedStatuses sync.Map // by *blobHistory
				var clients sync.WaitGroup
				for client := range clientCount {
					var blobs [roundCount]*blobHistory
					for round := range blobs {
						blobs[round] = s.newBlob(500)
					}
					clients.Go(func() {
						for _, b := range blobs {
							if s.writer.putBlob(b, 0) != http.StatusCreated {
								return
							}
							if client%2 == 0 {
								expectedStatuses.Store(b, http.StatusOK)
								triggerDisk.defersPowerLoss.Store(false)
							} else if s.writer.deleteBlob(b) == http.StatusNoContent {
								expectedStatuses.Store(b, http.StatusNotFound)
								triggerDisk.defersPowerLoss.Store(false)
							}
						}
					})
				}
				clients.Wait()
				require.True(t, processes[0].isDead.Load(), "the writes ended before the power loss")

				s.finishScript()
				s.advanceTime(time.Second) // The longest backoff of a dial that failed just before the restart.
				acknowledgedCount := 0
				for b, status := range expectedStatuses.Range {
					require.Equal(t, status, s.reader.readBlob(b.(*blobHistory)))
					acknowledgedCount++
				}
				require.Positive(t, acknowledgedCount)
			})
		})
	}
}
