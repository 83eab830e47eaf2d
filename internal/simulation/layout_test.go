package simulation

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/wire"
)

// runLayoutScript runs test in a cluster of one node per shard, with three standby nodes.
func runLayoutScript(t *testing.T, layout membership.StorageLayout, shardCount int, test func(*testing.T, script)) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.params.ShardCount, config.nodeCount, config.layout, config.usesLayouts = shardCount, shardCount, layout, true
	runWorld(t, config, func(w *world) { test(w.t, newScript(w)) })
}

// storeLargeBlobs stores blobs that can be lean on all shards.
func (s script) storeLargeBlobs(count, size int) (blobs []*blobHistory) {
	for index := range count {
		blobs = append(blobs, s.newBlob(size+index))
		require.Equal(s.t, http.StatusCreated, s.writer.putBlob(blobs[index], 0))
	}
	s.requireConverged(time.Minute)
	return blobs
}

func (w *world) setLayout(layout membership.StorageLayout) {
	_, err := w.controller.ChangeLayout(w.t.Context(), control.LayoutChange{Layout: layout})
	require.NoError(w.t, err)
}

func (w *world) getLayoutStatus() control.LayoutStatus {
	status, err := w.controller.GetStatus(w.t.Context())
	require.NoError(w.t, err)
	return status.LayoutStatus
}

func (m message) isPrimaryRequest() bool {
	request, _ := decodeIf[wire.PairRequest](m.method == wire.MethodGetPair, m.header)
	return request.Parts&wire.PartPrimaries != 0
}

// countMessages counts the requests that match, until the filter is replaced.
func (s script) countMessages(matches func(message) bool) *atomic.Int64 {
	count := new(atomic.Int64)
	s.refuseMessages(func(m message) bool {
		if matches(m) {
			count.Add(1)
		}
		return false
	})
	return count
}

func TestOneDecodeServesAllMissingShards(t *testing.T) {
	runLayoutScript(t, membership.LayoutLean, 10, func(t *testing.T, s script) {
		blobs := s.storeLargeBlobs(20, leanBlobSize)
		// The three nodes begin their repairs at the same instant.
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			if m.method == wire.MethodClaimRepair {
				<-replaced
			}
			return m.method != wire.MethodGetPair
		})
		for _, name := range "BEH" {
			s.wipeNode(name)
		}
		s.advanceTime(5 * time.Second)
		requestCount := s.countMessages(func(m message) bool { return m.isPrimaryRequest() && !m.isTo("BEH") })
		s.requireConverged(time.Minute)
		decodeCount := float64(requestCount.Load()) / float64(s.params.GetDecodeThreshold())
		require.InDelta(t, len(blobs), decodeCount, float64(len(blobs))/4, "separate decodes would be three for each blob")
		s.finishScript(blobs...)
	})
}

func TestSharedDecodeLastsLongerThanItsClaimTimeout(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.DefaultStripeSize)
	config.params.ShardCount, config.nodeCount, config.layout = 7, 7, membership.LayoutLean
	runWorld(t, config, func(w *world) {
		const blobCount, groupCount = 4, 3
		s := newScript(w)
		s.storeLargeBlobs(blobCount, (groupCount-1)*s.params.GetGroupSize()+1000)
		s.refuseMessages(message.isTransfer)
		s.wipeNode('A')
		s.wipeNode('B')
		s.advanceTime(time.Second)
		var sentCount atomic.Int64
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.isPrimaryRequest() && !m.isTo("AB") {
				time.Sleep(repair.ClaimTimeout * 2 / 3)
			} else if m.method == wire.MethodStoreRebuilt {
				sentCount.Add(1)
			}
			return true
		})
		s.advanceTime(5 * time.Minute)
		require.EqualValues(s.t, blobCount*groupCount, sentCount.Load())
		s.finishScript()
	})
}

func TestClaimedPairIsRebuiltAfterItsDecoderStops(t *testing.T) {
	runLayoutScript(t, membership.LayoutLean, 7, func(t *testing.T, s script) {
		b := s.storeLargeBlobs(1, s.params.GetGroupSize()+1000)[0]
		s.refuseMessages(message.isTransfer)
		s.wipeNode('A')
		s.wipeNode('B')
		s.advanceTime(5 * time.Second)
		var decoder atomic.Pointer[string]
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			if request, _ := decodeIf[wire.RebuiltRequest](m.method == wire.MethodStoreRebuilt, m.header); request.Group > 0 {
				decoder.Store(&m.from)
				<-replaced
				return false
			}
			return true
		})
		for range 300 {
			if s.advanceTime(100 * time.Millisecond); decoder.Load() != nil {
				break
			}
		}
		require.NotNil(t, decoder.Load())
		s.getNode(rune((*decoder.Load())[0])).stop()
		s.advanceTime(time.Minute)
		require.True(t, s.holdsPair(rune(strings.Trim("AB", *decoder.Load())[0]), b))
		s.finishScript(b)
	})
}

func TestLiarsDelayNoLeanRepairOrConversionForever(t *testing.T) {
	for name, lies := range map[string]uint32{"wrong bytes": lieWrongBytes, "false claims": lieAbsent, "silence": lieSilence} {
		t.Run(name, func(t *testing.T) {
			runLayoutScript(t, membership.LayoutLean, 7, func(t *testing.T, s script) {
				blobs, slots := s.storeLargeBlobs(8, leanBlobSize), s.getLatestCommittee()
				// The owner of the lowest shard decides between decoders.
				liar, wiped := s.getNode(rune(slots.GetSlot(0, 0).Owner[0])), s.getNode(rune(slots.GetSlot(0, 3).Owner[0]))
				liar.lies.Store(lies)
				liar.hasLied = true
				s.wipeNode(rune(wiped.id[0]))
				s.advanceTime(time.Minute)
				s.setLayout(membership.LayoutFull)
				s.advanceTime(time.Minute)
				for _, b := range blobs {
					entry := s.auditDisks()[wiped.id].entries[b.id]
					require.Equal(t, []committee.ShardSet{committee.NewShardSet(3), {}}, []committee.ShardSet{entry.shards, entry.leanShards})
				}
				require.NotRegexp(t, `peer sent wrong data" peer=[^`+string(liar.id)+`]`, s.getTrace())
			})
		})
	}
}

func TestConversionToFullNeedsNoDecodeAndRestoresSymbolRepair(t *testing.T) {
	runLayoutScript(t, membership.LayoutLean, 7, func(t *testing.T, s script) {
		blobs := s.storeLargeBlobs(3, leanBlobSize)
		requestCount := s.countMessages(message.isPrimaryRequest)
		s.advanceTime(2 * membership.PollDuration) // C reports its pairs.
		s.getNode('C').stop()
		s.setLayout(membership.LayoutFull)
		s.advanceTime(30 * time.Second)
		require.Equal(t, control.LayoutStatus{
			Layout: membership.LayoutFull, RequiredShardCount: 7, ConvertiblePairCount: 21, UnconvertedPairCount: 3, UnconvertedNodes: getNodeIDs("C"),
		}, s.getLayoutStatus())
		s.getNode('C').start()
		s.requireConverged(time.Minute)
		s.wipeNode('A')
		s.requireConverged(time.Minute)
		require.Zero(t, requestCount.Load())
		s.finishScript(blobs...)
	})
}

func TestHandoverCopiesBetweenLayouts(t *testing.T) {
	for from, to := range map[membership.StorageLayout]membership.StorageLayout{"full": "lean", "lean": "full"} {
		t.Run(string(from), func(t *testing.T) {
			runLayoutScript(t, from, 4, func(t *testing.T, s script) {
				blobs := append(s.storeLargeBlobs(3, leanBlobSize), s.storeBlob(0))
				s.refuseMessages(func(m message) bool { return m.method == wire.MethodListRecords })
				s.moveSlots("A", "E")
				s.setLayout(to)
				s.advanceTime(5 * time.Second)
				require.Equal(t, getNodeIDs("A"), s.getLayoutStatus().UnconvertedNodes, "a source converts nothing")
				requestCount := s.countMessages(func(m message) bool { return m.method == wire.MethodGetPair })
				s.requireConverged(time.Minute)
				require.Zero(t, requestCount.Load(), "a pair was rebuilt instead of copied")
				s.finishScript(blobs...)
			})
		})
	}
}

func TestImportStoresAPairOfEitherLayout(t *testing.T) {
	for from, to := range map[membership.StorageLayout]membership.StorageLayout{"full": "lean", "lean": "full"} {
		t.Run(string(from), func(t *testing.T) {
			runLayoutScript(t, from, 4, func(t *testing.T, s script) {
				b := s.storeLargeBlobs(1, leanBlobSize)[0]
				input := s.getNode('A').disk.cloneSyncedFiles()
				s.setLayout(to)
				s.requireConverged(time.Minute)
				s.refuseMessages(message.isTransfer)
				s.restartWithDisk('A', vfs.NewCrashableMem())
				s.advanceTime(10 * time.Second)
				require.Equal(t, outcomeCounts{importer.Stored: 1}, s.importFiles(input, s.getLatestCommittee(), false, storeDirectory))
				s.finishScript(b)
			})
		})
	}
}

func TestLeanEvictionSpreadsTheRebuildBeforeAStandbyNodeJoins(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.params.PartitionCount, config.nodeCount, config.standbyCount = 12, 6, 1
	config.layout, config.usesLayouts, config.evictsNodes = membership.LayoutLean, true, true
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		blobs, before := s.storeLargeBlobs(24, leanBlobSize), s.getLatestCommittee()
		s.refuseMessages(message.isPrimaryRequest)
		s.getNode('A').stop()
		s.advanceTime(6 * evictionTimeout)
		during := s.getLatestCommittee()
		require.Zero(s.t, during.GetSlotCount("A")+during.GetSlotCount("G"))
		require.False(s.t, slices.ContainsFunc(getNodeIDs("BCDEF"), func(id committee.NodeID) bool {
			return during.GetSlotCount(id) <= before.GetSlotCount(id)
		}))
		requestCount := s.countMessages(func(m message) bool { return m.isPrimaryRequest() && m.isFrom("G") })
		s.advanceTime(6 * evictionTimeout)
		require.Equal(s.t, before.GetSlotCount("A"), s.getLatestCommittee().GetSlotCount("G"))
		require.Zero(s.t, requestCount.Load(), "the standby node has decoded instead of copied")
		s.finishScript(blobs...)
	})
}

func TestLeanLayoutIsRefusedBeforeFormat3(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.startsInFormat1 = true
	runWorld(t, config, func(w *world) {
		_, err := w.controller.ChangeLayout(w.t.Context(), control.LayoutChange{Layout: membership.LayoutLean})
		require.ErrorContains(w.t, err, "needs format 3")
		_, err = w.controller.ChangeLayout(w.t.Context(), control.LayoutChange{Layout: "thin"})
		require.ErrorIs(w.t, err, control.ErrInvalid)
		w.setLayout(membership.LayoutFull)
		require.Equal(w.t, control.LayoutStatus{Layout: membership.LayoutFull, RequiredShardCount: 4, IsLayoutApplied: true}, w.getLayoutStatus())
	})
}
