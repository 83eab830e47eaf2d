package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// The faults last until policyFaultDuration after the commands, and the requests somewhat longer, since a
	// process that returns may reach the nodes before the policy reaches it.
	policyFaultDuration   = history.PolicyDelay + 4*time.Second
	policyRequestDuration = policyFaultDuration + 4*time.Second
	policyRequestPeriod   = 500 * time.Millisecond
)

// policyScenario blocks a blob, and revokes a token and an issuer, while some gateways cannot learn of that.
type policyScenario struct {
	fixture
	blockedID blob.ID
	// requests must all fail after the commands.
	requests []request
}

func newPolicyPhase(name string, chooseFaults func(*scheduler) []*fault) phase {
	scenario := &policyScenario{}
	return phase{
		name: name, chooseFaults: chooseFaults, isSettled: true,
		prepare: func(s *scheduler, ctx context.Context, _ []*fault) error { return scenario.fillCaches(ctx, s) },
		verify:  func(s *scheduler, ctx context.Context) error { return scenario.withdrawAccess(ctx, s) },
	}
}

// chooseMinority cuts a gateway with a cache, the edge and, with hasNodes, the owners of f shards off from all other processes.
func chooseMinority(hasNodes bool) func(*scheduler) []*fault {
	return func(s *scheduler) (faults []*fault) {
		cachingGateways := s.lab.GetGateways()[1:]
		minority := append(s.lab.GetEdges(), cachingGateways[s.random.IntN(len(cachingGateways))])
		if hasNodes {
			for _, f := range chooseMaxOwnerFaults(staleKind)(s) {
				minority = append(minority, f.process)
			}
		}
		isInMajority := func(other testbed.Process) bool {
			return !slices.ContainsFunc(minority, func(p testbed.Process) bool { return p.Peer == other.Peer })
		}
		for _, p := range minority {
			faults = append(faults, s.newFault(newPartitionKind("minority", p.Peer.Role, isInMajority), p))
		}
		return faults
	}
}

// choosePausedGateways pauses every gateway but the first, and the edge.
func choosePausedGateways(s *scheduler) []*fault {
	return slices.DeleteFunc(chooseEveryProcess("gateway_pause", "edge_pause")(s), func(f *fault) bool {
		return f.process.Peer == identity.Peer{Role: identity.RoleGateway, ID: getGatewayID(0)}
	})
}

// fillCaches requires that each request succeeds at each gateway before the commands.
func (c *policyScenario) fillCaches(ctx context.Context, s *scheduler) (err error) {
	*c = policyScenario{}
	if c.fixture, err = s.createFixture(ctx, 2); err != nil {
		return err
	}
	blocked, private := c.files[0], c.files[1]
	c.blockedID = blob.ID(blob.Sum(blocked))
	uploads := []request{{c.newWrite(history.Put, "", false), blocked}, {c.newWrite(history.Put, c.getSiteReference(), true), private}}
	if err := s.workload.sendWrites(ctx, uploads); err != nil {
		return err
	}
	for _, read := range c.listReads() {
		content := private
		if read.Credential == "" {
			content = blocked
		}
		c.requests = append(c.requests, request{read, content})
	}
	c.requests = append(c.requests, request{c.newWrite(history.Certify, c.getSiteReference(), false), private})
	for _, r := range c.requests {
		for r.operation.Gateway = range s.workload.gateways {
			if o := s.workload.sendUntilAnswered(ctx, r.operation, r.content, r.content); !o.HasSucceeded() {
				return fmt.Errorf("%s of blob %s got status %d before the block: %s%s", o.Kind, o.BlobID, o.Status, o.Error, o.Message)
			}
		}
	}
	return nil
}

// withdrawAccess sends each request on time, even if the previous one still waits in the socket of a paused process.
func (c *policyScenario) withdrawAccess(ctx context.Context, s *scheduler) error {
	names := []string{c.credential}
	err := errors.Join(
		// A poll that was open before the faults may still deliver one change.
		s.changePolicy(ctx, control.PolicyChange{Block: []blob.ID{blob.ID(blob.Sum(s.newProbeContent(probeSize)))}}),
		s.runCommand(ctx, history.Operation{Kind: history.Block, BlobID: c.blockedID.String()}, control.PolicyChange{Block: []blob.ID{c.blockedID}}),
		s.runCommand(ctx, history.Operation{Kind: history.Revoke, Credential: c.credential}, control.PolicyChange{RevokeTokens: names, RevokeIssuers: names}))
	w, requests := s.workload, c.requests
	s.crowd.Go(func() {
		for deadline := time.Now().Add(policyRequestDuration); time.Now().Before(deadline) && wait.Sleep(ctx, policyRequestPeriod); {
			for _, r := range requests {
				for gateway := range w.gateways {
					operation := r.operation
					operation.Gateway = gateway
					s.crowd.Go(func() { w.sendRequest(ctx, operation, r.content, r.content) })
				}
			}
		}
	})
	wait.Sleep(ctx, policyFaultDuration)
	return err
}

// runCommand applies change, and records it as command.
func (s *scheduler) runCommand(ctx context.Context, command history.Operation, change control.PolicyChange) error {
	command.Start = time.Now()
	err := s.changePolicy(ctx, change)
	if command.End = time.Now(); err == nil {
		command.Status = http.StatusOK
	}
	s.workload.environment.Commands = append(s.workload.environment.Commands, &command)
	return err
}
