package s3

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/versity/versitygw/auth"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	restoreCheckInterval    = 10 * time.Second
	restoreCheckBatchSize   = 256
	restoreCheckConcurrency = 8
)

// runRestoreCheck repairs the objects of a restored catalog whose references have been deleted since its backup, until the
// backend stops. While another reference keeps its blob, such an object looks intact.
func (b *backend) runRestoreCheck() {
	for delay := time.Duration(0); wait.Sleep(b.ctx, delay); delay = restoreCheckInterval {
		buckets, err := b.Catalog.ListRestoredBuckets(b.ctx)
		if err == nil {
			b.isRestoreChecked.Store(len(buckets) == 0)
		}
		for _, bucket := range buckets {
			err = errors.Join(err, b.checkRestoredBucket(&bucket))
		}
		if err != nil && b.ctx.Err() == nil {
			b.Logger.Warn("checking restored objects failed, and will be retried", "error", err)
		} else if err == nil && len(buckets) > 0 {
			b.Logger.Info("checked all restored objects")
		}
	}
}

func (b *backend) checkRestoredBucket(bucket *catalog.Bucket) error {
	for {
		objects, err := b.Catalog.ListUncheckedObjects(b.ctx, bucket, restoreCheckBatchSize)
		if err != nil {
			return err
		} else if len(objects) == 0 {
			b.Logger.Info("checked a restored bucket", "bucket", bucket.Name)
			return b.Catalog.RecordCheckedObjects(b.ctx, bucket, nil)
		}
		w, err := b.getBackgroundWriter(b.ctx, bucket.Owner)
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(b.ctx)
		group.SetLimit(restoreCheckConcurrency)
		for i := 0; i < len(objects) && ctx.Err() == nil; i++ {
			group.Go(func() error { return (<-b.startRepair(w, bucket, objects[i])).Err })
		}
		if err := errors.Join(group.Wait(), b.ctx.Err()); err != nil {
			return err
		}
		if err := b.Catalog.RecordCheckedObjects(b.ctx, bucket, objects); err != nil {
			return err
		}
	}
}

// getRepairedObject is getReadableObject that first repairs an object which runRestoreCheck has not reached. A request
// fails if the object is known to lack its reference, and the repair fails.
func (b *backend) getRepairedObject(ctx context.Context, bucketName, key string, versionID *string) (*catalog.Object, error) {
	object, err := b.getReadableObject(ctx, bucketName, key, versionID)
	if err != nil || b.isRestoreChecked.Load() {
		return object, err
	}
	bucket, err := b.getBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	if isUnchecked, err := b.Catalog.IsObjectUnchecked(b.ctx, bucket, key); !isUnchecked {
		return object, err
	}
	var w writer
	var isLive bool
	isRead := getRequest(ctx).isRead()
	release, err := b.readSilence.runRequest(b.ctx, func(ctx context.Context) (err error) {
		if isRead { // This timeout expires before a failover, for which a write must wait.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, readStallTimeout)
			defer cancel()
		}
		if w, err = b.getBackgroundWriter(ctx, bucket.Owner); err == nil {
			isLive, _, err = getReferenceState(ctx, b.accounts.getReadClient(w.account.SessionToken), object, object.Reference)
		}
		return err
	})
	release()
	// The state of a reference needs a working key and a cluster that accepts writes. A read must need neither.
	if err != nil && isRead && !errors.Is(err, errGatewaysSilent) || errors.Is(err, errNoWorkingKey) {
		return object, nil
	} else if isLive || err != nil {
		return object, b.translateGatewayError(err)
	}
	var repair singleflight.Result
	select {
	case repair = <-b.startRepair(w, bucket, *object):
	case <-time.After(readStallTimeout):
		return nil, errClusterUnavailable
	}
	latest, err := b.getReadableObject(ctx, bucketName, key, versionID)
	if err == nil && repair.Err != nil && latest.Reference == object.Reference {
		return nil, b.translateGatewayError(repair.Err)
	}
	return latest, err
}

// startRepair joins the running repairRestoredObject of object, if there is one.
func (b *backend) startRepair(w writer, bucket *catalog.Bucket, object catalog.Object) <-chan singleflight.Result {
	return b.repairs.DoChan(object.Reference, func() (any, error) { return nil, b.repairRestoredObject(w, bucket, &object) })
}

var errNoWorkingKey = errors.New("no gateway has accepted an access key")

// getBackgroundWriter returns a writer without a caller, which acts with a working key of owner.
func (b *backend) getBackgroundWriter(ctx context.Context, owner string) (writer, error) {
	keys, err := b.Catalog.ListKeys(ctx)
	if err != nil {
		return writer{}, err
	}
	err = fmt.Errorf("%w of owner %q", errNoWorkingKey, owner)
	for _, key := range keys {
		if key.Owner != owner {
			continue
		}
		if checked := b.accounts.getCheckedKey(ctx, key.AccessKey, 0); checked.err == nil {
			return writer{account: checked.account, confirmCaller: func() error { return nil }, isRepair: true}, nil
		} else if !errors.Is(checked.err, auth.ErrNoSuchUser) {
			err = checked.err
		}
	}
	return writer{}, err
}

// repairRestoredObject gives object a new reference if it has no live one and its owner can read its blob. It makes the
// object private unless that blob is still public.
func (b *backend) repairRestoredObject(w writer, bucket *catalog.Bucket, object *catalog.Object) error {
	cluster := b.accounts.getSearchClient(w.account.SessionToken)
	if isLive, _, err := getReferenceState(b.ctx, cluster, object, object.Reference); err != nil {
		return err
	} else if isLive {
		return b.checkLiveObject(w, bucket, object)
	}
	if err := b.statBlob(cluster, object); hasGatewayCode(err, "not_found") {
		return nil
	}
	skipCount, _, err := b.findLostReferences(b.ctx, cluster, object, false)
	if err != nil {
		return err
	}
	if isKept, err := b.keepPermanentSuccessor(w, bucket, object, skipCount); isKept || err != nil {
		return err
	}
	err = b.statBlob(b.accounts.getClient(""), object)
	if err != nil && !hasGatewayCode(err, "not_found") && !errors.Is(err, client.ErrBlocked) {
		return err
	}
	isPublic := object.IsPublic && err == nil
	if err = b.replaceReference(w, bucket, object, isPublic, skipCount); errors.Is(err, errBlobDeleted) {
		return nil
	}
	b.Logger.Info("restored reference", "path", "/"+bucket.Name+"/"+object.Key, "is_public", isPublic, "error", err)
	return err
}

// statBlob returns nil if cluster can read the blob of object. A GET repeats a 404, since the response to a HEAD has no
// error code that distinguishes a gateway from a proxy.
func (b *backend) statBlob(cluster *client.Client, object *catalog.Object) error {
	if _, err := cluster.Stat(b.ctx, object.BlobID); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	reader, err := cluster.OpenRange(b.ctx, object.BlobID, 0, 1, client.WithChecksums())
	if err != nil {
		return err
	}
	return reader.Close()
}

// checkLiveObject calls keepPermanentSuccessor for an object whose own reference is live. A change that has committed has
// used the next number or made its deletion due, so an unchanged object takes one request.
func (b *backend) checkLiveObject(w writer, bucket *catalog.Bucket, object *catalog.Object) error {
	firstWindow := 1
	if object.HasUncommittedReference() {
		firstWindow = referenceSearchWindow
	}
	skipCount, err := findLastReferenceOffset(b.ctx, b.accounts.getSearchClient(w.account.SessionToken), object, firstWindow)
	if err == nil {
		_, err = b.keepPermanentSuccessor(w, bucket, object, skipCount)
	}
	return err
}

// keepPermanentSuccessor reports whether any later reference of object keeps its blob without a time limit. The last one
// may belong to an acknowledged change of the ACL, so its visibility must remain. If it is private and an earlier one is
// still public, the restore has lost the queued deletion of a withdrawal, which is then repeated.
func (b *backend) keepPermanentSuccessor(w writer, bucket *catalog.Bucket, object *catalog.Object, skipCount int) (bool, error) {
	cluster, names := b.accounts.getSearchClient(w.account.SessionToken), object.ListLaterReferences(skipCount)
	for index, name := range names {
		if isPermanent, err := b.isPermanentReference(cluster, object, name); err != nil {
			return false, err
		} else if !isPermanent {
			continue
		}
		publicName, err := b.findPublicReference(cluster, object, append(names[index:], object.Reference))
		if publicName != "" && publicName != name {
			err = b.replaceReference(w, bucket, object, false, skipCount)
			b.Logger.Info("repeated withdrawal", "path", "/"+bucket.Name+"/"+object.Key, "error", err)
		}
		return true, err
	}
	return false, nil
}

// findPublicReference returns the first of names that is a live public reference of an unblocked blob, or "".
func (b *backend) findPublicReference(cluster *client.Client, object *catalog.Object, names []string) (string, error) {
	for _, name := range names {
		certificate, err := cluster.GetCertificate(b.ctx, object.BlobID, client.WithReference(name))
		if _, _, err := parseReferenceState(err); err != nil {
			return "", err
		} else if certificate != nil && certificate.Visibility == client.Public {
			return name, nil
		}
	}
	return "", nil
}

// isPermanentReference reports whether the reference called name is live, and has neither an expiry nor a queued deletion.
// The order of the queries matters: a write queues the deletion before it removes the expiry, and the collector deletes
// the reference before it removes the row.
func (b *backend) isPermanentReference(cluster *client.Client, object *catalog.Object, name string) (bool, error) {
	certificate, err := cluster.GetCertificate(b.ctx, object.BlobID, client.WithReference(name))
	// A blocked blob has no certificate.
	if isLive, _, err := parseReferenceState(err); !isLive || certificate != nil && certificate.ExpiresAt != nil {
		return false, err
	}
	if isQueued, err := b.Catalog.IsDeletionQueued(b.ctx, name); isQueued || err != nil {
		return false, err
	}
	isLive, _, err := getReferenceState(b.ctx, cluster, object, name)
	return isLive, err
}
