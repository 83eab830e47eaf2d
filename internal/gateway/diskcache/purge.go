package diskcache

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

// A purge compares the names of all files with the blocklist and the revocation feed. It reads no inode, and asks the
// cluster only about the blobs that the feed names, so it takes minutes where a sweep takes hours.
const (
	// purgeFileInterval, per file, limits the listings to about a tenth of a core.
	purgeFileInterval = 20 * time.Microsecond
	// purgeCheckTimeout limits the checks of one directory, and so those of a purge to 17 minutes.
	purgeCheckTimeout = time.Second
)

func (c *Cache) runPurges(ctx context.Context) {
	for delay := firstSweepDelay; wait.Sleep(ctx, delay); delay = sweepInterval {
		for index := 0; index < directoryCount && ctx.Err() == nil; index++ {
			c.purgeDirectory(ctx, index)
		}
	}
}

// purgeDirectory keeps no state: the feed names a blob once per epoch, however many of its references are deleted.
func (c *Cache) purgeDirectory(ctx context.Context, index int) {
	startTime := time.Now()
	names, err := listNames(c.config.Directory, index)
	if err != nil {
		c.reportError(causeIO, err)
	}
	publicFiles := map[blob.ID][]fileName{}
	for _, name := range names {
		switch id := c.getBlobID(name); {
		case c.config.IsBlocked(id):
			c.removeFile(name, causeRevoked)
		case !c.config.HasRevocation(id):
		case name.isPrivate(): // An edge has no token with which to ask whether another reference keeps it.
			c.removeFile(name, causeRevoked)
		default:
			publicFiles[id] = append(publicFiles[id], name)
		}
	}
	c.checkBlobs(ctx, publicFiles, purgeCheckTimeout, startTime)
	wait.SleepUntil(ctx, startTime.Add(time.Duration(len(names))*purgeFileInterval))
}
