package restore

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// Prune queues the references that failed writes have left in the cluster. Writes that began over minAge ago can no longer
// commit afterwards. The order matters: once the minimum is raised, a listed reference that the scan finds in no row is
// never named again.
func Prune(ctx context.Context, config Config, minAge time.Duration) (Summary, error) {
	if isBackup, err := config.Catalog.IsBackup(ctx); err != nil {
		return Summary{}, err
	} else if isBackup {
		return Summary{}, errors.New("the catalog is a backup: run finish-restore instead")
	}
	arrival, err := config.Catalog.RecordArrival(ctx)
	if err != nil {
		return Summary{}, err
	}
	minSequence := arrival.Sequence - minAge.Microseconds()
	if !config.IsDryRun {
		if err := config.Catalog.RaiseMinSequence(ctx, minSequence); err != nil {
			return Summary{}, err
		}
	}
	c, err := startComparison(ctx, config)
	if err != nil {
		return Summary{}, err
	}
	defer c.listing.close()
	err = c.Catalog.VisitObjects(ctx, func(page []catalog.ObjectRow) (err error) {
		for index := 0; index < len(page) && err == nil; index++ {
			_, _, err = c.markObject(page[index])
		}
		return err
	})
	if err == nil {
		err = c.queueUnnamed(ctx, minSequence)
	}
	return c.summary, err
}
