package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

type upCommand struct {
	cluster.UpFlags

	LinkMbit float64 `default:"0" help:"Cap of each node's link in each direction, in Mbit/s; 0 is uncapped."`
}

func (c *upCommand) Run(ctx context.Context, g *globals, logger *slog.Logger) (err error) {
	if err := network.ValidateRate(c.LinkMbit); err != nil {
		return err
	}
	size, params, _, err := c.Resolve(g.Directory)
	if err != nil {
		return err
	}
	if err := network.Isolate(); err != nil {
		return err
	}
	networkConfig := network.Config{Subnet: network.DefaultSubnet}
	lab, err := testbed.Start(ctx, testbed.Config{
		Directory: g.Directory, Size: size, Params: params, Network: networkConfig, Layout: cmp.Or(c.Layout, membership.LayoutLean),
		Executable: g.Executable, EpochDuration: c.EpochDuration, TombstoneRetention: c.TombstoneRetention,
		CacheBytes: (*int64)(c.CacheBytes), GatewayListen: c.Listen,
		DiskCacheBytes: (*int64)(c.DiskCacheBytes),
		Logger:         logger,
		EditCommand: func(peer identity.Peer, command []string) []string {
			if peer.Role == identity.RoleGateway { // The controllers would not announce a loopback address, as --listen has by default.
				command = append(command, "--fill-listen", netip.AddrPortFrom(networkConfig.GetRouterAddress(), 0).String())
			}
			return command
		},
	})
	if err != nil {
		if ctx.Err() != nil {
			return nil // A signal during start-up is a normal stop.
		}
		return err
	}
	defer func() { err = errors.Join(err, lab.Close()) }()
	if err := lab.Network.SetRate(c.LinkMbit); err != nil {
		return err
	}
	if err := lab.WriteManifest(); err != nil {
		return err
	}
	fmt.Printf("The lab is up in %s. Its network is isolated; run clients inside it:\n  gimbal-lab --dir %[1]q exec -- curl %s/v1/committee\n",
		lab.Cluster.Directory, lab.Cluster.GetManifest().Gateways[0].URL)
	<-ctx.Done()
	return nil
}
