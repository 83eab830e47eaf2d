// Package identity issues, stores and checks the certificates and keys of a cluster's processes.
package identity

import (
	"crypto/tls"
	"fmt"
	"regexp"
	"slices"
)

// Role determines which internal calls a process may make.
type Role uint8

// The roles. The zero value is invalid.
const (
	RoleController Role = iota + 1
	RoleNode
	RoleGateway
	RoleAdmin
	RoleEdge
)

var roleNames = []string{RoleController: "controller", RoleNode: "node", RoleGateway: "gateway", RoleAdmin: "admin", RoleEdge: "edge"}

// String returns the name of the role as it appears in certificates.
func (r Role) String() string {
	if r == 0 || int(r) >= len(roleNames) {
		return fmt.Sprintf("Role(%d)", uint8(r))
	}
	return roleNames[r]
}

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, name)
	if index < 1 {
		return 0, fmt.Errorf("unknown role %q: expected controller, node, gateway, edge or admin", name)
	}
	return Role(index), nil
}

// Peer names one process. IDs are unique within a role.
type Peer struct {
	Role Role
	ID   string
}

// RootOperator is the operator whose directory gimbal init creates.
var RootOperator = Peer{Role: RoleAdmin, ID: "admin"}

// HoldsAuthority reports whether p has the cluster's private keys, and so can certify itself.
func (p Peer) HoldsAuthority() bool {
	return p.Role == RoleController || p == RootOperator
}

// String returns "role/ID".
func (p Peer) String() string {
	return p.Role.String() + "/" + p.ID
}

// An ID is a DNS label, because it is part of the certificate's server name.
var idPattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// Validate returns an error unless a certificate can name p.
func (p Peer) Validate() error {
	if _, err := ParseRole(p.Role.String()); err != nil {
		return err
	}
	if !idPattern.MatchString(p.ID) {
		return fmt.Errorf("invalid %s ID %q: expected 1 to 63 lower-case letters, digits and inner hyphens", p.Role, p.ID)
	}
	return nil
}

// GetServerName returns the DNS name that the certificate of p is valid for, whatever its address.
// With an empty ID it returns the name that all certificates of the role share.
func (p Peer) GetServerName() string {
	roleName := p.Role.String() + ".gimbal.internal"
	if p.ID == "" {
		return roleName
	}
	return p.ID + "." + roleName
}

// GetPeer returns the authenticated remote process of a completed handshake.
func GetPeer(state tls.ConnectionState) (Peer, error) {
	credential, err := GetCredential(state)
	return credential.Peer, err
}
