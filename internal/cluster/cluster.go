package cluster

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/port"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// Cluster runs the processes of a cluster directory as children.
type Cluster struct {
	// Directory is absolute.
	Directory  string
	Spec       Spec
	Token      string
	ClusterKey ed25519.PublicKey
	Admin      *control.Client

	lock         io.Closer
	logger       *slog.Logger
	processes    []*Process
	reservations []*port.Reservation
	// s3 is nil unless StartS3 was called.
	s3    *Process
	s3Key S3Key
}

// StartOptions apply to one run of a cluster. The zero value runs every process with its configuration file.
type StartOptions struct {
	// Executable is the path of gimbal. Empty means this program.
	Executable string
	// EpochDuration, TombstoneRetention and CacheBytes override the configuration if they are not nil.
	EpochDuration, TombstoneRetention *time.Duration
	CacheBytes                        *int64
	// DiskCacheBytes, unless nil, overrides the configuration of the edges.
	DiskCacheBytes *int64
	// SiteDomain, unless empty, overrides the configuration of the gateways and the edges.
	SiteDomain string
	// GatewayListen overrides the first gateway's address; the others and the edges use the following ports.
	// Port 0 picks free ports.
	GatewayListen string
	// Include selects the processes that run on this machine. Nil selects all.
	Include func(identity.Peer) bool
	// EditCommand returns the command to run instead of the given one. It must exec the process, not fork it.
	EditCommand func(identity.Peer, []string) []string
	// Logger receives unexpected exits.
	Logger *slog.Logger
}

// Open locks the cluster that Create wrote to directory. The caller must call Close.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	spec, err := ReadSpec(directory)
	if err != nil {
		return nil, err
	}
	admin, err := daemon.LoadIdentity(directory)
	if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(filepath.Join(directory, TokenFile))
	if err != nil {
		return nil, err
	}
	lock, err := daemon.LockDirectory(directory, time.Second)
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		Directory: directory, Spec: spec, Token: strings.TrimSpace(string(token)), ClusterKey: admin.ClusterKey,
		Admin: control.NewClient(admin, spec.GetControllerAddresses()), lock: lock,
	}
	// A run that was killed has left its manifest.
	if err := c.removeManifest(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return c, nil
}

// Start launches the processes and returns without waiting for them to serve. Call it once.
func (c *Cluster) Start(options StartOptions) (err error) {
	c.logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Executable == "" {
		options.Executable, err = os.Executable()
	} else {
		options.Executable, err = filepath.Abs(options.Executable)
	}
	if err != nil {
		return err
	}
	if options.GatewayListen != "" {
		if err := c.assignGatewayAddresses(options.GatewayListen); err != nil {
			return err
		}
	}
	nodeThreadCount := c.getThreadCount(options)
	for role, spec := range c.Spec.All() {
		peer := identity.Peer{Role: role, ID: spec.ID}
		if options.Include != nil && !options.Include(peer) {
			continue
		}
		process := c.newProcess(peer, *spec, options, nodeThreadCount)
		if err := process.Start(); err != nil {
			return err
		}
		c.processes = append(c.processes, process)
	}
	return nil
}

func (c *Cluster) newProcess(peer identity.Peer, spec ProcessSpec, options StartOptions, nodeThreadCount int) *Process {
	directory := GetProcessDirectory(c.Directory, peer)
	metricsAddress := cmp.Or(spec.MetricsListen, config.GetDefaultMetricsAddress(cmp.Or(spec.Listen, spec.Address)))
	info := ProcessInfo{
		ID: peer.ID, Command: []string{options.Executable, peer.Role.String(), "--dir", directory},
		DataDirectory: filepath.Join(directory, daemon.DataDirectory), MetricsURL: getURL(metricsAddress) + "/metrics",
	}
	switch peer.Role {
	case identity.RoleController:
		if options.EpochDuration != nil {
			info.Command = append(info.Command, "--epoch", options.EpochDuration.String())
		}
		if options.TombstoneRetention != nil {
			info.Command = append(info.Command, "--tombstone-retention", options.TombstoneRetention.String())
		}
	case identity.RoleNode:
		info.Command = append(info.Command, "--threads", strconv.Itoa(nodeThreadCount))
		if daemon.HasUnboundStore(info.DataDirectory) { // A local cluster has no disks to swap.
			info.Command = append(info.Command, "--adopt-data-dir")
		}
	case identity.RoleGateway, identity.RoleEdge:
		info.URL = getURL(spec.Address)
		info.Command = append(info.Command, "--listen", cmp.Or(spec.Listen, spec.Address))
		if options.CacheBytes != nil {
			info.Command = append(info.Command, "--cache-bytes", strconv.FormatInt(*options.CacheBytes, 10))
		}
		if options.SiteDomain != "" {
			info.Command = append(info.Command, "--site-domain", options.SiteDomain)
		}
		if options.DiskCacheBytes != nil && peer.Role == identity.RoleEdge {
			info.Command = append(info.Command, "--disk-cache-bytes", strconv.FormatInt(*options.DiskCacheBytes, 10))
		}
	}
	if options.EditCommand != nil {
		info.Command = options.EditCommand(peer, info.Command)
	}
	return &Process{
		Peer: peer, name: peer.String(), LogPath: filepath.Join(directory, "log"), logger: c.logger, info: info,
	}
}

// getThreadCount returns GOMAXPROCS for each node on this machine. A node may use twice its share of the cores, but not
// every core: each request wakes an idle Go scheduler, which then spins. With one thread there is none to wake.
func (c *Cluster) getThreadCount(options StartOptions) int {
	coreCount, nodeCount := runtime.GOMAXPROCS(0), 0
	for _, spec := range c.Spec.Nodes {
		if options.Include == nil || options.Include(identity.Peer{Role: identity.RoleNode, ID: spec.ID}) {
			nodeCount++
		}
	}
	return min(coreCount, max(1, 2*coreCount/max(1, nodeCount)))
}

// GetProcess returns the started process with the given ID, or nil.
func (c *Cluster) GetProcess(id string) *Process {
	if index := slices.IndexFunc(c.processes, func(p *Process) bool { return p.Peer.ID == id }); index >= 0 {
		return c.processes[index]
	}
	return nil
}

// GetProcesses returns the started processes of role, in the order of the Spec.
func (c *Cluster) GetProcesses(role identity.Role) []*Process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *Process) bool { return p.Peer.Role != role })
}

// GetManifest describes the started processes.
func (c *Cluster) GetManifest() Manifest {
	getInfos := func(role identity.Role) []ProcessInfo {
		infos := []ProcessInfo{}
		for _, process := range c.GetProcesses(role) {
			infos = append(infos, process.GetInfo())
		}
		return infos
	}
	manifest := Manifest{
		Token: c.Token, Gateways: getInfos(identity.RoleGateway), Edges: getInfos(identity.RoleEdge),
		Controllers: getInfos(identity.RoleController), Nodes: getInfos(identity.RoleNode),
	}
	if c.s3 != nil {
		manifest.S3 = &S3Info{c.s3.GetInfo(), c.s3Key}
	}
	return manifest
}

// WriteManifest atomically replaces ManifestFile.
func (c *Cluster) WriteManifest() error {
	return writeJSON(filepath.Join(c.Directory, ManifestFile), c.GetManifest())
}

func (c *Cluster) removeManifest() error {
	if err := os.Remove(filepath.Join(c.Directory, ManifestFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close removes the manifest, stops the processes and releases the directory. Edges and gateways stop first, so that
// their running requests can finish, and controllers next, so that they do not react to the nodes' exit.
func (c *Cluster) Close() error {
	err := c.removeManifest()
	if c.s3 != nil {
		c.s3.Stop()
	}
	for _, role := range []identity.Role{identity.RoleEdge, identity.RoleGateway, identity.RoleController, identity.RoleNode} {
		var waitGroup sync.WaitGroup
		for _, process := range c.GetProcesses(role) {
			waitGroup.Go(process.Stop)
		}
		waitGroup.Wait()
	}
	for _, reservation := range c.reservations {
		err = errors.Join(err, reservation.Close())
	}
	c.Admin.Close()
	return errors.Join(err, c.lock.Close())
}
