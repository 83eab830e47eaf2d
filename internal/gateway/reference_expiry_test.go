package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

func TestListingOfABlobCallsNoExpiredReferenceLive(t *testing.T) {
	current := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}, 4).Committee
	expiry := time.UnixMilli(1_800_000_000_000)
	for name, c := range map[string]struct {
		// The bounds of the time are relative to expiry.
		earliest, latest time.Duration
		expectedLiveness []bool
	}{
		"before the expiry":      {-time.Second, -time.Millisecond, []bool{true}},
		"between close bounds":   {-300 * time.Millisecond, time.Millisecond, []bool{false}},
		"between distant bounds": {-time.Hour, time.Hour, []bool{true}},
		"after the expiry":       {time.Millisecond, time.Second, nil},
	} {
		t.Run(name, func(t *testing.T) {
			g := New(Config{
				Authorizer: staticToken(testToken), GetCommittee: func() *committee.Committee { return current },
				GetEarliestTime: func() time.Time { return expiry.Add(-time.Hour) }, // a slow wall clock
				GetTimeBounds:   func() (earliest, latest time.Time) { return expiry.Add(c.earliest), expiry.Add(c.latest) },
				ListBlobReferences: func(_ context.Context, _ *committee.Committee, _ blob.ID, visit func(blob.Record, bool)) error {
					visit(blob.Record{ExpiresAt: expiry.UnixMilli()}, false)
					return nil
				},
			})
			t.Cleanup(g.Close)
			response := (&harness{t: t, gateway: g}).sendAuthorized(http.MethodGet, "/v1/references/"+blob.ID{}.String(), nil)
			require.Equal(t, http.StatusOK, response.Code)
			var page referencePage
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &page))
			var liveness []bool
			for _, listed := range page.References {
				liveness = append(liveness, listed.IsLive)
			}
			require.Equal(t, c.expectedLiveness, liveness)
		})
	}
}
