package diskcache

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// A purge compares the names of all files with the blocklist, the revocation feed and the time. It reads no inode, and asks
// the cluster only about the blobs that may have ended, so it takes minutes where a sweep takes hours.
const (
	// purgeFileInterval, per file, limits the listings to about a tenth of a core.
	purgeFileInterval = 20 * time.Microsecond
	// purgeCheckTimeout limits the checks of one directory, and so those of a purge to 17 minutes.
	purgeCheckTimeout = time.Second
	// maxGapCheckCount limits the checks that gaps of the feed cause in one directory, and so their rate to 512 a second.
	maxGapCheckCount = 256
)

// runPurges requires the feed to be complete from the epoch in which the purge before the previous one began. A deletion
// of an earlier epoch has had a whole purge to reach the feed, and another one to be acted on.
func (c *Cache) runPurges(ctx context.Context) {
	var startEpochs []uint64 // of the latest purges
	for delay := firstSweepDelay; wait.Sleep(ctx, delay); delay = sweepInterval {
		epoch := c.config.GetEpoch()
		if startEpochs == nil || startEpochs[1] == 0 { // Any deletion that the feed can cover may have been missed.
			windowStart := max(epoch, lease.WindowEpochs) - lease.WindowEpochs + 1 // Epoch 0 has no deletion, and no table covers it.
			startEpochs = []uint64{windowStart, windowStart}
		}
		for index := 0; index < directoryCount && ctx.Err() == nil; index++ {
			c.purgeDirectory(ctx, index, startEpochs[0])
		}
		startEpochs = []uint64{startEpochs[1], epoch}
	}
}

// purgeDirectory keeps no state: the feed names a blob once per epoch, however many of its references are deleted.
func (c *Cache) purgeDirectory(ctx context.Context, index int, firstEpoch uint64) {
	startTime, fileCount, gapCheckCount := time.Now(), 0, 0
	publicFiles := map[blob.ID][]fileName{}
	for run, names := range c.listRuns(index) { // The order is random, so each purge checks another sample of a gap.
		fileCount += len(names)
		id := c.getBlobID(run)
		mayHaveEnded := c.config.HasRevocation(id) || slices.ContainsFunc(names, func(name fileName) bool { return name.isDueMarker(startTime) })
		if !mayHaveEnded && (run.isPrivate() || gapCheckCount < maxGapCheckCount) && c.config.HasFeedGap(id, firstEpoch) {
			if mayHaveEnded = true; !run.isPrivate() {
				gapCheckCount++
			}
		}
		// An edge has no token with which to ask whether another reference keeps a private blob.
		if c.config.IsBlocked(id) || mayHaveEnded && run.isPrivate() {
			c.removeFiles(names, causeRevoked)
		} else if mayHaveEnded {
			publicFiles[id] = append(publicFiles[id], names...)
		}
	}
	c.checkBlobs(ctx, publicFiles, purgeCheckTimeout, startTime)
	wait.SleepUntil(ctx, startTime.Add(time.Duration(fileCount)*purgeFileInterval))
}
