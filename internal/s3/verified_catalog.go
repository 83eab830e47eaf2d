package s3

import (
	"time"

	"github.com/gofiber/fiber/v3"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// requireVerifiedCatalog follows handleRequest. It refuses a request unless the catalog is verified within readRetryBudget.
func (b *backend) requireVerifiedCatalog(ctx fiber.Ctx) error {
	select {
	case <-b.CatalogVerified: // This case avoids a timer for each request.
		return ctx.Next()
	default:
	}
	select {
	case <-b.CatalogVerified:
		return ctx.Next()
	case <-time.After(readRetryBudget):
		return b.refuseRequest(ctx.Locals(requestKey{}).(*request), errClusterUnavailable)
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
