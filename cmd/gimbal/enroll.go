package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

type enrollCommand struct {
	Request enrollRequestCommand `cmd:"" help:"On the new machine: generate keys in DIR and print a request."`
	Approve enrollApproveCommand `cmd:"" help:"As the operator: add the requesting process to the cluster and print its grant."`
	Accept  enrollAcceptCommand  `cmd:"" help:"On the new machine: install the grant in DIR."`

	Controllers enrollControllersCommand `cmd:"" help:"As the operator: write the controllers' directories for a new list of addresses."`
	Recover     enrollRecoverCommand     `cmd:"" help:"Recreate the operator's directory in DIR from a controller's."`
}

type enrollRequestCommand struct {
	Role      string `arg:"" enum:"node,gateway,edge,admin" help:"node, gateway, edge, or admin for another operator."`
	ID        string `arg:"" help:"Name of the process: lower-case letters, digits and hyphens."`
	Address   string `placeholder:"HOST:PORT" help:"Address at which others reach the node, or on which the gateway or edge listens."`
	Listen    string `env:"-" placeholder:"HOST:PORT" help:"Address to bind, if it differs from --address."`
	Zone      string `help:"Failure domain of the node, such as a rack or a data centre."`
	Host      string `env:"-" help:"Name of the machine (default: the host in --address)."`
	Weight    *int   `help:"The node's relative share of the data (default: 100)."`
	IsStandby bool   `name:"standby" env:"-" help:"Make the node a standby in 'gimbal init'. An approved node always starts as one."`
}

func (c *enrollRequestCommand) Help() string {
	return "A node that is already a member keeps its zone, host and weight unless the request names new ones."
}

func (c *enrollRequestCommand) Run(g *globals) error {
	role, err := identity.ParseRole(c.Role)
	if err != nil {
		return err
	}
	var weight int
	if c.Weight != nil {
		if weight = *c.Weight; weight < 1 {
			return fmt.Errorf("--weight is %d, expected at least 1", weight)
		}
	}
	request, err := cluster.NewRequest(g.Directory, role, cluster.ProcessSpec{
		ID: c.ID, Address: c.Address, Listen: c.Listen, Zone: c.Zone, Host: c.Host, Weight: weight, IsStandby: c.IsStandby,
	})
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(request)
}

type enrollApproveCommand struct {
	operatorFlags

	Path          string `arg:"" name:"request" default:"-" help:"File with the request; - is standard input."`
	ShouldReplace bool   `name:"replace" xor:"keys" env:"-" help:"Accept new keys for a name that is already enrolled, and revoke its earlier certificates."`
	IsReadOnly    bool   `name:"read-only" xor:"keys" env:"-" help:"Let a node that lost its keys serve reads with new ones, without a revocation. It needs no epoch."`
	IsForced      bool   `name:"force" env:"-" help:"Approve new keys or a new address even if reads or writes stop until the process runs with them."`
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
	// Signing checks the keys, so a malformed request changes nothing in the cluster.
	credential := identity.Credential{Peer: request.GetPeer()}
	if _, err := authority.SignKeys(credential, *request.Keys); err != nil {
		return err
	}
	client := control.NewClient(self, c.ControllerAddresses)
	if credential.Peer.Role == identity.RoleAdmin && !c.IsReadOnly {
		credential.EnrollmentEpoch, err = registerAdmin(ctx, client, credential.Peer, request.Keys.TLSKey, c.ShouldReplace)
	} else {
		credential.EnrollmentEpoch, err = c.registerProcess(ctx, client, request)
	}
	if err != nil {
		return err
	}
	grant, err := cluster.NewGrant(authority, credential, request.ProcessSpec, c.ControllerAddresses)
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Approved", request.GetPeer())
	return json.NewEncoder(os.Stdout).Encode(grant)
}

// registerProcess adds a node as a standby member, or a gateway's writer key, to the committee, or lists an edge.
// It returns the epoch of the enrollment.
func (c *enrollApproveCommand) registerProcess(ctx context.Context, client *control.Client, request cluster.Request) (uint64, error) {
	if request.GetPeer().Role == identity.RoleEdge && !c.IsReadOnly {
		return registerEdge(ctx, client, request, c.ShouldReplace)
	}
	current, err := client.GetStoredCommittee(ctx)
	if err != nil {
		return 0, err
	}
	change, peer := control.Change{IsReadOnly: c.IsReadOnly, IsForced: c.IsForced}, request.GetPeer()
	var earlier earlierEnrollment
	switch peer.Role {
	case identity.RoleGateway:
		added := committee.WriterKey{PublicKey: request.Keys.SigningKey, Gateway: peer.ID}
		if earlier, err = checkWriterKey(current, added); !earlier.isReadOnly {
			change.AddWriterKeys = []committee.WriterKey{added}
		}
		if err == nil && earlier.exists && !earlier.hasSameKey && !earlier.hasOtherKeys && !c.ShouldReplace {
			// The committee does not show whether a retired key enrolled after the revocation of its name.
			earlier.hasOtherKeys, err = isGatewayEnrolled(ctx, client, peer.ID)
		}
	case identity.RoleNode:
		known, isMember := current.GetMember(committee.NodeID(peer.ID))
		request.Zone, request.Host = cmp.Or(request.Zone, known.Zone), cmp.Or(request.Host, known.Host)
		change.AddNodes = []committee.Member{request.GetMember()}
		if isMember {
			change.AddNodes[0].Weight = cmp.Or(request.Weight, known.Weight)
		}
		if earlier, err = checkMember(current, change.AddNodes[0]); c.IsReadOnly {
			// An unchanged member is approved without an epoch.
			change.AddNodes[0].SigningKey = known.SigningKey
		}
	}
	switch {
	case err != nil:
		return 0, err
	case c.IsReadOnly && (peer.Role != identity.RoleNode || !earlier.hasOtherKeys):
		return 0, fmt.Errorf("--read-only needs a node that is a member with other keys, which %s is not", peer)
	case c.ShouldReplace && earlier.exists:
		change.Revoke = []identity.Peer{peer}
	case earlier.hasOtherKeys && !c.IsReadOnly:
		return 0, fmt.Errorf("%s is already a member with other keys: choose another ID, or pass --replace to revoke them", peer)
	case earlier.hasSameKey && !request.HasValidSignature():
		return 0, fmt.Errorf("%s is already a member, and its key has not signed this request: "+
			"make the request with this version of gimbal, or pass --replace to revoke its certificates", peer)
	case earlier.isReadOnly:
		return client.GetEnrollmentEpoch(ctx, peer)
	}
	result, err := client.ApplyChange(ctx, change)
	if errors.Is(err, control.ErrUnavailable) && c.ShouldReplace && peer.Role == identity.RoleNode && earlier.hasOtherKeys {
		err = fmt.Errorf("%w; if nodes cannot start because they lost their keys, approve them with --read-only first", err)
	}
	return result.Epoch, err
}

// earlierEnrollment is what a committee shows of the name in a request.
type earlierEnrollment struct {
	exists bool
	// hasSameKey means that the name has the request's signing key, and hasOtherKeys that it has another in use.
	hasSameKey, hasOtherKeys bool
	// isReadOnly means that the request's key is a retired writer key of a gateway that was never revoked.
	isReadOnly bool
}

// checkMember looks up the node in current, and fails if its address is taken.
func checkMember(current *committee.Committee, added committee.Member) (earlierEnrollment, error) {
	for _, member := range current.Members {
		if member.ID != added.ID && member.Address == added.Address && !member.Lost {
			return earlierEnrollment{}, fmt.Errorf("node %s already has the address %s", member.ID, member.Address)
		}
	}
	member, isMember := current.GetMember(added.ID)
	isSame := member.SigningKey.Equal(added.SigningKey)
	return earlierEnrollment{exists: isMember, hasSameKey: isSame, hasOtherKeys: isMember && !isSame}, nil
}

// checkWriterKey looks up the gateway in current, and fails if added is unusable.
func checkWriterKey(current *committee.Committee, added committee.WriterKey) (earlier earlierEnrollment, _ error) {
	// Retiring a key revokes no certificate.
	wasRevoked := current.GetRevocationEpoch(identity.RoleGateway.String(), added.Gateway) > 0
	for _, key := range current.WriterKeys {
		isSame, isRevoked := key.PublicKey.Equal(added.PublicKey), key.Retired && wasRevoked
		switch {
		case isSame && (isRevoked || key.Gateway != added.Gateway):
			return earlier, errors.New("the request's writer key is retired or belongs to another gateway: make the request in a new directory")
		case isSame:
			return earlierEnrollment{exists: true, hasSameKey: true, isReadOnly: key.Retired}, nil
		case key.Gateway == added.Gateway:
			earlier.exists, earlier.hasOtherKeys = true, earlier.hasOtherKeys || !isRevoked
		}
	}
	return earlier, nil
}

// isGatewayEnrolled reports whether the status lists the gateway id, as it does until a revocation, even if it is down.
func isGatewayEnrolled(ctx context.Context, client *control.Client, id string) (bool, error) {
	status, err := client.GetStatus(ctx)
	return slices.ContainsFunc(status.Gateways, func(gateway health.Gateway) bool { return gateway.ID == id }), err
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
