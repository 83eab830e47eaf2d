package client

import (
	"context"
	"sync"
)

// uploadGroup holds the uploads of one PutFiles call. On a slow link they can starve one of their own connections,
// so an upload that has timed out waits for another to finish. A nil group has no other upload.
type uploadGroup struct {
	mutex sync.Mutex
	// runningCount excludes the uploads in waiters.
	runningCount int
	waiters      []chan bool
}

func (g *uploadGroup) startUpload() {
	if g != nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.runningCount++
	}
}

// finishUpload resumes the waiting uploads with a new budget. If this one has given up on the gateways, it resumes
// them only as the last to run, and with the rest of their budgets.
func (g *uploadGroup) finishUpload(hasGivenUp bool) {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.runningCount--; !hasGivenUp || g.runningCount == 0 {
		for _, waiter := range g.waiters {
			waiter <- !hasGivenUp
		}
		g.runningCount, g.waiters = g.runningCount+len(g.waiters), nil
	}
}

// waitForOtherUpload returns at once if no other upload runs. It reports whether the caller gets a new budget.
// All uploads of the group must have ctx.
func (g *uploadGroup) waitForOtherUpload(ctx context.Context) (hasNewBudget bool) {
	if g == nil {
		return false
	}
	waiter := make(chan bool, 1)
	g.mutex.Lock()
	if g.runningCount == 1 {
		waiter <- false
	} else {
		g.runningCount, g.waiters = g.runningCount-1, append(g.waiters, waiter)
	}
	g.mutex.Unlock()
	select {
	case hasNewBudget = <-waiter:
	case <-ctx.Done():
	}
	return hasNewBudget
}
