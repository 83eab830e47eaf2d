package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

type atRiskCommand struct {
	operatorFlags

	MinShardCount uint16 `name:"below" placeholder:"N" help:"List the blobs on fewer than N shards (default: 2f + 1)."`
	IsJSON        bool   `name:"json" help:"Print one JSON object per line."`
}

func (c *atRiskCommand) Help() string {
	return "Prints each blob's ID, the number of its shards on nodes that serve reads, whether they suffice to read " +
		"it, and the number of further shards on old disks. It needs a route to the nodes."
}

func (c *atRiskCommand) Run(ctx context.Context, g *globals) error {
	self, err := c.loadIdentity(g)
	if err != nil {
		return err
	}
	// A leader cannot recover while more than f shards are down. The survey replaces an outdated committee.
	current, err := control.NewClient(self, c.ControllerAddresses).GetStoredCommittee(ctx)
	if err != nil {
		return err
	}
	endpoint := newNodeEndpoint(self, current)
	defer endpoint.Close()
	survey := inventory.RiskSurvey{
		Endpoint: endpoint, Committee: current, ClusterKey: self.ClusterKey,
		MinShardCount: cmp.Or(int(c.MinShardCount), current.Params.GetQuorum()),
	}
	output := bufio.NewWriter(os.Stdout)
	err = survey.VisitBlobs(ctx, func(id blob.ID, counts inventory.ShardCounts) error {
		maxFaulty := current.Params.GetMaxFaulty()
		// A node may claim shards of its own slots that it will not serve, so only those beyond f are certain.
		isReadable, certainCount := counts.Served > maxFaulty, max(0, counts.Served-maxFaulty)
		if c.IsJSON {
			return json.NewEncoder(output).Encode(map[string]any{
				"blob_id": id, "shard_count": counts.Served, "certain_shard_count": certainCount, "old_shard_count": counts.Old, "is_readable": isReadable,
			})
		}
		_, err := fmt.Fprintf(output, "%s  %3d  %s%s%s\n", id, counts.Served, selectText(isReadable, "readable", "unreadable"),
			selectText(isReadable && certainCount <= maxFaulty, fmt.Sprintf("  (only %d if f shards lie)", certainCount), ""),
			selectText(counts.Old > 0, fmt.Sprintf("  (%d more on old disks)", counts.Old), ""))
		return err
	})
	if err := errors.Join(err, output.Flush()); err != nil {
		return err
	}
	for _, node := range slices.Sorted(maps.Keys(survey.FailedNodes)) {
		fmt.Fprintf(os.Stderr, "gimbal: warning: node %s counts as empty: %v\n", node, survey.FailedNodes[node])
	}
	if count := survey.UnlistedPartitionCount; count > 0 {
		return fmt.Errorf("the listing may be incomplete: in %d partitions, fewer than %d shards answered with a synced index",
			count, survey.Committee.Params.GetDecodeThreshold())
	}
	return nil
}

// newNodeEndpoint returns an endpoint for the data plane, which the caller closes.
func newNodeEndpoint(self *identity.Identity, current *committee.Committee) *rpc.Endpoint {
	self.SetPeerCheck(func(node identity.Credential) error { return node.CheckRevocation(current.GetRevocationEpoch) })
	return rpc.NewEndpoint(rpc.Config{Network: rpc.NewTLSNetwork(self)})
}
