package main

import (
	"context"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

type revokeCommand struct {
	changeFlags

	Role       string `arg:"" enum:"node,gateway,edge,admin" help:"node, gateway, edge, or admin for another operator."`
	ID         string `arg:"" help:"Name under which it enrolled."`
	ShouldWait bool   `name:"wait" help:"Return when the data of a revoked node is rebuilt."`
}

func (c *revokeCommand) Help() string {
	return "A gateway's writer key is retired too. A node is removed, and the other nodes rebuild its data; " +
		"to retire a healthy node, use 'gimbal nodes remove', which copies the data first."
}

func (c *revokeCommand) Run(ctx context.Context, g *globals) error {
	role, err := identity.ParseRole(c.Role)
	if err != nil {
		return err
	}
	change := control.Change{Revoke: []identity.Peer{{Role: role, ID: c.ID}}}
	if role == identity.RoleNode {
		change.Remove = []committee.NodeID{committee.NodeID(c.ID)}
	}
	return c.applyChange(ctx, g, change, c.ShouldWait)
}
