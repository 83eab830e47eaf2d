package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// initialDialAttemptCount limits the attempts per gateway of a client that has never connected.
const initialDialAttemptCount = 4

var retryBackoff = wait.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: 4 * time.Second}

// retryAttempts calls attempt until it succeeds, fails permanently or the retry budget is spent. The time
// in which an attempt sends the body of r is not charged to the budget.
func (c *Client) retryAttempts(ctx context.Context, r *request, attempt func(baseURL string) error) error {
	var deadline time.Time
	var backoffDelay time.Duration
	misconfiguredURLs := map[string]bool{}
	for failureCount := 0; ; failureCount++ {
		urlIndex := c.urlIndex.Load()
		baseURL := c.baseURLs[urlIndex%uint32(len(c.baseURLs))]
		err := attempt(baseURL)
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err == nil || r.isOptional || !c.isRetryable(err, failureCount+1) {
			return err
		}
		if isTLSConfigurationError(err) {
			misconfiguredURLs[baseURL] = true
			if !slices.ContainsFunc(c.baseURLs, func(other string) bool { return !misconfiguredURLs[other] }) {
				return err
			}
		}
		if deadline = deadline.Add(r.body.takeSendingTime()); failureCount == 0 {
			deadline = time.Now().Add(c.config.RetryBudget)
		}
		backoffDelay = retryBackoff.GetNextDelay(backoffDelay)
		delay := backoffDelay
		refusal, isRefusal := errors.AsType[*StatusError](err)
		if isRefusal {
			delay = max(delay, refusal.RetryAfter)
		}
		isOverloaded := isOverloadRefusal(err)
		// An overloaded gateway keeps its fetches for the retry. Any other may be cut off from the nodes.
		// A download may fail on a gateway that the client has already left.
		if !isOverloaded && cmp.Or(r.downloadURL, baseURL) == baseURL {
			nextIndex := urlIndex + 1
			if c.router != nil && r.isWrite() && isTimeout(err) {
				nextIndex = c.router.skipSilentGateways(ctx, nextIndex)
			}
			c.urlIndex.CompareAndSwap(urlIndex, nextIndex)
		}
		if c.config.RetryBudget > 0 && isTimeout(err) && r.group.waitForOtherUpload(ctx) {
			failureCount, backoffDelay = -1, 0
			continue
		}
		if c.config.RetriesWritesImmediately && !isOverloaded && failureCount < r.getImmediateRetryCount() {
			continue
		}
		remaining := time.Until(deadline)
		if delay > remaining {
			return &budgetError{max(c.config.RetryBudget, 0), failureCount + 1, err}
		}
		// Jitter only adds, so no retry precedes Retry-After.
		if !wait.Sleep(ctx, min(delay+rand.N(delay), remaining)) {
			return context.Cause(ctx)
		}
	}
}

func (c *Client) isRetryable(err error, attemptCount int) bool {
	if _, isNetwork := errors.AsType[networkError](err); !isNetwork {
		refusal, isRefusal := errors.AsType[*StatusError](err)
		return errors.Is(err, ErrUnavailable) && (!isRefusal || !refusal.isFinal)
	}
	operation, isOperation := errors.AsType[*net.OpError](err)
	isInitialDial := isOperation && operation.Op == "dial" && !c.hasConnected.Load() && !c.config.RetriesInitialDial
	return !isInitialDial || attemptCount < initialDialAttemptCount*len(c.baseURLs)
}

// isTLSConfigurationError reports whether the handshake failed in a way that only another gateway can avoid. No request was sent.
func isTLSConfigurationError(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, http.ErrSchemeMismatch)
}
