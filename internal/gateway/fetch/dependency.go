package fetch

import "errors"

// RenewResult follows Open, for a blob without which another blob's response must end. It returns the error that would
// end the blob's own response.
func (r *Reader) RenewResult() (err error) {
	for err = errNotApplicable; errors.Is(err, errNotApplicable); {
		err = r.renewResult()
	}
	return err
}
