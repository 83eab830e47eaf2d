package gateway

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

// Bug 8562.
func TestListingNeedsAQuorumUnlessItsCallerWaivesThat(t *testing.T) {
	current := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 2, StripeSize: 1 << 10}, 4).Committee
	g := New(Config{
		Authorizer: serviceTokens{}, GetCommittee: func() *committee.Committee { return current },
		ListReferences: func(context.Context, *committee.Committee, int, func(blob.Record, bool)) error {
			return errors.New("too few shards")
		},
		ListReferencesWithoutQuorum: func(_ context.Context, _ *committee.Committee, _ int, visit func(blob.Record, bool)) error {
			for range listingPageReferenceCount {
				visit(blob.Record{Reference: blob.Reference{Owner: "alice", Name: "s3/A"}, ExpiresAt: blob.NoExpiry}, false)
			}
			return nil
		},
	})
	defer g.Close()
	server := httptest.NewServer(g)
	defer server.Close()
	lister, err := client.New(client.Config{URL: server.URL, Token: "service", RetryBudget: -1})
	require.NoError(t, err)
	pageCount := 0
	visit := func([]client.ListedReference) error { pageCount++; return nil }
	require.ErrorIs(t, lister.ListReferences(t.Context(), visit), client.ErrUnavailable)
	require.NoError(t, lister.ListReferencesWithoutQuorum(t.Context(), visit))
	require.Equal(t, 2, pageCount)
}
