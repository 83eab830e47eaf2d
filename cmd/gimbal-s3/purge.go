package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

type purgeCommand struct {
	Bucket string `arg:"" help:"Name of the bucket, which may have been deleted. Its current objects stay."`
}

func (c *purgeCommand) Run(ctx context.Context, g *globals) error {
	if c.Bucket == "" { // That would select the orphans.
		return errors.New("the bucket's name is empty")
	}
	source, err := g.openCatalog(ctx, false)
	if err != nil {
		return err
	}
	defer source.Close()
	referenceCount, err := source.PurgeGarbage(ctx, c.Bucket)
	if err != nil {
		return err
	}
	if referenceCount == 0 {
		if _, err := source.GetBucket(ctx, c.Bucket); catalog.IsUnavailable(err) {
			return err
		} else if err != nil { // A misspelled name must not look like an erasure.
			return fmt.Errorf("the catalog has neither a bucket %q nor deleted objects of one", c.Bucket)
		}
	}
	printDueCount(referenceCount)
	return nil
}

func printDueCount(referenceCount int64) {
	fmt.Printf("References due for deletion: %d. They are deleted once gimbal_s3_unused_references is 0.\n", referenceCount)
}
