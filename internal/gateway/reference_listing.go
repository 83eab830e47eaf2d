package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// A page ends with the partition in which it reaches one of these limits.
const (
	listingPageReferenceCount = 20_000
	listingPageDuration       = 5 * time.Second
)

var errListingNotActivated = &apiError{errFormatNotActivated.status, errFormatNotActivated.Code,
	"too few nodes list references to a gateway, which those of format 2 refuse: finish the upgrade"}

// ReferenceLister calls visit, in ID order, for each reference of partition that some node holds undeleted. isDeleted
// means that another node has its deletion. It fails unless 2f + 1 shards of current answer.
type ReferenceLister func(ctx context.Context, current *committee.Committee, partition int, visit func(record blob.Record, isDeleted bool)) error

// BlobReferenceLister is a ReferenceLister for one blob. Its calls may overlap.
type BlobReferenceLister func(ctx context.Context, current *committee.Committee, id blob.ID, visit func(record blob.Record, isDeleted bool)) error

type listedReference struct {
	BlobID     blob.ID    `json:"blob_id"`
	Size       int64      `json:"size"`
	Owner      string     `json:"owner"`
	Reference  string     `json:"reference"`
	Visibility string     `json:"visibility"`
	ExpiresAt  *time.Time `json:"expires_at"`
	IsLive     bool       `json:"is_live"`
}

type referencePage struct {
	References []listedReference `json:"references"`
	NextCursor string            `json:"next_cursor,omitempty"`
}

func (p *referencePage) addReference(record blob.Record, hasEnded bool) {
	p.References = append(p.References, listedReference{
		BlobID: record.ID, Size: record.Size, Owner: record.Reference.Owner, Reference: record.Reference.Name,
		Visibility: record.GetRank().GetKind().String(), ExpiresAt: record.GetExpiryTime(), IsLive: !hasEnded,
	})
}

// handleListBlobReferences lists every owner's references to one blob, also to a blocked one. It omits a reference only
// if that has expired by the lower bound of the time, so that a takedown misses none.
func (g *Gateway) handleListBlobReferences(w *responseWriter, r *http.Request) error {
	id, err := parseBlobID(r)
	if err != nil {
		return err
	}
	current := g.config.GetCommittee()
	if current == nil {
		return errNoCommittee
	}
	page := referencePage{References: []listedReference{}}
	earliest, latest := g.config.GetTimeBounds()
	knowsTime := latest.Sub(earliest) <= wire.MaxClockSpread
	err = g.config.ListBlobReferences(r.Context(), current, id, func(record blob.Record, isDeleted bool) {
		if !record.IsExpired(earliest) {
			page.addReference(record, isDeleted || knowsTime && record.IsExpired(latest))
		}
	})
	if err != nil && current.GetFormat() < committee.AccessFormat {
		return errListingNotActivated
	} else if err != nil {
		return newUnavailableError(err.Error())
	}
	slices.SortFunc(page.References, func(a, b listedReference) int {
		return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Reference, b.Reference))
	})
	w.writeJSON(http.StatusOK, page)
	return nil
}

// handleListReferences lists the unexpired references of S3 in whole partitions. The cursor is the next partition.
func (g *Gateway) handleListReferences(w *responseWriter, r *http.Request) error {
	current := g.config.GetCommittee()
	if current == nil {
		return errNoCommittee
	}
	cursor := cmp.Or(r.URL.Query().Get("cursor"), "0")
	partition, err := strconv.Atoi(cursor)
	if err != nil || partition < 0 || partition >= current.Params.PartitionCount {
		return newMalformedError("cursor is %.40q, expected the next_cursor of a page", cursor)
	}
	listPartition := g.config.ListReferences
	switch quorum := r.URL.Query().Get("quorum"); quorum {
	case "false":
		listPartition = g.config.ListReferencesWithoutQuorum
	case "", "true":
	default:
		return newMalformedError("quorum is %.40q, expected true or false", quorum)
	}
	if g.isListing.Swap(true) {
		return errOverloaded
	}
	defer g.isListing.Store(false)
	page := referencePage{References: []listedReference{}}
	addReference := func(record blob.Record, isDeleted bool) {
		if record.Reference.IsS3() && !record.IsExpired(g.config.Now()) {
			page.addReference(record, isDeleted)
		}
	}
	for page.NextCursor == "" && partition < current.Params.PartitionCount {
		if err := listPartition(r.Context(), g.config.GetCommittee(), partition, addReference); err != nil {
			return newUnavailableError(err.Error())
		}
		isFull := len(page.References) >= listingPageReferenceCount || time.Since(w.startTime) >= listingPageDuration
		if partition++; isFull && partition < current.Params.PartitionCount {
			page.NextCursor = strconv.Itoa(partition)
		}
	}
	w.writeJSON(http.StatusOK, page)
	return nil
}
