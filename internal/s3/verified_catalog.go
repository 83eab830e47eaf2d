package s3

import (
	"time"

	"github.com/gofiber/fiber/v3"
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

// startTasksOnceVerified keeps the outbox and the garbage of an outdated catalog from changing the cluster.
func (b *backend) startTasksOnceVerified() {
	select {
	case <-b.CatalogVerified:
		b.startTasks()
	case <-b.ctx.Done():
	}
}
