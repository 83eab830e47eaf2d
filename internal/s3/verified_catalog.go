package s3

import (
	"context"
	"net/http"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

var errLeaseExpired = s3err.APIError{
	Code: "ServiceUnavailable", HTTPStatusCode: http.StatusServiceUnavailable,
	Description: "The catalog has failed, or may have been replaced by its replica.",
}

// requireVerifiedCatalog follows handleRequest. It refuses a request unless the catalog is verified, and the instance has its
// lease, within readRetryBudget.
func (b *backend) requireVerifiedCatalog(ctx fiber.Ctx) error {
	timeout := readRetryBudget
	if !wait.IsClosed(b.CatalogVerified) { // This condition avoids a timer for each request.
		deadline := time.Now().Add(timeout)
		select {
		case <-b.CatalogVerified:
			timeout = time.Until(deadline)
		case <-time.After(timeout):
			return b.refuseRequest(ctx.Locals(requestKey{}).(*request), errClusterUnavailable)
		}
	}
	if b.readLease != nil && !b.readLease.WaitUntilValid(timeout) {
		return b.refuseRequest(ctx.Locals(requestKey{}).(*request), errLeaseExpired)
	}
	return ctx.Next()
}

// startReadLease makes the first attempt at the lease that a PostgreSQL catalog needs, and then renews it in the background.
func (b *backend) startReadLease(ctx context.Context) {
	if b.Catalog.IsPostgres() {
		b.readLease = restore.NewReadLease(b.Catalog, b.gateways.getTokenClient(b.Gateway.Token, false), b.gateways.config)
		_ = b.readLease.RenewLease(ctx) // Run repeats and logs a failure.
		b.tasks.Go(func() { b.readLease.Run(b.ctx, b.Logger) })
	}
}

// startTasksOnceVerified keeps the outbox and the garbage of an outdated catalog from changing the cluster. The tasks also need
// a reading of a gateway's clock, since the instance's may be wrong from the start.
func (b *backend) startTasksOnceVerified() {
	select {
	case <-b.CatalogVerified:
	case <-b.ctx.Done():
		return
	}
	for !b.gateways.updateClock(b.ctx) {
		if !wait.Sleep(b.ctx, cleanupInterval) {
			return
		}
	}
	b.startTasks()
	for wait.Sleep(b.ctx, clockUpdateInterval) {
		b.gateways.updateClock(b.ctx)
	}
}
