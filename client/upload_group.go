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

// finishUpload resumes the waiting uploads if the gateway has answered this one, or if it was the last to run.
func (g *uploadGroup) finishUpload(isAnswered bool) {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.runningCount--; isAnswered || g.runningCount == 0 {
		for _, waiter := range g.waiters {
			waiter <- isAnswered
		}
		g.runningCount, g.waiters = g.runningCount+len(g.waiters), nil
	}
}

// waitForOtherUpload returns at once if no other upload runs. It reports whether the gateway has answered one.
// All uploads of the group must have ctx.
func (g *uploadGroup) waitForOtherUpload(ctx context.Context) (isAnswered bool) {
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
	case isAnswered = <-waiter:
	case <-ctx.Done():
	}
	return isAnswered
}
