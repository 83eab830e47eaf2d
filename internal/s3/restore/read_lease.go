package restore

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// A former PostgreSQL primary keeps answering queries after the promotion of its replica. So an instance serves only under a lease, which
// it renews by showing that its marker has not ended, or else that its synchronous replicas confirm a commit. The instances of a
// promoted replica end the marker, and write only one lease later. By then, neither renewal has been possible for a whole lease.

const (
	// leaseTolerance exceeds the drift of two clocks during catalog.LeaseDuration.
	leaseTolerance  = 100 * time.Millisecond
	renewalInterval = 2 * time.Second
	// renewalRetryInterval follows a failure.
	renewalRetryInterval = 200 * time.Millisecond
	renewalTimeout       = 5 * time.Second
	// renewalStallTimeout lets a renewal leave two silent gateways within renewalTimeout.
	renewalStallTimeout = 2 * time.Second
	// commitDelay is how long a renewal waits for the cluster before it also writes to the catalog.
	commitDelay = time.Second
)

// ReadLease allows an instance to serve from a PostgreSQL catalog.
type ReadLease struct {
	// renewalCheck has a client with renewalStallTimeout. A promotion must also be confirmed on a slower cluster.
	check, renewalCheck Check
	copies              *CopyInvalidator
	term                atomic.Pointer[leaseTerm]
}

type leaseTerm struct {
	endTime time.Time
	// renewed is closed once the next term is stored.
	renewed chan struct{}
}

// NewReadLease returns an expired lease on served, whose transactions wait for Run after a promotion. service has the configuration gateway.
func NewReadLease(served *catalog.Catalog, service *client.Client, gateway client.Config) *ReadLease {
	served.RequirePromotionConfirmation()
	l := &ReadLease{check: Check{Catalog: served, Service: service, IsDryRun: true}, copies: NewCopyInvalidator(served, service)}
	gateway.StallTimeout, l.renewalCheck = renewalStallTimeout, l.check
	l.renewalCheck.Service, _ = client.New(gateway) // It has been accepted for service.
	l.term.Store(&leaseTerm{renewed: make(chan struct{})})
	return l
}

// WaitUntilValid reports whether the lease is valid within timeout.
func (l *ReadLease) WaitUntilValid(timeout time.Duration) bool {
	term := l.term.Load()
	if time.Until(term.endTime) > 0 {
		return true
	}
	select {
	case <-term.renewed:
		return time.Until(l.term.Load().endTime) > 0
	case <-time.After(timeout):
		return false
	}
}

// RenewLease makes one attempt. It must not overlap Run.
func (l *ReadLease) RenewLease(ctx context.Context) error {
	endTime := time.Now().Add(catalog.LeaseDuration)
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	defer cancel()
	results, isCheckDone := make(chan error, 2), make(chan struct{})
	attempts.Go(func() {
		err := l.renewalCheck.VerifyCatalog(ctx)
		if results <- err; err != nil && !errors.Is(err, ErrOutdated) {
			close(isCheckDone)
		}
	})
	attempts.Go(func() {
		select {
		case <-isCheckDone:
		case <-time.After(commitDelay):
		case <-ctx.Done():
		}
		results <- l.check.Catalog.ConfirmPrimary(ctx)
	})
	err := <-results
	if err != nil && !errors.Is(err, ErrOutdated) {
		if otherErr := <-results; otherErr == nil {
			err = nil
		} else {
			err = errors.Join(err, otherErr)
		}
	}
	if err == nil {
		close(l.term.Swap(&leaseTerm{endTime, make(chan struct{})}).renewed)
	}
	return err
}

// Run renews the lease, and confirms promotions, until ctx ends.
func (l *ReadLease) Run(ctx context.Context, logger *slog.Logger) {
	var promotions sync.WaitGroup
	defer promotions.Wait()
	promotions.Go(func() {
		for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = renewalInterval {
			if timeline, _ := l.check.Catalog.FindPromotion(ctx); timeline != "" { // RenewLease reports a failure of the catalog.
				logger.Info("PostgreSQL has been promoted: writes wait for the leases on its former primary", "timeline", timeline)
				if err := l.confirmPromotion(ctx, timeline); err != nil && ctx.Err() == nil {
					logger.Warn("confirming the promotion failed, and will be retried", "error", err)
				}
			}
		}
	})
	var err error
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		hasFailed := err != nil
		if delay, err = renewalInterval, l.RenewLease(ctx); err != nil {
			if delay = renewalRetryInterval; !hasFailed && ctx.Err() == nil {
				logger.Warn("renewing the lease on the catalog failed, and will be retried", "error", err)
			}
		}
	}
}

func (l *ReadLease) confirmPromotion(ctx context.Context, timeline string) error {
	// An outdated catalog must not end the marker of the current one.
	if err := l.check.VerifyCatalog(ctx); err != nil {
		return err
	} else if err := l.copies.OutdateCopies(catalog.WithPromotionExemption(ctx)); err != nil {
		return err
	} else if !wait.Sleep(ctx, catalog.LeaseDuration+leaseTolerance) {
		return ctx.Err()
	}
	return l.check.Catalog.ConfirmPromotion(ctx, timeline)
}
