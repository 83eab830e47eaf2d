package s3

import (
	"bytes"
	"errors"

	"github.com/vanterra/gimbal/client"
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
		content, reference := getDeletionRecord(key.AccessKey)
		_, keyErr := a.gateways.getTokenClient(key.Token, true).PutBytes(a.ctx, content, reference, client.WithVisibility(client.Private))
		if keyErr == nil || hasGatewayCode(keyErr, "unauthorized", "forbidden") {
			keyErr = a.catalog.ForgetDeletedKey(a.ctx, key.AccessKey)
		}
		err = errors.Join(err, keyErr)
	}
	return err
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
