package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	pollInterval = 20 * time.Millisecond
	pollTimeout  = 5 * time.Second
	// settleTimeout is how long readiness waits for every node before a quorum is enough.
	settleTimeout = 5 * time.Second
	// reportInterval separates the log lines that say what readiness is waiting for.
	reportInterval = 10 * time.Second
)

// RemoveRevokedProcesses stops and forgets the started processes whose certificate is revoked, which never become ready.
func (c *Cluster) RemoveRevokedProcesses(ctx context.Context) error {
	var current *committee.Committee
	err := c.waitUntil(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		current, err = c.Admin.GetStoredCommittee(ctx)
		return err
	})
	if err != nil {
		return err
	}
	c.processes = slices.DeleteFunc(c.processes, func(process *Process) bool {
		self, err := daemon.LoadIdentity(GetProcessDirectory(c.Directory, process.Peer))
		isRevoked := err == nil && self.CheckRevocation(current.GetRevocationEpoch) != nil
		if isRevoked {
			c.logger.Warn("not running a revoked process", "process", process.Peer)
			process.Stop()
		}
		return isRevoked
	})
	if len(c.GetProcesses(identity.RoleGateway)) == 0 {
		return errors.New("every gateway of the cluster is revoked")
	}
	return nil
}

// WaitUntilReady returns once the cluster serves reads and writes. It fails if a controller or a
// gateway exits first, but tolerates nodes that exit as long as every partition has a quorum.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	if err := c.WaitForProcesses(ctx); err != nil {
		return err
	}
	client := newPollClient()
	defer client.CloseIdleConnections()
	if err := c.waitUntil(ctx, func() error { return c.checkPolicies(ctx, client) }); err != nil {
		return err
	}
	// Slots may never all be complete: a node may be down, or another machine may already be uploading.
	settleDeadline := time.Now().Add(settleTimeout)
	return c.waitUntil(ctx, func() error {
		err := c.checkNodeStates(ctx)
		if err != nil && time.Now().After(settleDeadline) && len(c.Spec.Gateways) > 0 {
			err = c.checkQuorums(ctx, client)
		}
		if err != nil {
			return err
		}
		return c.checkEdges(ctx, client)
	})
}

// checkEdges returns nil if every local edge reads through a gateway, and has confirmed its policy.
func (c *Cluster) checkEdges(ctx context.Context, client *http.Client) error {
	for _, edge := range c.GetProcesses(identity.RoleEdge) {
		if err := expectStatus(ctx, client, edge.GetInfo().URL+"/v1/blobs/"+blob.ID{}.String(), "invalid", http.StatusUnauthorized); err != nil {
			return err
		}
	}
	return nil
}

// WaitForProcesses returns once each running process on this machine answers /readyz.
func (c *Cluster) WaitForProcesses(ctx context.Context) error {
	client := newPollClient()
	defer client.CloseIdleConnections()
	pending := c.processes
	return c.waitUntil(ctx, func() error {
		for ; len(pending) > 0; pending = pending[1:] {
			url := strings.TrimSuffix(pending[0].GetInfo().MetricsURL, "/metrics") + "/readyz"
			if err := expectStatus(ctx, client, url, "", http.StatusOK); err != nil && pending[0].IsRunning() {
				return fmt.Errorf("%s is not ready: %w", pending[0].Peer, err)
			}
		}
		return nil
	})
}

// WaitForAllMachines returns once the controller has heard from every node and gateway of the Spec.
func (c *Cluster) WaitForAllMachines(ctx context.Context) error {
	return c.waitUntil(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		status, err := c.Admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		nodes := slices.DeleteFunc(status.Nodes, func(node control.NodeStatus) bool {
			return node.State == control.NodeDown
		})
		gateways := slices.DeleteFunc(status.Gateways, func(gateway health.Gateway) bool { return gateway.IsDown })
		if len(nodes) < len(c.Spec.Nodes) || len(gateways) < len(c.Spec.Gateways) {
			wait.Sleep(ctx, time.Second) // Every machine asks, and the status grows with the cluster.
			return fmt.Errorf("%d of %d nodes and %d of %d gateways are up",
				len(nodes), len(c.Spec.Nodes), len(gateways), len(c.Spec.Gateways))
		}
		return nil
	})
}

func newPollClient() *http.Client {
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxConcurrency}, Timeout: pollTimeout}
}

// waitUntil polls check until it returns nil.
func (c *Cluster) waitUntil(ctx context.Context, check func() error) error {
	for reportTime := time.Now().Add(reportInterval); ; {
		cause := check()
		if err := c.checkExits(cause != nil && time.Now().After(reportTime)); err != nil || cause == nil {
			return err
		}
		if time.Now().After(reportTime) {
			c.logger.Warn("the cluster is not ready yet", "cause", cause)
			reportTime = time.Now().Add(reportInterval)
		}
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the cluster is not ready: %w: %w", cause, ctx.Err())
		}
	}
}

// checkExits returns an error if a controller or gateway has exited. If isOverdue, so it does once
// more than a third of the nodes have.
func (c *Cluster) checkExits(isOverdue bool) error {
	exitedNodeCount := 0
	for _, process := range c.processes {
		if process.IsRunning() {
			continue
		}
		exitedNodeCount++
		if process.Peer.Role != identity.RoleNode || (isOverdue && 3*exitedNodeCount > c.Spec.GetSize().NodeCount) {
			return process.getExitError()
		}
	}
	return nil
}

// checkNodeStates returns nil if every node has reported and holds all the data of its slots.
func (c *Cluster) checkNodeStates(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.Epoch == 0 || !status.HandoverComplete {
		return errors.New("not every slot's owner holds its data")
	}
	for _, node := range status.Nodes {
		if node.State == control.NodeDown {
			return fmt.Errorf("node %s is down", node.ID)
		}
	}
	return nil
}

// checkPolicies returns nil if every local gateway has confirmed its policy. A ready gateway may still answer 503
// to every token, if it started before the controllers and the nodes.
func (c *Cluster) checkPolicies(ctx context.Context, client *http.Client) error {
	for _, gateway := range c.GetProcesses(identity.RoleGateway) {
		url := gateway.GetInfo().URL + "/v1/blobs/" + blob.ID{}.String() + "/certificate"
		if err := expectStatus(ctx, client, url, "invalid", http.StatusUnauthorized); err != nil &&
			gateway.IsRunning() {
			return err
		}
	}
	return nil
}

// checkQuorums asks for an absent blob in every partition. A 404 takes the same quorum as a write.
func (c *Cluster) checkQuorums(ctx context.Context, client *http.Client) error {
	gatewayURL := getURL(c.Spec.Gateways[0].Address)
	if local := c.GetProcesses(identity.RoleGateway); len(local) > 0 {
		gatewayURL = local[0].GetInfo().URL
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for partition := range c.Spec.Params.PartitionCount {
		group.Go(func() error {
			id := c.Spec.Params.GetFirstID(partition)
			return expectStatus(ctx, client, gatewayURL+"/v1/blobs/"+id.String(), "", http.StatusNotFound)
		})
	}
	return group.Wait()
}

func expectStatus(ctx context.Context, client *http.Client, url, token string, expected int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != expected {
		return fmt.Errorf("%s answered %d, expected %d", url, response.StatusCode, expected)
	}
	return nil
}
