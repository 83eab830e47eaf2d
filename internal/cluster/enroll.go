package cluster

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vanterra/gimbal/internal/base/textfile"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// GrantFile is where Create leaves the Grant of a process that holds its own keys.
	GrantFile = "grant.json"

	requestFormat   = "gimbal-request-1"
	grantFormat     = "gimbal-grant-1"
	maxDocumentSize = 64 << 10
)

// Request asks for a process to join a cluster. It holds no secret.
type Request struct {
	Format string `json:"format"`
	Role   string `json:"role"`
	ProcessSpec
	// Signature binds the name, the address and the TLS key to the signing key. Earlier releases omit it.
	Signature []byte `json:"signature,omitempty"`
}

// Grant answers a Request. It holds no secret.
type Grant struct {
	Format string `json:"format"`
	identity.Grant
	// Settings are the content of the process's first configuration file.
	Settings map[string]any `json:"settings"`
}

// NewRequest generates the keys of process in directory, or reuses those already there.
func NewRequest(directory string, role identity.Role, process ProcessSpec) (Request, error) {
	request := Request{Format: requestFormat, Role: role.String(), ProcessSpec: process}
	request.Keys = &identity.PublicKeys{}
	if err := request.validate(); err != nil {
		return Request{}, err
	}
	if existing, err := daemon.LoadIdentity(directory); err == nil && existing.Peer != request.GetPeer() {
		return Request{}, fmt.Errorf("%s already belongs to %s: choose another --dir", directory, existing.Peer)
	}
	identityDirectory := filepath.Join(directory, daemon.IdentityDirectory)
	var err error
	if *request.Keys, err = identity.CreateKeys(identityDirectory); err == nil {
		request.Signature, err = identity.SignMessage(identityDirectory, request.getSignedMessage())
	}
	return request, err
}

func (r Request) getSignedMessage() []byte {
	return fmt.Appendf(nil, "%s %q %q %q %x", requestFormat, r.Role, r.ID, r.Address, r.Keys.TLSKey)
}

// HasValidSignature reports whether the holder of the signing key made the request.
func (r Request) HasValidSignature() bool {
	return len(r.Keys.SigningKey) == ed25519.PublicKeySize && ed25519.Verify(r.Keys.SigningKey, r.getSignedMessage(), r.Signature)
}

// ReadRequest parses and validates the JSON form of a Request.
func ReadRequest(reader io.Reader) (request Request, err error) {
	if err := readDocument(reader, requestFormat, &request); err != nil {
		return request, err
	}
	return request, request.validate()
}

// GetPeer returns the name that the request asks for.
func (r Request) GetPeer() identity.Peer {
	role, _ := identity.ParseRole(r.Role)
	return identity.Peer{Role: role, ID: r.ID}
}

func (r Request) validate() error {
	peer := r.GetPeer()
	switch {
	case peer.Role == 0 || peer.Role == identity.RoleController:
		return fmt.Errorf("role is %q, expected node, gateway, edge or admin", r.Role)
	case peer.HoldsAuthority():
		return fmt.Errorf("the name %s is reserved for the directory from gimbal init", peer)
	case r.Keys == nil:
		return errors.New("the request has no keys")
	case r.Weight < 0 || r.Weight > committee.MaxWeight:
		return fmt.Errorf("weight is %d, expected 1 to %d", r.Weight, committee.MaxWeight)
	case peer.Role == identity.RoleNode:
		if err := ValidateAddress(r.Address); err != nil {
			return fmt.Errorf("a node needs --address: %w", err)
		}
	}
	for _, address := range []string{r.Address, r.Listen} {
		if _, _, err := config.SplitAddress(address); address != "" && err != nil {
			return err
		}
	}
	return peer.Validate()
}

// GetMember returns the committee's entry for a node whose Keys are set.
func (p ProcessSpec) GetMember() committee.Member {
	return committee.Member{
		ID: committee.NodeID(p.ID), Address: p.Address, Zone: p.Zone, Host: p.Host,
		Weight: cmp.Or(p.Weight, DefaultWeight), SigningKey: p.Keys.SigningKey,
	}
}

// NewGrant certifies the keys of process. It does not make the process a member.
func NewGrant(authority *identity.Authority, credential identity.Credential, process ProcessSpec, controllerAddresses []string) (Grant, error) {
	grant, err := authority.SignKeys(credential, *process.Keys)
	return Grant{Format: grantFormat, Grant: grant, Settings: getSettings(process, controllerAddresses)}, err
}

// AcceptGrant reads the JSON form of a Grant and completes the directory that NewRequest prepared.
// It keeps an existing configuration file.
func AcceptGrant(directory string, reader io.Reader) (identity.Peer, error) {
	var grant Grant
	if err := readDocument(reader, grantFormat, &grant); err != nil {
		return identity.Peer{}, err
	}
	self, err := identity.AcceptGrant(filepath.Join(directory, daemon.IdentityDirectory), grant.Grant)
	if err != nil {
		return identity.Peer{}, fmt.Errorf("the grant does not answer a request made in %s: %w", directory, err)
	}
	if _, err := os.Stat(filepath.Join(directory, config.FileName)); errors.Is(err, fs.ErrNotExist) {
		return self.Peer, config.Write(directory, grant.Settings)
	}
	return self.Peer, nil
}

func readDocument(reader io.Reader, expectedFormat string, document any) error {
	content, err := io.ReadAll(io.LimitReader(textfile.NewReader(reader), maxDocumentSize+1))
	if err != nil {
		return err
	}
	var header struct{ Format string }
	if len(content) > maxDocumentSize || json.Unmarshal(content, &header) != nil || header.Format != expectedFormat {
		return fmt.Errorf("the input is not a JSON document of at most %d bytes with the format %q", maxDocumentSize, expectedFormat)
	}
	return json.Unmarshal(content, document)
}
