package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/site"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// prewarmLookupCount blobs are looked up at a time.
	prewarmLookupCount = 16
	// releaseLookupTimeout limits the lookups of a release without --site, which must work while the nodes are down.
	releaseLookupTimeout = 20 * time.Second
)

var errIsSite = errors.New("is a site: pass --site to include its files")

type prewarmCommand struct {
	operatorFlags

	IDs      []blob.ID     `arg:"" name:"id" help:"Blob IDs, or with --site the IDs of sites."`
	Site     bool          `env:"-" help:"Include every file of each site."`
	Duration time.Duration `default:"1h" env:"-" help:"How long from now the caches keep the blobs; 0s releases them."`
	Timeout  time.Duration `default:"10m" env:"-" help:"How long to wait. The caches go on loading after it."`
}

func (c *prewarmCommand) Help() string {
	return "Returns once every edge, and each blob's own gateway, has the content in memory. It refuses blobs that do not fit " +
		"beside those already prewarmed. It needs a route to the nodes, and with --site to the --fill-listen address of a gateway."
}

func (c *prewarmCommand) Run(ctx context.Context, g *globals) error {
	if c.Timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected more than 0s", c.Timeout)
	}
	self, err := c.loadIdentity(g)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	client := control.NewClient(self, c.ControllerAddresses)
	request := control.PrewarmRequest{Blobs: map[blob.ID]membership.Prewarm{}, Duration: c.Duration}
	for _, id := range c.IDs {
		request.Blobs[id] = membership.Prewarm{}
	}
	if err := c.completeBlobs(ctx, self, client, request.Blobs); err != nil {
		return err
	}
	endTime := time.Now().Add(c.Duration)
	progress, err := client.Prewarm(ctx, request)
	if err != nil && len(progress.Loading) > 0 {
		return fmt.Errorf("these processes are still loading: %s: %w", strings.Join(progress.Loading, ", "), err)
	}
	if len(progress.Down) > 0 && c.Duration > 0 {
		fmt.Fprintln(os.Stderr, "gimbal: warning: these processes are down, and load the blobs when they return:", strings.Join(progress.Down, ", "))
	}
	if err != nil {
		return err
	}
	blobCount := english.Plural(len(request.Blobs), "blob", "")
	if c.Duration == 0 {
		_, err = fmt.Println("Released", blobCount)
		return err
	}
	var totalSize int64
	for _, prewarm := range request.Blobs {
		totalSize += prewarm.Size
	}
	_, err = fmt.Printf("Prewarmed %s of %s until %s\n", blobCount, humanize.IBytes(uint64(totalSize)), endTime.UTC().Format(time.RFC3339))
	return err
}

// completeBlobs adds the files of sites to blobs, and describes all of them unless they are released.
func (c *prewarmCommand) completeBlobs(ctx context.Context, self *identity.Identity, client *control.Client, blobs map[blob.ID]membership.Prewarm) error {
	current, err := client.GetCommittee(ctx)
	switch {
	case err != nil:
		return err
	case c.Duration <= 0 && c.Site:
		return c.completeRelease(ctx, self, client, current, blobs)
	case c.Duration <= 0:
		ctx, cancel := context.WithTimeout(ctx, min(releaseLookupTimeout, c.Timeout/2))
		defer cancel()
		if err = c.completeRelease(ctx, self, client, current, blobs); err != nil && !errors.Is(err, errIsSite) {
			fmt.Fprintln(os.Stderr, "gimbal: warning: if an ID is that of a site, its files stay prewarmed:", err)
			return nil
		}
		return err
	case c.Site:
		if err := describeLiveBlobs(ctx, self, current, blobs, true); err != nil {
			return err
		} else if err := addSiteFiles(ctx, self, client, current, blobs); err != nil {
			return err
		}
	}
	if len(blobs) > control.MaxPrewarmCount {
		return fmt.Errorf("%d blobs would be prewarmed, expected at most %d", len(blobs), control.MaxPrewarmCount)
	}
	return describeLiveBlobs(ctx, self, current, blobs, c.Site)
}

// completeRelease adds the files of sites to blobs. A deleted site has no manifest that names them, so an absent blob adds all
// prewarmed blobs that are absent.
func (c *prewarmCommand) completeRelease(
	ctx context.Context, self *identity.Identity, client *control.Client, current *committee.Committee, blobs map[blob.ID]membership.Prewarm,
) error {
	liveBlobs := maps.Clone(blobs)
	absentIDs, err := describeBlobs(ctx, self, current, liveBlobs, c.Site)
	if err != nil {
		return err
	}
	if c.Site && len(liveBlobs) > 0 {
		if err := addReleasedSiteFiles(ctx, self, client, current, liveBlobs); err != nil {
			return err
		}
		maps.Copy(blobs, liveBlobs)
	}
	if len(absentIDs) == 0 {
		return nil
	}
	prewarms, err := client.GetPrewarms(ctx)
	if err != nil {
		return err
	}
	for _, id := range absentIDs {
		if _, isPrewarmed := prewarms[id]; c.Site && !isPrewarmed {
			return newAbsentBlobError(id)
		}
	}
	absentIDs, err = describeBlobs(ctx, self, current, prewarms, true)
	for _, id := range absentIDs {
		blobs[id] = membership.Prewarm{}
	}
	return err
}

func newAbsentBlobError(id blob.ID) error {
	return fmt.Errorf("blob %s is absent, deleted or expired", id)
}

// describeLiveBlobs is describeBlobs, but fails for an absent blob.
func describeLiveBlobs(ctx context.Context, self *identity.Identity, current *committee.Committee, blobs map[blob.ID]membership.Prewarm, allowsSites bool) error {
	absentIDs, err := describeBlobs(ctx, self, current, blobs, allowsSites)
	if err == nil && len(absentIDs) > 0 {
		return newAbsentBlobError(absentIDs[0])
	}
	return err
}

// describeBlobs sets the size and the audience of each blob, from the reference that lives longest. It moves the blobs without a
// live reference to absentIDs.
func describeBlobs(
	ctx context.Context, self *identity.Identity, current *committee.Committee, blobs map[blob.ID]membership.Prewarm, allowsSites bool,
) (absentIDs []blob.ID, _ error) {
	endpoint := newNodeEndpoint(self, current)
	defer endpoint.Close()
	lister, getTime := inventory.NewReferenceLister(endpoint), inventory.SampleNodeClock(ctx, endpoint, current)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(prewarmLookupCount)
	for _, id := range slices.Collect(maps.Keys(blobs)) {
		group.Go(func() error {
			var selected *blob.Record
			var isPublic, hasOtherName bool
			err := lister.ListBlob(ctx, current, id, func(record blob.Record, isDeleted bool) {
				if isDeleted || !record.IsLive(getTime()) {
					return
				}
				hasOtherName = hasOtherName || record.Reference.Name != site.GetReferenceName(id)
				if isPublic = isPublic || !record.IsPrivate(); selected == nil || record.ExpiresAt > selected.ExpiresAt {
					selected = &record
				}
			})
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil:
				return fmt.Errorf("look up blob %s: %w", id, err)
			case selected == nil:
				delete(blobs, id)
				absentIDs = append(absentIDs, id)
				return nil
			case !hasOtherName && !allowsSites: // One such name proves nothing, since any owner may give it to its reference.
				return fmt.Errorf("%s %w", id, errIsSite)
			}
			prewarm := membership.Prewarm{Size: selected.Size}
			if !isPublic {
				prewarm.Audience = selected.Reference.Owner
			}
			blobs[id] = prewarm
			return nil
		})
	}
	err := group.Wait()
	return absentIDs, err
}
