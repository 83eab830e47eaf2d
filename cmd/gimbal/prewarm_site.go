package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/site"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// Up to maxSiteAttemptCount gateways are asked for the blobs of a site, each for at most siteListingTimeout.
const (
	maxSiteAttemptCount = 3
	siteListingTimeout  = 30 * time.Second
)

// addSiteFiles adds the files of each manifest in blobs, which describeBlobs has described. A gateway reads the manifests, since
// an operator has no token of their owners.
func addSiteFiles(ctx context.Context, self *identity.Identity, client *control.Client, current *committee.Committee, blobs map[blob.ID]membership.Prewarm) error {
	addresses, err := client.GetFillAddresses(ctx)
	if err != nil {
		return err
	}
	endpoint := newNodeEndpoint(self, current)
	defer endpoint.Close()
	for siteID, described := range maps.Clone(blobs) {
		fileIDs, err := listSiteBlobs(ctx, endpoint, addresses, wire.SiteRequest{ID: siteID, Audience: described.Audience})
		if err != nil {
			return fmt.Errorf("site %s: %w", siteID, err)
		}
		for _, id := range fileIDs {
			blobs[id] = membership.Prewarm{}
		}
	}
	return nil
}

// addReleasedSiteFiles is addSiteFiles for a release, which must also work for a blocked site. No gateway reads a blocked
// manifest, so the files of that site are the prewarmed blobs that have a reference with its name.
func addReleasedSiteFiles(
	ctx context.Context, self *identity.Identity, client *control.Client, current *committee.Committee, blobs map[blob.ID]membership.Prewarm,
) error {
	blocklist, err := client.GetBlocklist(ctx)
	if err != nil {
		return err
	}
	unblocked, blockedNames := maps.Clone(blobs), map[string]bool{}
	for id := range blobs {
		if blocklist.Has(id) {
			blockedNames[site.GetReferenceName(id)] = true
			delete(unblocked, id)
		}
	}
	if len(unblocked) > 0 {
		if err := addSiteFiles(ctx, self, client, current, unblocked); err != nil {
			return err
		}
		maps.Copy(blobs, unblocked)
	}
	if len(blockedNames) == 0 {
		return nil
	}
	prewarms, err := client.GetPrewarms(ctx)
	if err != nil {
		return err
	}
	endpoint := newNodeEndpoint(self, current)
	defer endpoint.Close()
	lister := inventory.NewReferenceLister(endpoint)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(prewarmLookupCount)
	for id := range prewarms {
		group.Go(func() error {
			err := lister.ListBlob(ctx, current, id, func(record blob.Record, _ bool) {
				mutex.Lock()
				defer mutex.Unlock()
				if blockedNames[record.Reference.Name] {
					blobs[id] = membership.Prewarm{}
				}
			})
			if err != nil {
				return fmt.Errorf("look up blob %s: %w", id, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// listSiteBlobs asks the gateways in addresses in random order, until one answers.
func listSiteBlobs(ctx context.Context, endpoint *rpc.Endpoint, addresses map[string]string, request wire.SiteRequest) ([]blob.ID, error) {
	lastError := errors.New("no gateway is up with a --fill-listen address that other hosts can reach")
	for _, gatewayID := range slices.Collect(maps.Keys(addresses))[:min(len(addresses), maxSiteAttemptCount)] {
		target := rpc.Target{Role: identity.RoleGateway, ID: gatewayID, Address: addresses[gatewayID]}
		ids, err := requestSiteBlobs(ctx, endpoint, target, request)
		if err == nil {
			return ids, nil
		}
		lastError = fmt.Errorf("gateway %s at %s: %w", target.ID, target.Address, err)
	}
	return nil, lastError
}

func requestSiteBlobs(ctx context.Context, endpoint *rpc.Endpoint, target rpc.Target, request wire.SiteRequest) (ids []blob.ID, _ error) {
	ctx, cancel := context.WithTimeout(ctx, siteListingTimeout)
	defer cancel()
	part, err := endpoint.Call(ctx, target, rpc.Request{Method: wire.MethodListSiteBlobs, Class: rpc.ClassStream, Header: codec.Marshal(request)})
	if err != nil {
		return nil, err
	}
	defer part.Release()
	const idSize = len(blob.ID{})
	if len(part.Payload)%idSize != 0 {
		return nil, fmt.Errorf("the reply has %d bytes, expected a multiple of %d", len(part.Payload), idSize)
	}
	for id := range slices.Chunk(part.Payload, idSize) {
		ids = append(ids, blob.ID(id))
	}
	return ids, nil
}
