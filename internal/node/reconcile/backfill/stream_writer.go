package backfill

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// A stream commits what it has written after commitSize bytes, maxPageBlobs pairs or commitInterval, and at its end.
// A commit takes two syncs, and in a reshuffle a node has a stream from every other.
const (
	commitSize     = 64 << 20
	commitInterval = 5 * time.Second
)

// streamWriter verifies and appends the groups of one stream, and commits them in batches.
type streamWriter struct {
	*Backfiller
	sourceNode committee.NodeID
	appender   *store.PairAppender
	// written is the complete pairs since the last commit, and writtenAt the time of the first.
	written     []*missingPair
	writtenAt   time.Time
	writtenSize int
}

// writeCall waits for call, appends its groups and returns their size. A pair with a failed group goes to its next source.
func (w *streamWriter) writeCall(ctx context.Context, call *copyCall) (size int) {
	if len(w.written) > 0 {
		select {
		case <-call.done:
		case <-time.After(time.Until(w.writtenAt.Add(commitInterval))):
			w.commitPairs(ctx)
		}
	}
	<-call.done
	var failed []*copyItem
	for index := range call.items {
		item := &call.items[index]
		if item.hasFailed || len(failed) > 0 && failed[len(failed)-1].transfer == item.transfer {
			continue
		}
		if item.err == nil {
			item.err = w.appendItem(ctx, item)
		}
		if errors.Is(item.err, assignment.ErrInvalidData) {
			w.QuarantinePeer(w.sourceNode, item.err)
		}
		if item.err != nil {
			failed = append(failed, item)
			continue
		}
		if size += item.getSize(); item.isLast() {
			if w.written = append(w.written, item.pair); len(w.written) == 1 {
				w.writtenAt = time.Now()
			}
		}
	}
	call.reply.Release()
	w.Metrics.AddRestoredBytes(assignment.MethodSource, size)
	w.removeFailedPairs(failed)
	w.writtenSize += size
	w.commitIfDue(ctx)
	return size
}

func (w *streamWriter) commitIfDue(ctx context.Context) {
	if w.writtenSize >= commitSize || len(w.written) >= maxPageBlobs || time.Since(w.writtenAt) >= commitInterval {
		w.commitPairs(ctx)
	}
}

// appendItem copies the group right after hashing it, while it is in the processor's cache.
func (w *streamWriter) appendItem(ctx context.Context, item *copyItem) error {
	verified, err := item.verifyGroup()
	if err != nil {
		return err
	}
	if err = w.appender.Append(ctx, verified); err != nil {
		w.finishPairs(err)
	}
	return err
}

// removeFailedPairs passes on the pairs of the items that the source failed, and ends the attempts of the others.
func (w *streamWriter) removeFailedPairs(items []*copyItem) {
	if len(items) == 0 {
		return
	}
	var passed, ended []*missingPair
	w.mutex.Lock()
	for _, item := range items {
		item.hasFailed = true
		// A source converts a pair once, so the next attempt copies it. One that claims a conversion again loses the pair.
		isConverted := errors.Is(item.err, errSourceConverted) && item.pair.state == stateUntried
		if !isConverted && errors.Is(item.err, errSourceFailed) || errors.Is(item.err, assignment.ErrInvalidData) {
			item.pair.hasSlowSource = errors.Is(item.err, errSourceSlow) || errors.Is(item.err, errSourceSilent)
			if errors.Is(item.err, errSourceSilent) || wire.IsNodeUnavailable(item.err) {
				item.pair.stalledSource = w.sourceNode
			}
			passed = append(passed, item.pair)
		} else {
			item.pair.err, ended = item.err, append(ended, item.pair)
		}
	}
	if len(passed) > 0 {
		w.queue.pushPairs(passed, passed[0].sources[1:], false)
		w.wakeLoops()
	}
	w.mutex.Unlock()
	w.finishAttempts(ended)
}

// commitPairs makes the written pairs durable and visible.
func (w *streamWriter) commitPairs(ctx context.Context) {
	if len(w.written) == 0 {
		return
	}
	batch, err := w.appender.CutBatch(ctx)
	if err == nil {
		err = batch.Commit(ctx, w.GetPartitionReadLock)
		policy := w.Collector.GetRetention(w.GetRoles())
		for _, entry := range batch.GetEntries() {
			w.checkStoredEntry(policy, entry)
		}
	}
	w.finishPairs(err)
}

// finishPairs ends the attempts of the written pairs with err. After an error, the stream continues in a new file.
func (w *streamWriter) finishPairs(err error) {
	if err != nil {
		w.appender.Close()
		w.appender = w.Store.NewPairAppender()
	}
	for _, pair := range w.written {
		pair.err = err
	}
	for _, pairs := range splitBySlot(w.written) {
		w.finishAttempts(pairs)
	}
	w.written, w.writtenSize = w.written[:0], 0
}
