package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
)

// serviceTokens is an Authorizer for which every secret is a service token.
type serviceTokens struct{}

func (serviceTokens) FindToken(secret string) (membership.Token, error) {
	return membership.Token{Name: secret, Owner: secret, IsS3Service: true}, nil
}

func TestListingOfReferencesContinuesAcrossPages(t *testing.T) {
	const partitionCount, recordCount = 4, listingPageReferenceCount / 2
	current := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: partitionCount, StripeSize: 1 << 10}, 4).Committee
	failedPartition := -1
	g := New(Config{
		Authorizer: serviceTokens{}, GetCommittee: func() *committee.Committee { return current },
		ListReferences: func(_ context.Context, _ *committee.Committee, partition int, visit func(blob.Record, bool)) error {
			if partition == failedPartition {
				return errors.New("too few shards")
			}
			visit(blob.Record{Reference: blob.Reference{Owner: "alice", Name: "s3/expired"}}, false)
			visit(blob.Record{Reference: blob.Reference{Owner: "alice", Name: "other"}, ExpiresAt: blob.NoExpiry}, false)
			for index := range recordCount {
				visit(blob.Record{Reference: blob.Reference{Owner: "alice", Name: fmt.Sprint("s3/", partition, "/", index)}, ExpiresAt: blob.NoExpiry}, false)
			}
			return nil
		},
	})
	defer g.Close()
	server := httptest.NewServer(g)
	defer server.Close()
	lister, err := client.New(client.Config{URL: server.URL, Token: "service", RetryBudget: -1})
	require.NoError(t, err)
	isListed, pageCount := map[string]bool{}, 0
	visit := func(page []client.ListedReference) error {
		for _, listed := range page {
			isListed[listed.Reference] = true
		}
		pageCount++
		return nil
	}
	require.NoError(t, lister.ListReferences(t.Context(), visit))
	require.Equal(t, partitionCount*recordCount, len(isListed))
	require.GreaterOrEqual(t, pageCount, 2)
	failedPartition = partitionCount - 1
	require.ErrorIs(t, lister.ListReferences(t.Context(), visit), client.ErrUnavailable)
}

func TestListingOfABlobNamesAnUnfinishedUpgrade(t *testing.T) {
	for format, status := range map[int]int{committee.ReferenceFormat: http.StatusConflict, committee.AccessFormat: http.StatusServiceUnavailable} {
		current := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}, 4, func(draft *committee.Draft) {
			draft.Format, draft.ConfirmedFormat = format, format
		}).Committee
		g := New(Config{
			Authorizer: staticToken(testToken), GetCommittee: func() *committee.Committee { return current },
			ListBlobReferences: func(context.Context, *committee.Committee, blob.ID, func(blob.Record, bool)) error {
				return errors.New("role gateway may not call method 7")
			},
		})
		t.Cleanup(g.Close)
		h := &harness{t: t, gateway: g}
		require.Equal(t, status, h.sendAuthorized(http.MethodGet, "/v1/references/"+blob.ID{}.String(), nil).Code)
	}
}
