package catalog

import "context"

// IsBackup reports whether the catalog is a backup whose restore has not finished. It must not serve.
func (c *Catalog) IsBackup(ctx context.Context) (bool, error) {
	found, err := queryRow[number](ctx, c, nil, "SELECT id FROM catalog_state WHERE is_backup")
	return found != nil, err
}

// FinishRestore lets a backup serve.
func (c *Catalog) FinishRestore(ctx context.Context) error {
	return c.runStatement(ctx, "UPDATE catalog_state SET is_backup = FALSE")
}
