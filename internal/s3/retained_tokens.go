package s3

import (
	"errors"
	"slices"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// canDeleteReferences reports whether a gateway accepts key, which is a retained token if its AccessKey is empty.
func (a *accounts) canDeleteReferences(key catalog.Key) bool {
	if key.AccessKey != "" {
		return a.getCheckedKey(a.ctx, key.AccessKey, 0).err == nil
	}
	_, err := a.getReadClient(key.Token).DescribeToken(a.ctx)
	return err == nil
}

// forgetRetainedTokens removes the tokens of deleted keys whose owner has a working key or no unused reference. Until
// CommitTimeout after its last key check, a write in progress can still add such a reference.
func (b *backend) forgetRetainedTokens() error {
	tokens, err := b.Catalog.ListRetainedTokens(b.ctx, keyCheckInterval+b.CommitTimeout)
	if len(tokens) == 0 {
		return err
	}
	keys, err := b.Catalog.ListKeys(b.ctx)
	for _, token := range tokens {
		if !token.HasUnusedReferences || slices.ContainsFunc(keys, func(key catalog.Key) bool {
			return key.Owner == token.Owner && b.accounts.canDeleteReferences(key)
		}) {
			err = errors.Join(err, b.Catalog.ForgetRetainedToken(b.ctx, token))
		}
	}
	return err
}
