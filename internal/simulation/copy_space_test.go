package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopiesYieldTheirSpaceToAMissingPair(t *testing.T) {
	if testing.Short() {
		t.Skip("stores a blob of 40 MiB")
	}
	const pairSize = 20 << 20
	// Each value is the part of the pair that exceeds the free space, in halves of the copies' size.
	for name, excessHalfCount := range map[string]int64{"fits without copies": 1, "never fits": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newLeanScriptConfig()
			config.usesCopies, config.params.StripeSize = true, 64<<10
			runWorld(t, config, func(w *world) {
				s := newScript(w)
				holder := s.getCopyHolder(s.storeLargeBlobs(12, 256<<10)[0])
				name := rune(holder[0])
				host := s.getNode(name)
				s.advanceTime(10 * time.Second)
				sumFileSizes := func(paths []string) (size int64) {
					for _, path := range paths {
						info, err := host.disk.memory.Stat(path)
						require.NoError(s.t, err)
						size += info.Size()
					}
					return size
				}
				copyPaths := s.listCopyFiles(holder)
				require.NotEmpty(s.t, copyPaths)
				copyBytes := sumFileSizes(copyPaths)
				usedBytes := copyBytes + sumFileSizes(listAllFiles(host.disk.memory, storeDirectory+"/segments"))

				s.refuseMessages(func(m message) bool { return m.isTo(holder) || m.isFrom(holder) })
				large := s.newBlob(2 * pairSize)
				require.Equal(s.t, http.StatusCreated, s.writer.putBlob(large, 0))
				// The store reserves a twentieth of the disk.
				defer host.limitDiskSize((usedBytes + pairSize - excessHalfCount*copyBytes/2) * 20 / 19)()
				s.advanceTime(time.Second)
				s.clearFilter()
				s.advanceTime(2 * time.Minute)
				require.Equal(s.t, excessHalfCount == 1, s.holdsPair(name, large), "the node has the large pair")
				if excessHalfCount > 1 {
					require.Equal(s.t, copyPaths, s.listCopyFiles(holder))
				}
			})
		})
	}
}
