package testbed

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/monitor"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// FindProcess returns the process with this ID, if it runs on this machine.
func (t *Testbed) FindProcess(id string) (Process, bool) {
	index := slices.IndexFunc(t.Processes, func(process Process) bool { return process.Peer.ID == id })
	if index < 0 {
		return Process{}, false
	}
	return t.Processes[index], true
}

// GetNodes returns this machine's nodes, in the order of Network.Hosts.
func (t *Testbed) GetNodes() []Process { return t.getProcesses(identity.RoleNode) }

// GetGateways returns this machine's gateways.
func (t *Testbed) GetGateways() []Process { return t.getProcesses(identity.RoleGateway) }

// GetEdges returns this machine's edges.
func (t *Testbed) GetEdges() []Process { return t.getProcesses(identity.RoleEdge) }

func (t *Testbed) getProcesses(role identity.Role) []Process {
	return slices.DeleteFunc(slices.Clone(t.Processes), func(process Process) bool { return process.Peer.Role != role })
}

// SetRates caps the links of this machine's nodes, and those of its gateways that have one; 0 removes a cap.
func (t *Testbed) SetRates(nodeMbit, gatewayMbit float64) error {
	err := t.Network.SetRate(nodeMbit)
	for _, host := range t.Network.GatewayHosts {
		err = errors.Join(err, host.SetRate(gatewayMbit))
	}
	return err
}

// StartProcess starts a local process that has exited.
func (t *Testbed) StartProcess(process *cluster.Process) error {
	if err := process.Start(); err != nil {
		return err
	}
	// The process would inherit the priority of a running load generator.
	return syscall.Setpriority(syscall.PRIO_PGRP, process.GetInfo().PID, t.niceness)
}

// RestartGateways restarts this machine's gateways with further arguments, and waits until they serve.
func (t *Testbed) RestartGateways(ctx context.Context, arguments ...string) error {
	for _, gateway := range t.GetGateways() {
		gateway.Kill()
		gateway.AppendArguments(arguments...)
		if err := t.StartProcess(gateway.Process); err != nil {
			return err
		}
	}
	return t.Cluster.WaitForProcesses(ctx)
}

// SignalAll sends a signal to every running process on this machine.
func (t *Testbed) SignalAll(signal syscall.Signal) {
	for _, process := range t.Processes {
		_ = process.Signal(signal) // It fails only for a process that has exited.
	}
}

// WipeNodes restarts local nodes with empty disks. It kills all before it starts any, so that the
// failures are simultaneous.
func (t *Testbed) WipeNodes(nodeIDs ...string) (err error) {
	for _, id := range nodeIDs {
		t.Cluster.GetProcess(id).Kill()
	}
	for _, id := range nodeIDs {
		process := t.Cluster.GetProcess(id)
		err = errors.Join(err, cluster.EmptyDataDirectory(process.GetInfo().DataDirectory), t.StartProcess(process))
	}
	return err
}

// GetBlobURLs returns the URL under which each gateway, on any machine, serves blobs.
func (t *Testbed) GetBlobURLs() []string {
	var urls []string
	for _, gateway := range t.Cluster.Spec.Gateways {
		urls = append(urls, "http://"+gateway.Address+"/v1/blobs")
	}
	return urls
}

// ListTargets returns the local processes, for measuring their resources.
func (t *Testbed) ListTargets() []monitor.Target {
	var targets []monitor.Target
	for _, process := range t.Processes {
		targets = append(targets, monitor.Target{
			ID: process.Peer.ID, Role: process.Peer.Role.String(), Host: process.Host, MetricsURL: process.GetInfo().MetricsURL,
			GetProcessID: func() int { return process.GetInfo().PID },
		})
	}
	return targets
}
