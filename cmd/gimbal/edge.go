package main

import (
	"context"
	"errors"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

type edgeCommand struct {
	daemon.EdgeConfig
}

func (c *edgeCommand) Run(ctx context.Context, g *globals) error {
	return daemon.RunEdge(ctx, g.Directory, c.EdgeConfig)
}

// registerEdge lists the edge of request, and returns the epoch of its enrollment.
func registerEdge(ctx context.Context, client *control.Client, request cluster.Request, shouldReplace bool) (uint64, error) {
	if !request.HasValidSignature() {
		return 0, errors.New("the request is not signed by its key: make it again with 'gimbal enroll request'")
	}
	if shouldReplace {
		edges, err := client.ListEdges(ctx)
		if _, isListed := edges[request.ID]; isListed {
			_, err = client.ApplyChange(ctx, control.Change{Revoke: []identity.Peer{request.GetPeer()}, IsReplacement: true})
		}
		if err != nil {
			return 0, err
		}
	}
	return client.EnrollEdge(ctx, control.EdgeEnrollment{ID: request.ID, KeyHash: blob.Sum(request.Keys.SigningKey)})
}
