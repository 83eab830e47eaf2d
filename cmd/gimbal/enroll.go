package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/identity"
)

type enrollCommand struct {
	Request enrollRequestCommand `cmd:"" help:"On the new machine: generate keys in DIR and print a request."`
	Approve enrollApproveCommand `cmd:"" help:"As the operator: add the requesting process to the cluster and print its grant."`
	Accept  enrollAcceptCommand  `cmd:"" help:"On the new machine: install the grant in DIR."`
}

type enrollRequestCommand struct {
	Role      string `arg:"" enum:"node,gateway,admin" help:"node, gateway, or admin for another operator."`
	ID        string `arg:"" help:"Name of the process: lower-case letters, digits and hyphens."`
	Address   string `placeholder:"HOST:PORT" help:"Address at which others reach the node, or on which the gateway listens."`
	Listen    string `env:"-" placeholder:"HOST:PORT" help:"Address to bind, if it differs from --address."`
	Zone      string `help:"Failure domain of the node, such as a rack or a data centre."`
	Weight    int    `default:"100" help:"The node's relative share of the data."`
	IsStandby bool   `name:"standby" env:"-" help:"Make the node a standby in 'gimbal init'. An approved node always starts as one."`
}

func (c *enrollRequestCommand) Run(g *globals) error {
	role, err := identity.ParseRole(c.Role)
	if err != nil {
		return err
	}
	if c.Weight < 1 {
		return fmt.Errorf("--weight is %d, expected at least 1", c.Weight)
	}
	request, err := cluster.NewRequest(g.Directory, role, cluster.ProcessSpec{
		ID: c.ID, Address: c.Address, Listen: c.Listen, Zone: c.Zone, Weight: c.Weight, IsStandby: c.IsStandby,
	})
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(request)
}

type enrollApproveCommand struct {
	operatorFlags

	Path          string `arg:"" name:"request" default:"-" help:"File with the request; - is standard input."`
	ShouldReplace bool   `name:"replace" env:"-" help:"Accept new keys for a node that is already a member."`
}

func (c *enrollApproveCommand) Run(ctx context.Context, g *globals) error {
	request, err := readInputFile(c.Path, cluster.ReadRequest)
	if err != nil {
		return err
	}
	self, err := c.loadIdentity(g)
	if err != nil {
		return err
	}
	authority, err := identity.LoadAuthority(filepath.Join(g.Directory, daemon.IdentityDirectory))
	if err != nil {
		return fmt.Errorf("only the directory from gimbal init can approve requests: %w", err)
	}
	grant, err := cluster.NewGrant(authority, request.GetPeer().Role, request.ProcessSpec, c.ControllerAddresses)
	if err != nil {
		return err
	}
	if err := c.registerProcess(ctx, self, request); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Approved", request.GetPeer())
	return json.NewEncoder(os.Stdout).Encode(grant)
}

// registerProcess adds a node as a standby member, or a gateway's writer key, to the committee.
func (c *enrollApproveCommand) registerProcess(ctx context.Context, self *identity.Identity, request cluster.Request) error {
	client := control.NewClient(self, c.ControllerAddresses)
	var change control.Change
	switch request.GetPeer().Role {
	case identity.RoleGateway:
		change.AddWriterKeys = []committee.WriterKey{{PublicKey: request.Keys.SigningKey}}
	case identity.RoleNode:
		current, err := fetchCommittee(ctx, client, self)
		if err != nil {
			return err
		}
		added := request.GetMember()
		for _, member := range current.Members {
			if member.ID == added.ID && !member.SigningKey.Equal(added.SigningKey) && !c.ShouldReplace {
				return fmt.Errorf("node %s is already a member with other keys: choose another ID, or pass --replace", added.ID)
			}
			if member.ID != added.ID && member.Address == added.Address && !member.Lost {
				return fmt.Errorf("node %s already has the address %s", member.ID, member.Address)
			}
		}
		change.AddNodes = []committee.Member{added}
	default:
		return nil
	}
	_, err := client.ApplyChange(ctx, change)
	return err
}

type enrollAcceptCommand struct {
	Path string `arg:"" name:"grant" default:"-" help:"File with the grant; - is standard input."`
}

func (c *enrollAcceptCommand) Run(g *globals) error {
	peer, err := readInputFile(c.Path, func(grant io.Reader) (identity.Peer, error) { return cluster.AcceptGrant(g.Directory, grant) })
	if err == nil {
		fmt.Printf("Enrolled %s in %s\n", peer, g.Directory)
	}
	return err
}

// readInputFile parses the file at path, or standard input if path is "-".
func readInputFile[Result any](path string, parse func(io.Reader) (Result, error)) (result Result, err error) {
	if path == "-" {
		return parse(os.Stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	if result, err = parse(file); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return result, err
}
