// Package daemon wires one controller, node, gateway or edge to the real disk, network and clock.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/logwriter"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// Entries of a process's directory.
const (
	IdentityDirectory = "identity"
	DataDirectory     = "data"
	// GenesisFile holds a controller's control.Genesis.
	GenesisFile = "genesis"
)

// Config holds the settings that all roles share.
type Config struct {
	config.File

	ControllerAddresses []string `name:"controller" placeholder:"HOST:PORT" help:"Addresses of all controllers."`
	DataDirectory       string   `name:"data-dir" placeholder:"DIR" help:"Directory for stored data (default: DIR/data)."`
	MetricsListen       string   `placeholder:"HOST:PORT" help:"Address for metrics, profiles and health checks (default: 127.0.0.1 and the --listen port plus 1000)."`
	ThreadCount         uint16   `name:"threads" placeholder:"N" help:"Maximum number of cores to use (default: all)."`
	LogLevel            string   `default:"info" enum:"debug,info,warn,error" help:"Lowest level to log: debug, info, warn or error."`
	LogFormat           string   `default:"text" enum:"text,json" help:"Format of the log on standard error: text or json."`

	isDataDirectoryAdopted bool // set only by a node
}

func (c Config) checkAddresses() error { return config.CheckControllerAddresses(c.ControllerAddresses) }

// process holds what every role needs.
type process struct {
	config            Config
	identity          *identity.Identity
	identityDirectory string
	logger            *slog.Logger
	registry          *prometheus.Registry
	// group runs the process's services. The first error cancels the context that run receives.
	group *errgroup.Group
}

// runProcess loads and locks directory, then calls run. run must return soon after its context ends.
func runProcess(ctx context.Context, directory string, role identity.Role, config Config, run func(context.Context, *process) error) error {
	self, err := LoadIdentity(directory)
	if err != nil {
		return err
	}
	if self.Peer.Role != role {
		return fmt.Errorf("%s belongs to %s, expected the directory of a %s", directory, self.Peer, role)
	}
	if err := config.checkAddresses(); err != nil {
		return err
	}
	if config.DataDirectory == "" {
		config.DataDirectory = filepath.Join(directory, DataDirectory)
	}
	locks, err := claimDirectories(self, directory, config.DataDirectory, config.isDataDirectoryAdopted)
	defer locks.release()
	if err != nil {
		return err
	}
	if config.ThreadCount > 0 {
		runtime.GOMAXPROCS(int(config.ThreadCount))
	}
	p := &process{
		config: config, identity: self, identityDirectory: filepath.Join(directory, IdentityDirectory),
		logger: newLogger(config).With("process", self.Peer.String()), registry: newRegistry(self),
	}
	slog.SetDefault(p.logger)
	p.group, ctx = errgroup.WithContext(ctx)
	p.group.Go(func() error { return p.maintainCertificate(ctx) })
	p.group.Go(func() error { return run(ctx, p) })
	if err := p.group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	p.logger.Info("stopped")
	return nil
}

// LoadIdentity loads the identity in the directory of a process or an operator.
func LoadIdentity(directory string) (*identity.Identity, error) {
	self, err := identity.Load(filepath.Join(directory, IdentityDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s holds no identity (set --dir, or create one with gimbal up, init or enroll): %w", directory, err)
	}
	return self, err
}

// GetListenAddress returns the address to bind in order to be reached at address. For a host name that is
// every interface: a machine often resolves its own name to loopback, and etcd binds only IP addresses.
func GetListenAddress(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && host != "localhost" && net.ParseIP(host) == nil {
		return net.JoinHostPort("0.0.0.0", port)
	}
	return address
}

func newLogger(config Config) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(config.LogLevel)) // The flag parser has checked the name.
	options := &slog.HandlerOptions{Level: level}
	if config.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(logwriter.New(os.Stderr), options))
	}
	return slog.New(slog.NewTextHandler(logwriter.New(os.Stderr), options))
}

func (p *process) newAgent(disk vfs.FS) (*membership.Agent, error) {
	agent, err := membership.NewAgent(membership.Config{
		FS: disk, Directory: filepath.Join(p.config.DataDirectory, membershipDirectory),
		ClusterKey: p.identity.ClusterKey, Self: p.identity.Peer, Logger: p.logger,
		Gatherer:   p.registry,
		Controller: control.NewClient(p.identity, p.config.ControllerAddresses),
	})
	if err != nil {
		return nil, err
	}
	p.identity.SetPeerCheck(agent.CheckCredential)
	p.identity.SetFormatSource(func() int { return agent.GetCommittee().GetFormat() })
	return agent, nil
}
