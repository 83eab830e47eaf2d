// Package identity issues, stores and checks the certificates and keys of a cluster's processes.
package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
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
)

var roleNames = []string{RoleController: "controller", RoleNode: "node", RoleGateway: "gateway", RoleAdmin: "admin"}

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
		return 0, fmt.Errorf("unknown role %q: expected controller, node, gateway or admin", name)
	}
	return Role(index), nil
}

// Peer names one process. IDs are unique within a role.
type Peer struct {
	Role Role
	ID   string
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
	if len(state.VerifiedChains) == 0 {
		return Peer{}, errors.New("the connection has no verified certificate")
	}
	return parsePeer(state.VerifiedChains[0][0])
}

func parsePeer(certificate *x509.Certificate) (Peer, error) {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 {
		return Peer{}, fmt.Errorf("certificate %q names %d roles, expected 1", certificate.Subject, len(units))
	}
	role, err := ParseRole(units[0])
	if err != nil {
		return Peer{}, err
	}
	peer := Peer{Role: role, ID: certificate.Subject.CommonName}
	return peer, peer.Validate()
}
