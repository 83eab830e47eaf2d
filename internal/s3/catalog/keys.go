package catalog

import (
	"context"
	"errors"
	"time"
)

// ErrNoSuchAccessKey means that the catalog has no key with the given name.
var ErrNoSuchAccessKey = errors.New("no such access key")

// Key is an S3 credential. It acts for Owner while the cluster accepts Token.
type Key struct {
	AccessKey string    `json:"access_key"`
	SecretKey string    `json:"secret_key"`
	Owner     string    `json:"owner"`
	Token     string    `json:"-"`
	CreatedAt time.Time `json:"-"`
}

const selectKeys = "SELECT access_key, secret_key, owner, token, created_at FROM access_keys"

func (k *Key) getColumns() []any {
	return []any{&k.AccessKey, &k.SecretKey, &k.Owner, &k.Token, &k.CreatedAt}
}

// CreateKey adds key.
func (c *Catalog) CreateKey(ctx context.Context, key Key) error {
	return c.runStatement(ctx, "INSERT INTO access_keys VALUES ($1, $2, $3, $4, $5)", key.getColumns()...)
}

// GetKey returns a key or ErrNoSuchAccessKey.
func (c *Catalog) GetKey(ctx context.Context, accessKey string) (*Key, error) {
	return queryRow[Key](ctx, c, ErrNoSuchAccessKey, selectKeys+" WHERE access_key = $1", accessKey)
}

// ListKeys returns all keys, the newest first.
func (c *Catalog) ListKeys(ctx context.Context) ([]Key, error) {
	return queryRows[Key](ctx, c, selectKeys+" ORDER BY created_at DESC, access_key")
}

// DeleteKey removes a key and adds it to those of ListDeletedKeys, or returns ErrNoSuchAccessKey.
func (c *Catalog) DeleteKey(ctx context.Context, accessKey string) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		if err := t.runStatement(`INSERT INTO deleted_keys SELECT access_key, token FROM access_keys WHERE access_key = $1
			ON CONFLICT DO NOTHING`, accessKey); err != nil {
			return err
		}
		return t.requireChange(ErrNoSuchAccessKey, "DELETE FROM access_keys WHERE access_key = $1", accessKey)
	})
}

// DeletedKey is a key whose deletion the cluster has not recorded yet.
type DeletedKey struct{ AccessKey, Token string }

func (k *DeletedKey) getColumns() []any { return []any{&k.AccessKey, &k.Token} }

// ListDeletedKeys returns the deleted keys for which ForgetDeletedKey has not been called.
func (c *Catalog) ListDeletedKeys(ctx context.Context) ([]DeletedKey, error) {
	return queryRows[DeletedKey](ctx, c, "SELECT access_key, token FROM deleted_keys")
}

// ForgetDeletedKey records that no restore can revive a deleted key.
func (c *Catalog) ForgetDeletedKey(ctx context.Context, accessKey string) error {
	defer c.writeCount.Add(1)
	return c.runStatement(ctx, "DELETE FROM deleted_keys WHERE access_key = $1", accessKey)
}

// RecordedKey is a key whose deletion the cluster has recorded.
type RecordedKey struct{ AccessKey, Owner string }

func (k *RecordedKey) getColumns() []any { return []any{&k.AccessKey, &k.Owner} }

// AddRecordedKey adds key to those of ListRecordedKeys.
func (c *Catalog) AddRecordedKey(ctx context.Context, key RecordedKey) error {
	return c.runStatement(ctx, "INSERT INTO recorded_keys VALUES ($1, $2) ON CONFLICT DO NOTHING", key.AccessKey, key.Owner)
}

// ListRecordedKeys returns the keys of AddRecordedKey.
func (c *Catalog) ListRecordedKeys(ctx context.Context) ([]RecordedKey, error) {
	return queryRows[RecordedKey](ctx, c, "SELECT access_key, owner FROM recorded_keys")
}

// IsKeyRestored reports whether a key comes from a backup, and ConfirmKey has not been called for it.
func (c *Catalog) IsKeyRestored(ctx context.Context, accessKey string) (bool, error) {
	row, err := queryRow[number](ctx, c, nil, "SELECT 1 FROM restored_keys WHERE access_key = $1", accessKey)
	return row != nil, err
}

// ConfirmKey records that a restored key was not deleted after its backup.
func (c *Catalog) ConfirmKey(ctx context.Context, accessKey string) error {
	return c.runStatement(ctx, "DELETE FROM restored_keys WHERE access_key = $1", accessKey)
}
