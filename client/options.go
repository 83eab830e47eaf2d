package client

import (
	"context"
	"math"
	"time"
)

// NoExpiry is the TTL of a reference that never expires.
const NoExpiry time.Duration = math.MaxInt64

// Option adjusts one call.
type Option func(*options)

type options struct {
	group        *uploadGroup
	contentID    *ID
	ttl          time.Duration
	reference    string
	visibility   Visibility
	deduplicates bool
	hasChecksums bool
	isStreamed   bool
	onProgress   func(transferredBytes, totalBytes int64)
	parallelism  int
	// sendsContentID makes the gateway store nothing if the content has changed since it was hashed.
	sendsContentID      bool
	includesHiddenFiles bool
	// readPath, unless empty, replaces the blob's path in a read.
	readPath string
	// contentEncoding is that of the site's file at readPath.
	contentEncoding string

	checkReservation func(context.Context) error
	era              *uint32
}

// WithTTL makes a new reference expire after ttl, which must be at least one second. Without it, or
// with NoExpiry, the reference never expires.
func WithTTL(ttl time.Duration) Option { return func(o *options) { o.ttl = ttl } }

// WithReference selects one of the references of the token's owner. The name is UTF-8 of at most 1,024 bytes,
// and is empty by default.
func WithReference(name string) Option { return func(o *options) { o.reference = name } }

// WithVisibility sets the visibility of a new reference, which is Public by default. If the reference is live and
// has the other visibility, the call fails with ErrVisibilityConflict, as does a default that would publish the owner's
// private blob. Private makes a read send the token with
// its first request, instead of after a 404.
func WithVisibility(visibility Visibility) Option {
	return func(o *options) { o.visibility = visibility }
}

// WithDeduplication makes an upload hash its content first, and send none of it if the caller can already read
// that blob. It costs a new blob one more request.
func WithDeduplication() Option { return func(o *options) { o.deduplicates = true } }

// WithChecksums makes a download verify the gateway's checksum of each 256 KiB before it returns a byte of them, and
// request them again if they were corrupted in transit. Info.ContentType is not the blob's.
func WithChecksums() Option { return func(o *options) { o.hasChecksums = true } }

// WithStreaming makes a download of up to 10 MiB begin like a larger one, once the gateway has its first 256 KiB. A slow
// link to the nodes then refuses fewer concurrent reads, but the remainder yields to other reads.
func WithStreaming() Option { return func(o *options) { o.isStreamed = true } }

// WithProgress reports the progress of a transfer. totalBytes is -1 while unknown. transferredBytes
// decreases when an upload is retried. onProgress may run on any goroutine and must not block.
func WithProgress(onProgress func(transferredBytes, totalBytes int64)) Option {
	return func(o *options) { o.onProgress = onProgress }
}

// WithReservationCheck makes a write call check after each 428, before it repeats the request with that reservation. An
// error of check ends the call. A deletion that begins after check has returned outranks the repeated request, so a
// caller that records its deletions first can keep a stalled write from reviving a deleted reference.
func WithReservationCheck(check func(context.Context) error) Option {
	return func(o *options) { o.checkReservation = check }
}

func applyOptions(list []Option) options {
	result := options{ttl: NoExpiry, parallelism: DefaultParallelism, onProgress: func(int64, int64) {}}
	for _, apply := range list {
		apply(&result)
	}
	return result
}
