package refsync

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	// EntryConcurrency limits the requests to the cluster of one call of ExecuteEntries.
	EntryConcurrency = 64
	// leftoverConcurrency is higher, because an entry in a failed partition occupies its worker for the whole retry budget.
	leftoverConcurrency = 256
	// tombstoneLookupTimeout limits the delay of a read. The lookup follows a 404, so a quorum has just answered.
	tombstoneLookupTimeout = 5 * time.Second
)

var errGrantEnded = errors.New("the grant has ended")

// Outbox executes the entries of a catalog's outbox.
type Outbox struct {
	catalog *catalog.Catalog
	cluster Cluster
	// OutdateCopies, if set, precedes the add of a grant. It returns once every copy of the catalog that lacks a commit from before
	// the call is outdated. No row of such a copy names the grant, so its withdrawal or deletion would not end that.
	OutdateCopies func(context.Context) error
}

// NewOutbox returns the Outbox of source.
func NewOutbox(source *catalog.Catalog, cluster Cluster) *Outbox {
	return &Outbox{catalog: source, cluster: cluster}
}

// ExecuteEntries applies the tombstones of entries and then their adds, and removes those that are done. It returns
// ErrBlobDeleted for an add that can never succeed, and removes that too.
func (o *Outbox) ExecuteEntries(ctx context.Context, entries []catalog.Entry) error {
	var done []catalog.Entry
	defer func() {
		if len(done) > 0 {
			_ = o.catalog.DeleteEntries(ctx, done...) // After a failure, they are only executed again.
		}
	}()
	for _, isTombstone := range []bool{true, false} {
		// The adds of one grant need one request, and the entries of one marker one majority.
		results, group := map[catalog.Reference]*error{}, new(errgroup.Group)
		group.SetLimit(EntryConcurrency)
		for _, entry := range entries {
			if key := getResultKey(entry); entry.IsTombstone == isTombstone && results[key] == nil {
				result := new(error)
				results[key] = result
				group.Go(func() error {
					*result = o.executeEntry(ctx, entry)
					return *result
				})
			}
		}
		err := group.Wait()
		for _, entry := range entries {
			if result := results[getResultKey(entry)]; entry.IsTombstone == isTombstone && (*result == nil || errors.Is(*result, ErrBlobDeleted)) {
				done = append(done, entry)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getResultKey returns the same reference for all replicas of a marker.
func getResultKey(entry catalog.Entry) catalog.Reference {
	if replicas := catalog.ListMarkerReplicas(entry.Grant); replicas != nil {
		return replicas[0]
	}
	return entry.Grant
}

func (o *Outbox) executeEntry(ctx context.Context, entry catalog.Entry) error {
	switch {
	case entry.IsLegacyWithdrawal():
		return o.executeLegacyWithdrawal(ctx, entry)
	case catalog.ListMarkerReplicas(entry.Grant) != nil:
		return callMajority(ctx, entry.Grant, o.cluster.DeleteReference)
	case entry.IsTombstone:
		return o.cluster.DeleteReference(ctx, entry.Grant)
	}
	checkGrant := func(ctx context.Context) error {
		isCurrent, err := o.catalog.IsGrantCurrent(ctx, entry)
		if err == nil && !isCurrent {
			return errGrantEnded
		}
		return err
	}
	// The catalog may be a snapshot that lacks the grant's withdrawal, so only a request may outrank a tombstone.
	checkReservation := func(ctx context.Context) error {
		if err := checkGrant(ctx); err != nil || !entry.IsClaimed {
			return err
		}
		isEnded, err := o.cluster.HasTombstone(ctx, entry.Grant)
		if isEnded {
			return errGrantEnded
		}
		return err
	}
	var err error
	if o.OutdateCopies != nil {
		err = o.OutdateCopies(ctx)
	}
	if err == nil {
		err = o.cluster.AddReference(ctx, entry.Grant, client.Public, &Condition{entry.Era, checkReservation})
	}
	if err != nil && !errors.Is(err, errGrantEnded) {
		// A later write explains a missing blob, so ErrBlobDeleted needs a successful check.
		err = cmp.Or(checkGrant(ctx), err)
	}
	if errors.Is(err, errGrantEnded) {
		return nil
	}
	return err
}

// IsGrantPending reports whether the outbox has an add of the grant of object, and the cluster no tombstone of it.
func (o *Outbox) IsGrantPending(ctx context.Context, bucket *catalog.Bucket, object *catalog.Object) (bool, error) {
	if isQueued, err := o.catalog.IsGrantPending(ctx, bucket, object); !isQueued || err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, tombstoneLookupTimeout)
	defer cancel()
	isEnded, err := o.cluster.HasTombstone(ctx, catalog.Reference{Name: object.Grant, BlobID: object.BlobID, Owner: bucket.Owner})
	return !isEnded && err == nil, err
}

// ExecuteKeyEntries executes all entries that key has now.
func (o *Outbox) ExecuteKeyEntries(ctx context.Context, bucket *catalog.Bucket, key string) error {
	entries, err := o.catalog.ListEntries(ctx, bucket, key)
	if err != nil {
		return err
	}
	return o.ExecuteEntries(ctx, entries)
}

// Run executes the entries that failed requests and stopped instances have left, until ctx ends.
func (o *Outbox) Run(ctx context.Context, logger *slog.Logger) {
	queue[catalog.Entry]{
		concurrency: leftoverConcurrency, failureMessage: "changing a grant failed, and will be retried",
		getTime: o.catalog.GetTime, claim: o.catalog.ClaimEntries,
		execute: func(ctx context.Context, entry catalog.Entry) error {
			return o.ExecuteEntries(ctx, []catalog.Entry{entry})
		},
	}.run(ctx, logger)
}
