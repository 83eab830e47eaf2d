package s3

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/client"
)

const (
	// maxRetryingReadCount bounds the reads that wait for an overloaded gateway. Further ones are refused at once.
	maxRetryingReadCount = 128
	// overloadWindow is how long after the code overloaded any refusal counts as overload. A gateway answers
	// unavailable to a read that has received nothing because others filled its link.
	overloadWindow = 10 * time.Second
)

// readRetrier repeats the reads that a gateway refuses for load. The gateway continues their fetches, but an S3 client
// that requests many ranges at once makes too few attempts to wait for them.
type readRetrier struct {
	retryingCount atomic.Int32
	overloadTime  atomic.Pointer[time.Time]
}

// isFromS3Client reports whether r comes from an S3 tool or SDK, and not from a plain or presigned URL.
func (r *request) isFromS3Client() bool {
	return r.Get("Authorization") != "" || r.Get("Amz-Sdk-Request") != ""
}

// retryIfOverloaded returns err, or the result of retry, which gets the Retry-After of err.
func (r *readRetrier) retryIfOverloaded(err error, isFromS3Client bool, retry func(delay time.Duration) error) error {
	refusal, isRefusal := errors.AsType[*client.StatusError](err)
	if !isRefusal || !errors.Is(refusal, client.ErrUnavailable) {
		return err
	}
	if refusal.Code == "overloaded" {
		r.overloadTime.Store(new(time.Now()))
	}
	if overloadTime := r.overloadTime.Load(); !isFromS3Client || overloadTime == nil || time.Since(*overloadTime) > overloadWindow {
		return err
	}
	defer r.retryingCount.Add(-1)
	if r.retryingCount.Add(1) > maxRetryingReadCount {
		return err
	}
	return retry(refusal.RetryAfter)
}
