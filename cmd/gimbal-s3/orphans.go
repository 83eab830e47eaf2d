package main

import (
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

type orphansCommand struct {
	List  listOrphansCommand  `cmd:"" help:"Print the blob ID and the owner of each object that a restore or prune has found without a key."`
	Purge purgeOrphansCommand `cmd:"" help:"Make serve delete the content of all those objects now. This cannot be undone."`
}

type listOrphansCommand struct{}

func (listOrphansCommand) Run(ctx context.Context, g *globals) error {
	source, err := g.openCatalog(ctx, false)
	if err != nil {
		return err
	}
	defer source.Close()
	// An orphan that is being moved has two references, and no line shows a name.
	isPrinted := map[catalog.Reference]bool{}
	return source.VisitOrphans(ctx, func(page []catalog.Reference) (err error) {
		for index := 0; index < len(page) && err == nil; index++ {
			orphan := page[index]
			if replaced, isRetained := orphan.GetReplacedReference(); isRetained {
				orphan = replaced
			}
			if !isPrinted[orphan] {
				isPrinted[orphan] = true
				_, err = fmt.Printf("%s  %q\n", orphan.BlobID, orphan.Owner)
			}
		}
		return err
	})
}

type purgeOrphansCommand struct{}

func (purgeOrphansCommand) Run(ctx context.Context, g *globals) error {
	source, err := g.openCatalog(ctx, false)
	if err != nil {
		return err
	}
	defer source.Close()
	referenceCount, err := source.PurgeOrphans(ctx)
	if err == nil {
		printDueCount(referenceCount)
	}
	return err
}
