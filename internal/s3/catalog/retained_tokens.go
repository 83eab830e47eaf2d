package catalog

import (
	"context"
	"time"
)

// RetainedToken is the token of a deleted key. Only the collector uses it.
type RetainedToken struct {
	Token, Owner string
	DeletedAt    time.Time
	// HasUnusedReferences is set if a reference of Owner is reserved or awaits deletion.
	HasUnusedReferences bool
}

func (r *RetainedToken) getColumns() []any {
	return []any{&r.Token, &r.Owner, &r.DeletedAt, &r.HasUnusedReferences}
}

func (t *transaction) retainToken(accessKey string) error {
	return t.runStatement(`INSERT INTO retained_tokens SELECT token, owner, $2 FROM access_keys WHERE access_key = $1
		ON CONFLICT (token) DO UPDATE SET deleted_at = excluded.deleted_at`, accessKey, time.Now())
}

// ListRetainedTokens returns the tokens whose latest key was deleted at least minAge ago.
func (c *Catalog) ListRetainedTokens(ctx context.Context, minAge time.Duration) ([]RetainedToken, error) {
	return queryRows[RetainedToken](ctx, c, `SELECT token, owner, deleted_at, coalesce((
		SELECT min(due_at) FROM unused_references WHERE unused_references.owner = retained_tokens.owner) < $2, FALSE)
		FROM retained_tokens WHERE deleted_at <= $1`, time.Now().Add(-minAge), neverDue)
}

// ForgetRetainedToken removes token, unless another of its keys has been deleted since it was listed.
func (c *Catalog) ForgetRetainedToken(ctx context.Context, token RetainedToken) error {
	return c.runStatement(ctx, "DELETE FROM retained_tokens WHERE token = $1 AND deleted_at = $2", token.Token, token.DeletedAt)
}
