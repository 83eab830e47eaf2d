package s3

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/auth"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

// A write has three steps:
//
//  1. The catalog records the object's retention reference as pending, and the cluster gets it. It is private and has no expiry.
//  2. Once the client is confirmed to be waiting, one transaction writes the row, the garbage and the outbox.
//  3. The cluster gets the key's outbox entries, and the moves of its earlier content. Only then may the write succeed.
//
// A crash after step 1 leaves a private reference, which becomes an orphan once the write has timed out. After step 2, any instance finishes the write.

// writer is the origin of a write.
type writer struct {
	account       auth.Account
	confirmCaller func() error
}

func (b *backend) getWriter(ctx context.Context) writer {
	return writer{account: getAccount(ctx), confirmCaller: func() error { return b.confirmCaller(ctx) }}
}

// getWriteOrder returns the order of the request's writes.
func (b *backend) getWriteOrder(ctx context.Context) catalog.Order {
	r := getRequest(ctx)
	var signedAt time.Time
	if r.Get("Authorization") != "" && r.Query("X-Amz-Signature") == "" { // A presigned URL is older than its request.
		signedAt, _ = time.Parse("20060102T150405Z", r.Get("X-Amz-Date"))
	}
	order := r.arrival.GetOrder(b.accounts.getAccessKey(getAccount(ctx)), signedAt)
	order.ReceivedAt = r.receivedAt
	order.Invocation = parseInvocation(r.Get("Amz-Sdk-Invocation-Id"), r.Get("Amz-Sdk-Request"))
	return order
}

// parseInvocation takes the headers Amz-Sdk-Invocation-Id and Amz-Sdk-Request, such as "attempt=2; max=3". It ignores invalid fields.
func parseInvocation(id, fields string) catalog.Invocation {
	invocation := catalog.Invocation{ID: strings.Clone(id)}
	for field := range strings.SplitSeq(fields, ";") {
		name, text, _ := strings.Cut(strings.TrimSpace(field), "=")
		value, _ := strconv.ParseUint(text, 10, 16)
		switch name {
		case "attempt":
			invocation.Attempt = uint16(value)
		case "max":
			invocation.MaxAttempts = uint16(value)
		}
	}
	return invocation
}

// committer runs the steps of a write.
type committer struct {
	ctx       context.Context
	catalog   *catalog.Catalog
	accounts  *accounts
	gateways  *gateways
	outbox    *refsync.Outbox
	collector *refsync.Collector
	copies    *restore.CopyInvalidator
}

// confirmWriter must directly precede step 2.
func (c *committer) confirmWriter(w writer) error {
	if err := c.accounts.checkAccount(w.account, true); err != nil {
		return err
	}
	return w.confirmCaller()
}

// finishCommit is step 3.
func (c *committer) finishCommit(commit catalog.Commit) error {
	// A failed add of a grant must not keep the earlier content readable.
	var moves errgroup.Group
	if len(commit.Moves) > 0 {
		moves.Go(func() error { return c.collector.ExecuteMoves(c.ctx, commit.Moves) })
	}
	err := c.outbox.ExecuteEntries(c.ctx, commit.Entries)
	if err == nil {
		err = c.copies.VerifyMarker(c.ctx)
	}
	return c.gateways.translateError(cmp.Or(err, moves.Wait()))
}

// finishKey is step 3 for the commits of other requests.
func (c *committer) finishKey(bucket *catalog.Bucket, key string) error {
	err := c.outbox.ExecuteKeyEntries(c.ctx, bucket, key)
	var moves []catalog.Reference
	if err == nil {
		moves, err = c.catalog.ListMoves(c.ctx, bucket, key)
	}
	return c.gateways.translateError(cmp.Or(err, c.collector.ExecuteMoves(c.ctx, moves)))
}

// checkPublishable refuses to make a blocked or deleted blob public. It ignores other failures, after which a client
// would retry a publication that the catalog has not ordered.
func (c *committer) checkPublishable(reader blobReader, id client.ID) error {
	if err := c.gateways.checkBlobReadable(c.ctx, reader, id); errors.Is(err, errBlobBlocked) || errors.Is(err, errBlobDeleted) {
		return err
	}
	return nil
}
