package fetch

import (
	"errors"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
)

// RenewResult follows Open, for a blob without which another blob's response must end. It returns the error that would
// end the blob's own response.
func (r *Reader) RenewResult() (err error) {
	for err = errNotApplicable; errors.Is(err, errNotApplicable); {
		err = r.renewResult()
	}
	return err
}

// GetLeasedReference follows Open. It returns the reference that a quorum has confirmed by the lease of a private result, or
// the zero value. Without a lease, the reference in the result's record is one node's statement, and may be deleted.
func (r *Reader) GetLeasedReference() blob.Reference {
	if r.result.LeaseEpoch == 0 {
		return blob.Reference{}
	}
	return r.result.Record.Reference
}

// IsResultValid applies the rules of the cache to a result that is kept elsewhere: its age, its expiry and Invalidate.
func (s *Fetcher) IsResultValid(result *cache.Result) bool { return s.isValid(result) }
