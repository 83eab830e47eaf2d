package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// getDeletionRecord returns the content and the reference of the private blob that records the deletion of accessKey.
// It is in the cluster, so that no restore of the catalog removes it.
func getDeletionRecord(accessKey string) ([]byte, client.Option) {
	name := "s3-deleted-key/" + accessKey
	return []byte(name), client.WithReference(name)
}

// recordDeletedKeys stores the record of each deleted key. A key whose token is revoked needs none.
func (a *accounts) recordDeletedKeys() error {
	keys, err := a.catalog.ListDeletedKeys(a.ctx)
	for _, key := range keys {
		keyErr := a.recordDeletedKey(key)
		if keyErr == nil || hasGatewayCode(keyErr, "unauthorized", "forbidden") {
			keyErr = a.catalog.ForgetDeletedKey(a.ctx, key.AccessKey)
		}
		err = errors.Join(err, keyErr)
	}
	return err
}

func (a *accounts) recordDeletedKey(key catalog.DeletedKey) error {
	cluster := a.gateways.getTokenClient(key.Token, true)
	token, err := cluster.DescribeToken(a.ctx)
	if err != nil {
		return err
	}
	if err := storeDeletionRecord(a.ctx, cluster, key.AccessKey); err != nil {
		return err
	}
	return a.catalog.AddRecordedKey(a.ctx, catalog.RecordedKey{AccessKey: key.AccessKey, Owner: token.Owner})
}

func storeDeletionRecord(ctx context.Context, cluster *client.Client, accessKey string) error {
	content, reference := getDeletionRecord(accessKey)
	_, err := cluster.PutBytes(ctx, content, reference, client.WithVisibility(client.Private))
	return err
}

// repairDeletionRecords stores the record of each recorded key once more, since the cluster may have lost it with its disks.
// It retries until all are stored, or ctx ends.
func (b *backend) repairDeletionRecords(ctx context.Context, logger *slog.Logger) {
	const retryDelay = 5 * time.Second
	service, isStored := b.gateways.getTokenClient(b.Gateway.Token, false), map[string]bool{}
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = retryDelay {
		keys, err := b.Catalog.ListRecordedKeys(ctx)
		for _, key := range keys {
			if !isStored[key.AccessKey] {
				keyErr := storeDeletionRecord(ctx, service.ForOwner(key.Owner), key.AccessKey)
				isStored[key.AccessKey], err = keyErr == nil, cmp.Or(err, keyErr)
			}
		}
		if err == nil {
			if len(keys) > 0 {
				logger.Info("stored the records of deleted access keys", "key_count", len(keys))
			}
			return
		} else if ctx.Err() == nil {
			logger.Warn("storing the records of deleted access keys failed, and will be retried", "error", err)
		}
	}
}

// verifyRestoredKey deletes key and returns catalog.ErrNoSuchAccessKey if a restore has revived it.
func (a *accounts) verifyRestoredKey(key *catalog.Key) error {
	if isRestored, err := a.catalog.IsKeyRestored(a.ctx, key.AccessKey); !isRestored {
		return err
	}
	content, reference := getDeletionRecord(key.AccessKey)
	id, err := client.ComputeID(bytes.NewReader(content))
	if err == nil {
		_, err = a.gateways.getTokenClient(key.Token, true).GetCertificate(a.ctx, id, reference)
	}
	if hasGatewayCode(err, "not_found") {
		return a.catalog.ConfirmKey(a.ctx, key.AccessKey)
	} else if err != nil {
		return err
	}
	return errors.Join(catalog.ErrNoSuchAccessKey, a.catalog.DeleteKey(a.ctx, key.AccessKey))
}
