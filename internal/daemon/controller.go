package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/version"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/etcdstore"
	"github.com/vanterra/gimbal/internal/control/statuspage"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// auditFile lies outside the data directory, which a controller may discard.
const auditFile = "audit.log"

// ControllerConfig holds the settings of a controller.
type ControllerConfig struct {
	Config

	Listen             string        `default:":7400" placeholder:"HOST:PORT" help:"Address for nodes, gateways and operators (default: ${default})."`
	PeerAddresses      []string      `name:"peer" placeholder:"HOST:PORT" help:"Raft addresses of all controllers. Here and in --controller, c0 comes first, then c1, and so on."`
	PeerListen         string        `placeholder:"IP:PORT" help:"Address to bind for Raft (default: this controller's --peer address, or every interface if that has a host name)."`
	EpochDuration      time.Duration `name:"epoch" default:"1h" help:"Time between scheduled rotations; 0 disables them."`
	EvictionTimeout    time.Duration `default:"10m" help:"How long a node may be down before its slots move to others."`
	TombstoneRetention time.Duration `default:"168h" help:"How long nodes remember a deletion at least. An older disk or backup restores no reference."`
}

// RunController runs the controller in directory until ctx ends.
func RunController(ctx context.Context, directory string, config ControllerConfig) error {
	return runProcess(ctx, directory, identity.RoleController, config.Config, func(ctx context.Context, p *process) error {
		return p.runController(ctx, directory, config)
	})
}

func (p *process) runController(ctx context.Context, directory string, config ControllerConfig) error {
	authority, err := identity.LoadAuthority(p.identityDirectory)
	if err != nil {
		return err
	}
	genesis, err := ReadGenesis(filepath.Join(directory, GenesisFile))
	if err != nil {
		return err
	}
	auditLog, err := os.OpenFile(filepath.Join(directory, auditFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
	if err != nil {
		return fmt.Errorf("open the audit log: %w", err)
	}
	defer auditLog.Close()
	store, err := p.newStateStore(config)
	if err != nil {
		return err
	}
	monitor := store.NewMonitor()
	controller, err := control.New(control.Config{
		StateStore: store, ClusterKey: authority.ClusterKey, Genesis: genesis, PeerAddresses: config.PeerAddresses,
		EpochDuration: config.EpochDuration, EvictionTimeout: config.EvictionTimeout, TombstoneRetention: config.TombstoneRetention,
		GetControllers: monitor.GetControllers,
		GetControllerFormat: func(context.Context) int {
			return monitor.GetLowestFormat(cmp.Or(config.EvictionTimeout, control.DefaultEvictionTimeout))
		},
		Logger: p.logger, Registerer: p.registry,
	})
	if err != nil {
		return err
	}
	store.SetCallerSource(controller)
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	api := http.NewServeMux()
	api.Handle("/", controller.NewAuditHandler(auditLog))
	api.Handle(etcdstore.PathPrefix, store)
	api.Handle("POST "+renewalPath, newRenewalHandler(authority, control.NewClient(p.identity, config.ControllerAddresses)))
	p.startServer(ctx, newHTTPSListener(listener, p.identity.GetServerTLSConfig()), api)
	metrics, err := p.startMetrics(ctx, config.Listen, store.IsInQuorum)
	if err != nil {
		return err
	}
	statuspage.Register(metrics, control.NewClient(p.identity, config.ControllerAddresses).GetLiveStatus)
	p.group.Go(func() error { return store.Run(ctx) })
	p.group.Go(func() error { return monitor.Run(ctx) })
	return controller.Run(ctx)
}

// ReadGenesis parses a controller's GenesisFile.
func ReadGenesis(path string) (genesis control.Genesis, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return genesis, err
	}
	if err := codec.Unmarshal(content, &genesis); err != nil {
		return genesis, fmt.Errorf("parse %s: %w", path, err)
	}
	return genesis, nil
}

func (p *process) newStateStore(config ControllerConfig) (*etcdstore.Store, error) {
	if len(config.PeerAddresses) != len(config.ControllerAddresses) {
		return nil, fmt.Errorf("--peer has %d addresses and --controller has %d, expected one of each per controller",
			len(config.PeerAddresses), len(config.ControllerAddresses))
	}
	var members []etcdstore.Member
	for i, address := range config.ControllerAddresses {
		members = append(members, etcdstore.Member{ID: "c" + strconv.Itoa(i), APIAddress: address, PeerAddress: config.PeerAddresses[i]})
		if members[i].ID == p.identity.Peer.ID && config.PeerListen == "" {
			config.PeerListen = GetListenAddress(config.PeerAddresses[i])
		}
	}
	return etcdstore.New(etcdstore.Config{
		Identity: p.identity, IdentityDirectory: p.identityDirectory, DataDirectory: p.config.DataDirectory,
		Members: members, ListenAddress: config.PeerListen, Version: version.GetVersion(), Logger: p.logger,
		GetStateFormat: func(state []byte) int { return control.GetStateFormat(state, p.identity.ClusterKey) },
	})
}
