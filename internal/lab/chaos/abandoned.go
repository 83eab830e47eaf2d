package chaos

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/lab/history"
)

const (
	// abandonTimeout is how long a client waits for the paused gateway before it continues at another.
	abandonTimeout = 500 * time.Millisecond
	// abandonedWriteCount exceeds writeWindow, so that the load leaves some of these blobs unchanged.
	abandonedWriteCount = 2 * writeWindow
)

// abandonWrites leaves writes in the sockets of the phase's paused gateway or edge. Each client times out, and sends a
// conflicting write to another gateway. The reads at the end of the run show whether a late write has undone it.
func (s *scheduler) abandonWrites(ctx context.Context) error {
	w := s.workload
	pausedGateway := slices.IndexFunc(w.gateways, func(g *recordedGateway) bool { return g.id == s.faults[0].process.Peer.ID })
	var clients sync.WaitGroup
	defer clients.Wait()
	for index := range abandonedWriteCount {
		content := w.generateContent(w.addBlob(drawSmallSize(s.random)))
		put := history.Operation{Kind: history.Put, Owner: w.owners[0], Gateway: (pausedGateway + 1) % len(w.gateways)}
		privatePut, deletion, publication := put, put, put
		privatePut.IsPrivate, deletion.Kind, publication.Kind = true, history.Delete, history.Publish
		steps := []struct {
			first, abandoned history.Operation
			later            []history.Operation
		}{
			{put, deletion, []history.Operation{deletion, put}},
			{put, put, []history.Operation{deletion}},
			{privatePut, publication, []history.Operation{deletion, privatePut}},
		}[index%3]
		clients.Go(func() {
			w.sendUntilAnswered(ctx, steps.first, content, nil)
			abandonContext, cancel := context.WithTimeout(ctx, abandonTimeout)
			defer cancel()
			steps.abandoned.Gateway = pausedGateway
			w.sendRequest(abandonContext, steps.abandoned, content, nil)
			for _, operation := range steps.later {
				w.sendUntilAnswered(ctx, operation, content, nil)
			}
		})
	}
	return nil
}
