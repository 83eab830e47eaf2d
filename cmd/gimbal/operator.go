package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// operatorFlags are embedded in every command that talks to the controllers.
type operatorFlags struct {
	config.File

	ControllerAddresses []string `name:"controller" placeholder:"HOST:PORT" help:"Addresses of the controllers."`
}

// loadIdentity returns the operator's identity, after renewing its certificate if that is due.
func (f operatorFlags) loadIdentity(g *globals) (*identity.Identity, error) {
	self, err := daemon.LoadIdentity(g.Directory)
	if err != nil {
		return nil, err
	}
	if self.Peer.Role != identity.RoleAdmin {
		return nil, fmt.Errorf("%s belongs to %s, expected an operator's directory", g.Directory, self.Peer)
	}
	if err := config.CheckControllerAddresses(f.ControllerAddresses); err != nil {
		return nil, err
	}
	if self.IsRenewalDue(time.Now()) {
		identityDirectory := filepath.Join(g.Directory, daemon.IdentityDirectory)
		if err := daemon.RenewCertificate(context.Background(), self, identityDirectory, f.ControllerAddresses); err != nil {
			fmt.Fprintln(os.Stderr, "gimbal: warning:", err)
		}
	}
	return self, nil
}

func (f operatorFlags) newClient(g *globals) (*control.Client, error) {
	self, err := f.loadIdentity(g)
	if err != nil {
		return nil, err
	}
	return control.NewClient(self, f.ControllerAddresses), nil
}
