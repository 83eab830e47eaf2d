package testbed

import (
	"errors"
	"os"
	"slices"
	"syscall"

	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/lab/monitor"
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
func (t *Testbed) GetNodes() []Process {
	return slices.DeleteFunc(slices.Clone(t.Processes), func(process Process) bool { return process.Peer.Role != identity.RoleNode })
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
		err = errors.Join(err, os.RemoveAll(process.GetInfo().DataDirectory), process.Start())
		if err == nil {
			// The node would inherit the priority of a running load generator.
			err = syscall.Setpriority(syscall.PRIO_PGRP, process.GetInfo().PID, t.niceness)
		}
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
