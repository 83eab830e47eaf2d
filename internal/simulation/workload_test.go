package simulation

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
)

func (c *chaos) drawTTL() time.Duration {
	if c.isExpiryUnused {
		return 0
	}
	return pickElement(c.random, 0, 0, 2*time.Second, 15*time.Second, time.Minute, time.Hour)
}

func (c *chaos) drawWrite(g *gatewayHost) history.Operation {
	return c.drawWriteOfKind(g, history.DrawWriteKind(c.random))
}

func (c *chaos) drawWriteOfKind(g *gatewayHost, kind history.Kind) history.Operation {
	return c.clients.DrawWrite(c.random, kind, c.drawTTL(), g.getConfirmedFormat())
}

// startRequest starts one client request in the background.
func (c *chaos) startRequest() {
	g, other, choice := pickElement(c.random, c.gateways...), pickElement(c.random, c.gateways...), c.random.IntN(100)
	if choice < 15 || len(c.testBlobs) == 0 {
		size := pickElement(c.random, 0, 1+c.random.IntN(1024), 1024, c.random.IntN(6000), c.random.IntN(6000))
		if len(c.testBlobs) == 0 && c.params.StripeSize == blob.DefaultStripeSize {
			size += c.params.GetGroupSize() // two groups
		}
		if c.usesLayouts && c.random.IntN(4) > 0 {
			size += leanBlobSize
		}
		b, put := c.newBlob(size), c.drawWriteOfKind(g, history.Put)
		c.testBlobs = append(c.testBlobs, b)
		c.tasks.Go(func() { g.sendOperation(b, put); other.readBlobAs(put.Owner, b) })
		return
	}
	// Half of the requests go to two blobs, which so collect several references and generations.
	b := pickElement(c.random, pickElement(c.random, c.testBlobs, c.testBlobs[:min(2, len(c.testBlobs))])...)
	operation, _, _ := c.clients.DrawRead(c.random, len(b.content))
	if choice < 58 {
		operation = c.drawWrite(g)
	}
	c.tasks.Go(func() { g.sendOperation(b, operation) })
}
