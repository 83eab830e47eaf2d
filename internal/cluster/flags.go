package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/membership"
)

// DefaultLocalSize is the size of a local cluster that is created without flags.
var DefaultLocalSize = Size{NodeCount: 16, StandbyCount: 2, GatewayCount: 1, ControllerCount: 1}

// UpFlags are the flags that `gimbal up` and `gimbal-lab up` share.
// The fields that are fixed at creation are pointers, so that an omitted flag never conflicts
// with an existing cluster.
type UpFlags struct {
	NodeCount       *int `name:"nodes" placeholder:"16" help:"Number of nodes that hold slots at first."`
	StandbyCount    *int `name:"standby" placeholder:"2" help:"Number of standby nodes, in addition to --nodes."`
	GatewayCount    *int `name:"gateways" placeholder:"1" help:"Number of gateways."`
	EdgeCount       *int `name:"edges" placeholder:"0" help:"Number of edges."`
	ControllerCount *int `name:"controllers" placeholder:"1" help:"Number of controllers: 1, 3 or 5."`
	ShardCount      *int `name:"shards" placeholder:"64" help:"Number of shards: 3f+1, from 4 to 256."`
	PartitionCount  *int `name:"partitions" placeholder:"256" help:"Number of partitions, from 1 to 4096."`

	Layout membership.StorageLayout `placeholder:"lean" help:"Storage layout of a new cluster: full or lean. 'gimbal layout set' changes it later."`

	Listen             string            `default:"127.0.0.1:8080" help:"Address of the first gateway; the other gateways and the edges use the following ports. Port 0 picks free ports."`
	EpochDuration      *time.Duration    `name:"epoch" placeholder:"1h" help:"Time between scheduled rotations; 0 disables them."`
	TombstoneRetention *time.Duration    `placeholder:"168h" help:"How long nodes remember a deletion at least."`
	CacheBytes         *config.ByteCount `placeholder:"1GiB" help:"Cache size of each gateway and edge; 0 disables the cache."`
	DiskCacheBytes     *config.ByteCount `placeholder:"0" help:"Size of each edge's disk cache; 0 disables it."`
}

// Resolve returns the size and parameters of the cluster in directory, or of a new one if there is none.
// It fails if a flag is invalid or conflicts with the existing cluster.
func (u *UpFlags) Resolve(directory string) (size Size, params blob.Params, isNew bool, err error) {
	if u.EpochDuration != nil && *u.EpochDuration < 0 {
		return size, params, isNew, fmt.Errorf("--epoch is %s, expected 0 or more", *u.EpochDuration)
	}
	if u.TombstoneRetention != nil {
		if err := control.ValidateTombstoneRetention(*u.TombstoneRetention); err != nil {
			return size, params, isNew, err
		}
	}
	if _, err := OffsetPort(u.Listen, 0); err != nil {
		return size, params, isNew, fmt.Errorf("--listen: %w", err)
	}
	if err := u.Layout.Validate(); err != nil {
		return size, params, isNew, fmt.Errorf("--layout: %w", err)
	}
	size, params = DefaultLocalSize, blob.GetDefaultParams()
	existing, err := ReadSpec(directory)
	isNew = errors.Is(err, fs.ErrNotExist)
	if !isNew {
		if err != nil {
			return size, params, isNew, err
		}
		// Only AssignLocalAddresses gives a controller of a Spec its MetricsListen.
		if slices.ContainsFunc(existing.Controllers, func(controller ProcessSpec) bool { return controller.MetricsListen == "" }) {
			return size, params, isNew, fmt.Errorf("%s is the operator's directory of a cluster on other machines: choose another --dir for a local cluster", directory)
		}
		if u.Layout != "" && u.Layout != existing.Layout.Normalize() {
			return size, params, isNew, fmt.Errorf("--layout is %s, but the cluster in %s was created with --layout %s: omit the flag, and run 'gimbal layout set %[1]s'",
				u.Layout, directory, existing.Layout.Normalize())
		}
		size, params = existing.GetSize(), existing.Params
	}
	for _, flag := range []struct {
		name           string
		given, current *int
	}{
		{"nodes", u.NodeCount, &size.NodeCount},
		{"standby", u.StandbyCount, &size.StandbyCount},
		{"gateways", u.GatewayCount, &size.GatewayCount},
		{"edges", u.EdgeCount, &size.EdgeCount},
		{"controllers", u.ControllerCount, &size.ControllerCount},
		{"shards", u.ShardCount, &params.ShardCount},
		{"partitions", u.PartitionCount, &params.PartitionCount},
	} {
		value := *cmp.Or(flag.given, flag.current)
		if !isNew && value != *flag.current {
			return size, params, isNew, fmt.Errorf("--%s is %d, but the cluster in %s was created with --%[1]s %[4]d: omit the flag to resume it, or choose another --dir",
				flag.name, value, directory, *flag.current)
		}
		*flag.current = value
	}
	if size.NodeCount < 1 || size.GatewayCount < 1 {
		return size, params, isNew, fmt.Errorf("--nodes is %d and --gateways is %d, expected at least 1 of each", size.NodeCount, size.GatewayCount)
	}
	return size, params, isNew, nil
}
