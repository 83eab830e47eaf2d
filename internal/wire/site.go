package wire

import "github.com/vanterra/gimbal/internal/blob"

// MethodListSiteBlobs is an admin's call to a gateway, with a SiteRequest. The payload of the one reply part is the
// concatenation of the blob IDs that the manifest lists. An admin may list IDs, but may read no content, so it gets no path.
const MethodListSiteBlobs uint8 = 145

// SiteRequest names a manifest, and an owner that may read it. Audience is empty if the manifest is public.
type SiteRequest struct {
	ID       blob.ID `cbor:"1,keyasint"`
	Audience string  `cbor:"2,keyasint,omitempty"`
}
