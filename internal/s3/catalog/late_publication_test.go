package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 7750: the publication has the date of the key's last upload, and arrives 10 s after it.
func TestLatePublicationWithACloseDateFollowsOnlyTheCreationOfItsKey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		signedAt := time.Now()
		getOrder := func(delay time.Duration) Order {
			arrivalTime := signedAt.Add(delay)
			return Arrival{arrivalTime.UnixMicro(), arrivalTime}.GetOrder("key", signedAt)
		}
		for key, c := range map[string]struct {
			invocation  Invocation
			uploadCount int
			expected    error
		}{
			"created":               {Invocation{ID: "id", Attempt: 1}, 1, nil},
			"created, without SDK":  {Invocation{}, 1, nil},
			"replaced":              {Invocation{ID: "id", Attempt: 1}, 2, ErrOvertaken},
			"replaced, without SDK": {Invocation{}, 2, ErrObjectChanged},
		} {
			var upload pendingWrite
			for index := range c.uploadCount {
				upload = f.beginUpload(t, key)
				upload.Order = getOrder(time.Duration(index) * time.Millisecond)
				f.requireCommit(t, upload, upload)
			}
			order := getOrder(10 * time.Second)
			order.Invocation = c.invocation
			require.Equal(t, c.expected, f.commitPublication(t, key, Write{Order: order}), key)
			f.requireObject(t, upload, c.expected == nil)
		}
	})
}
