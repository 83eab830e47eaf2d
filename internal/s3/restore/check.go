package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

const (
	// identityConcurrency is the number of identifying records that a check reads at a time.
	identityConcurrency = 32
	// markTimeout bounds the time for which an outdated catalog serves while it is being marked.
	markTimeout = 3 * time.Second
	// maxCacheAge is how long a gateway's cache may serve a blob after its deletion.
	maxCacheAge = 60 * time.Second
)

// ErrOutdated refuses a catalog that lacks writes which the cluster has seen.
var ErrOutdated = errors.New(`the catalog is an outdated copy: the cluster has recorded a later state of it. ` +
	`Use the current catalog, or make this one current with "gimbal-s3 finish-restore"`)

// Check asks the cluster whether a catalog is the current one among its copies.
type Check struct {
	Catalog *catalog.Catalog
	// Service has a service token.
	Service *client.Client
	// AcceptsRead lets a read of the checkpoint's blob decide while the cluster issues no certificates. It cannot show that the marker has ended.
	// Such a check, like a dry run, waits for no listing either.
	AcceptsRead bool
	// StartTime precedes the first attempt. A read from a cache decides only once it must have been filled after that.
	StartTime time.Time
	// IsDryRun leaves an outdated catalog unmarked.
	IsDryRun bool
}

// VerifyCatalog returns nil only if the cluster has shown that the catalog is current. If it has shown the opposite, the
// result is ErrOutdated, and the catalog is marked as a backup unless it refuses writes.
func (c Check) VerifyCatalog(ctx context.Context) error {
	_, _, err := c.findCheckpoint(ctx)
	return err
}

// findCheckpoint is VerifyCatalog, and also returns the checkpoint and whether the cluster has it.
func (c Check) findCheckpoint(ctx context.Context) (_ *catalog.Checkpoint, isStored bool, _ error) {
	for {
		checkpoint, err := c.Catalog.GetCheckpoint(ctx)
		if err != nil {
			return nil, false, err
		}
		if state, err := c.lookUpCheckpoint(ctx, checkpoint); state != "ended" {
			return checkpoint, state == "live", err
		}
		if isOutdated, err := c.confirmOutdated(ctx, checkpoint); err != nil {
			return nil, false, err
		} else if isOutdated {
			return nil, false, ErrOutdated
		}
	}
}

// confirmOutdated reports whether the catalog still names ended, which another instance may have replaced during its lookup. A read
// decides if the mark fails, as on a former primary, whose commits wait for the promoted replica.
func (c Check) confirmOutdated(ctx context.Context, ended *catalog.Checkpoint) (bool, error) {
	if !c.IsDryRun {
		markContext, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		if isOutdated, err := c.Catalog.MarkOutdated(markContext, ended); err == nil {
			return isOutdated, nil
		}
	}
	return c.Catalog.IsCheckpointCurrent(ctx, ended)
}

// lookUpCheckpoint returns "ended" for the checkpoint of an outdated catalog, and otherwise "live", "absent" or an error.
func (c Check) lookUpCheckpoint(ctx context.Context, checkpoint *catalog.Checkpoint) (string, error) {
	if checkpoint.IsInitial() {
		if hasServed, err := c.hasAnyCopyServed(ctx, checkpoint); err != nil {
			return "", err
		} else if hasServed {
			return "ended", nil
		}
	}
	state, err := getCheckpointState(ctx, checkpoint, c.Service)
	if err == nil && state != "ended" {
		var isEnded bool
		if isEnded, err = c.isMarkerEnded(ctx, checkpoint); isEnded {
			state = "ended"
		}
	}
	if err == nil && state == "live" && !c.AcceptsRead && !c.IsDryRun {
		return c.confirmAbsentMarker(ctx, checkpoint)
	}
	if err == nil || !c.AcceptsRead {
		return state, err
	}
	// The blob of a first checkpoint is kept for good before that ends, and the blob of any other only while it is live.
	acceptsCacheHit := time.Since(c.StartTime) > maxCacheAge
	switch isKept, isCacheHit, readErr := c.readRecordBlob(ctx, []byte(checkpoint.Name)); {
	case readErr == nil && isKept && !checkpoint.IsFirst() && (!isCacheHit || acceptsCacheHit):
		return "live", nil
	case readErr == nil && !isKept && checkpoint.IsFirst():
		return "absent", nil
	}
	return "", err
}

// isMarkerEnded reports whether the marker of checkpoint has a tombstone, unless the catalog has since replaced only that marker.
// The instance that replaced it found no tombstone. Public uploads can replace each marker before a distant caller has looked it up.
func (c Check) isMarkerEnded(ctx context.Context, checkpoint *catalog.Checkpoint) (bool, error) {
	if isEnded, err := refsync.HasMarkerEnded(ctx, refsync.NewCluster(c.Service), checkpoint.GetMarker()); !isEnded {
		return false, err
	}
	current, _ := c.Catalog.GetCheckpoint(ctx) // After a failure, confirmOutdated decides.
	return current == nil || !current.HasLaterMarker(checkpoint), nil
}

// hasAnyCopyServed reports whether a catalog with one of the same buckets or access keys has stored its records. An instance
// does so only after it has replaced its first checkpoint. A copy that only d74b435e has served is found by the blob of its
// first checkpoint, unless that is initial, the one of this catalog.
func (c Check) hasAnyCopyServed(ctx context.Context, initial *catalog.Checkpoint) (bool, error) {
	records, err := c.Catalog.ListIdentifyingRecords(ctx, math.MaxInt64)
	if err != nil {
		return false, err
	}
	var contents [][]byte
	for _, record := range records {
		contents = append(contents, record.GetIdentityContent())
		if name := catalog.FormatLegacyCheckpointName(record.Value); record.Kind == catalog.BucketRecord && name != initial.Name {
			contents = append(contents, []byte(name))
		}
	}
	errFound := errors.New("found")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(identityConcurrency)
	for _, content := range contents {
		group.Go(func() error {
			isKept, _, err := c.readRecordBlob(ctx, content)
			if isKept {
				return errFound
			}
			return err
		})
	}
	if err := group.Wait(); !errors.Is(err, errFound) {
		return false, err
	}
	return true, nil
}

// readRecordBlob reads the blob of content, which needs fewer nodes than a certificate. The 404 of a proxy is an error.
func (c Check) readRecordBlob(ctx context.Context, content []byte) (isKept, isCacheHit bool, _ error) {
	reader, err := c.Service.ForOwner(catalog.RecordOwner).OpenRange(ctx, blob.ID(blob.Sum(content)), 0, client.ToEnd, client.WithVisibility(client.Private))
	if refusal, _ := errors.AsType[*client.StatusError](err); refusal != nil && refusal.Code == "not_found" {
		return false, false, nil
	} else if err != nil {
		return false, false, fmt.Errorf("read a record of the catalog: %w", err)
	}
	defer reader.Close()
	return true, reader.IsCacheHit, nil
}

// getCheckpointState is refsync.GetReferenceState, but also returns "ended" if the cluster may have dropped the checkpoint's tombstone.
func getCheckpointState(ctx context.Context, checkpoint *catalog.Checkpoint, service *client.Client) (string, error) {
	reference := checkpoint.GetReference()
	state, err := refsync.GetReferenceState(ctx, reference, service)
	era := blob.Era(service.GetEra())
	switch {
	case state != "absent" || era.KeepsTombstonesSince(blob.Era(max(checkpoint.Era, 0))):
		return state, err
	case !checkpoint.IsFirst():
		return "ended", nil
	}
	if usage, err := refsync.GetReferenceState(ctx, catalog.GetUsageReference(reference), service); err != nil {
		return "", err
	} else if usage != "live" {
		return state, nil
	}
	// Another instance may have stored both since the first lookup.
	if state, err = refsync.GetReferenceState(ctx, reference, service); state == "absent" {
		return "ended", nil
	}
	return state, err
}
