package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/vanterra/gimbal/internal/control"
)

const (
	// progressInterval is the time between two progress lines of --wait.
	progressInterval = 2 * time.Second
	// catchUpTimeout is how long --wait waits, after the handover, for nodes that keep missing writes.
	catchUpTimeout = 5 * time.Second
	// repairStallTimeout is how long --wait waits, after the handover, while the number of missing pairs does not fall.
	repairStallTimeout = 30 * time.Second
)

// handoverWaiter decides when --wait returns. After the handover it also waits for the repair of missed writes,
// unless nodes keep missing more: under steady uploads a slow node never catches up.
type handoverWaiter struct {
	epoch           uint64
	finishedAt      time.Time
	progressedAt    time.Time
	missingCount    int
	isFallingBehind bool
}

func (w *handoverWaiter) isFinished(status control.Status, now time.Time) bool {
	if !status.IsRotationFinished(w.epoch) {
		*w = handoverWaiter{epoch: w.epoch}
		return false
	}
	isBehind, missingCount := false, 0
	for _, node := range status.Nodes {
		if node.State == control.NodeCatchingUp && node.IncompleteSlotCount > node.LostSlotCount && node.CanCatchUp() {
			isBehind, missingCount = true, missingCount+node.MissingPairs
		}
	}
	if w.finishedAt.IsZero() || missingCount < w.missingCount {
		w.progressedAt = now
	}
	if w.finishedAt.IsZero() {
		w.finishedAt, w.missingCount = now, missingCount
	}
	w.isFallingBehind, w.missingCount = w.isFallingBehind || missingCount > w.missingCount, missingCount
	return !isBehind || w.isFallingBehind && now.Sub(w.finishedAt) > catchUpTimeout || now.Sub(w.progressedAt) > repairStallTimeout
}

// reportEpoch prints that epoch has started and, if shouldWait, follows its handover to the end.
func reportEpoch(ctx context.Context, client *control.Client, epoch uint64, shouldWait bool) error {
	fmt.Printf("epoch %d started\n", epoch)
	if !shouldWait {
		return nil
	}
	printedAt, waiter := time.Now(), handoverWaiter{epoch: epoch}
	status, err := client.WaitForStatus(ctx, func(status control.Status) bool {
		if time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			fmt.Fprintf(os.Stderr, "epoch %d: %s\n", status.Epoch, describeHandover(status))
		}
		return waiter.isFinished(status, time.Now())
	})
	if err != nil {
		return err
	}
	if status.HandoverComplete {
		fmt.Printf("epoch %d: handover complete\n", status.Epoch)
	} else {
		fmt.Printf("epoch %d: all moved slots are complete; %d slots are on nodes that are down or behind\n",
			status.Epoch, status.IncompleteSlotCount)
	}
	return nil
}
