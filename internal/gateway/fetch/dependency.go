package fetch

import (
	"errors"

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

// IsResultValid applies the rules of the cache to a result that is kept elsewhere: its age, its expiry and Invalidate.
func (s *Fetcher) IsResultValid(result *cache.Result) bool { return s.isValid(result) }
