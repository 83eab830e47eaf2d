package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/site"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// siteListingTimeout limits the wait for a manifest. It is no read of a client, so promise 3 does not apply.
const siteListingTimeout = time.Minute

// serveSiteBlobs answers wire.MethodListSiteBlobs.
func (g *Gateway) serveSiteBlobs(ctx context.Context, call *rpc.Call, params blob.Params) error {
	if call.Peer.Role != identity.RoleAdmin {
		return fmt.Errorf("%s may not call method %d", call.Peer, call.Method)
	}
	var header wire.SiteRequest
	if err := codec.Unmarshal(call.Header, &header); err != nil {
		return err
	}
	if err := g.checkBlocklist(header.ID); err != nil {
		return err
	}
	request := fetch.ReadRequest{
		ID: header.ID, Params: params, Audience: blob.Audience{Owner: header.Audience}, ArrivalTime: time.Now(),
		GetRanges: func(int64) []fetch.Range { return nil },
	}
	reader := g.fetcher.NewReader(ctx, request)
	defer reader.Close()
	result, err := reader.Open()
	if err != nil {
		return err
	}
	manifest, err := g.getManifest(ctx, request, result.Record.Size, time.Now().Add(siteListingTimeout))
	if errors.Is(err, site.ErrInvalidManifest) {
		return site.ErrInvalidManifest // The full message can quote the content.
	} else if err != nil {
		return err
	}
	ids := make([]byte, 0, len(manifest.Files)*len(blob.ID{}))
	for _, file := range manifest.Files {
		ids = append(ids, file.BlobID[:]...)
	}
	return call.Send(nil, ids)
}
