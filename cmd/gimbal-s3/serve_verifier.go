package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

const (
	// verificationRetryDelay is below the time for which a request waits for the verification.
	verificationRetryDelay = 250 * time.Millisecond
	// A request of the verification passes a gateway's refusal on, and leaves a silent gateway for the next.
	verificationRetryBudget, verificationStallTimeout = 900 * time.Millisecond, 5 * time.Second
	// checkpointRepairInterval separates the uploads of the checkpoint's blob while the verification has no result.
	checkpointRepairInterval = 10 * time.Second
)

// catalogVerifier keeps an instance from using its catalog until the cluster has shown that it is the current one.
type catalogVerifier struct {
	check restore.Check
	// verified is closed by the first check that passes.
	verified chan struct{}
}

func newCatalogVerifier(served *catalog.Catalog, gateway client.Config) (*catalogVerifier, error) {
	verifier := &catalogVerifier{check: restore.Check{Catalog: served, AcceptsRead: true, StartTime: time.Now()}, verified: make(chan struct{})}
	return verifier, verifier.setGateway(gateway)
}

func (v *catalogVerifier) setGateway(gateway client.Config) (err error) {
	gateway.RetryBudget, gateway.StallTimeout = verificationRetryBudget, verificationStallTimeout
	v.check.Service, err = client.New(gateway)
	return err
}

func (v *catalogVerifier) isVerified() bool {
	select {
	case <-v.verified:
		return true
	default:
		return false
	}
}

// verifyCatalog makes one attempt, unless one has passed. Its calls must not overlap.
func (v *catalogVerifier) verifyCatalog(ctx context.Context) error {
	if v.isVerified() {
		return nil
	}
	err := v.check.VerifyCatalog(ctx)
	if err == nil {
		v.check.Service.Close()
		close(v.verified)
	}
	return err
}

// waitUntilVerified calls onFailure after each attempt without a result. It returns nil, restore.ErrOutdated or the error of ctx.
func (v *catalogVerifier) waitUntilVerified(ctx context.Context, logger *slog.Logger, onFailure func()) error {
	logLimit, repairLimit := rate.Sometimes{Interval: recordTimeout}, rate.Sometimes{Interval: checkpointRepairInterval}
	for {
		err := v.verifyCatalog(ctx)
		if err == nil || errors.Is(err, restore.ErrOutdated) {
			return err
		}
		logLimit.Do(func() {
			logger.Warn("requests get 503 until the cluster has confirmed that the catalog is current", "error", err)
		})
		if onFailure(); !wait.Sleep(ctx, verificationRetryDelay) {
			return ctx.Err()
		}
		repairLimit.Do(func() {
			if err := v.check.RepairCheckpoint(ctx); err != nil {
				logger.Debug("the upload of the checkpoint's blob has failed", "error", err)
			}
		})
	}
}
