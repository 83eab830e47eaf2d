package clientcli

import (
	"errors"

	"github.com/vanterra/gimbal/client"
)

// blobConcurrency limits the calls of runInOrder that have started and have not been reported.
const blobConcurrency = 32

// runInOrder calls run concurrently for each of ids, and the functions that it returns in the order of ids. It joins their
// errors for missing, blocked and shared blobs. After any other error it starts no call, but still reports the running
// ones, since they may take effect.
func runInOrder(ids []client.ID, run func(client.ID) (report func() error)) error {
	var (
		failures  []error
		pending   []chan func() error
		isStopped bool
	)
	for ; ; pending = pending[1:] {
		for ; len(ids) > 0 && len(pending) < blobConcurrency && !isStopped; ids = ids[1:] {
			id, result := ids[0], make(chan func() error, 1)
			pending = append(pending, result)
			go func() { result <- run(id) }()
		}
		if len(pending) == 0 {
			return errors.Join(failures...)
		}
		switch err := (<-pending[0])(); {
		case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrBlocked), errors.Is(err, errOtherOwners),
			errors.Is(err, client.ErrIndeterminate):
			failures = append(failures, err)
			isStopped = isStopped || errors.Is(err, client.ErrIndeterminate)
		case err != nil && !isStopped: // The later ones usually have the same cause.
			failures, isStopped = append(failures, err), true
		}
	}
}
