package testbed

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/lab/network"
)

const (
	stateFileName = "lab.json"
	stateVersion  = 1
	maxStateBytes = 4 << 20
)

// State tells other processes how to reach a running lab. The lab holds a lock on its file, so a
// file left by a killed lab, whose paths may since belong to another process, is never used.
type State struct {
	Version         int    `json:"version"`
	RouterNamespace string `json:"router_namespace"`
	// Links is by node ID.
	Links map[string]network.Link `json:"links"`
}

// WriteManifest announces the running lab: first to `link` and `exec`, then in cluster.json.
func (t *Testbed) WriteManifest() (err error) {
	state := State{Version: stateVersion, RouterNamespace: t.Network.GetNamespacePath(), Links: map[string]network.Link{}}
	for _, node := range t.GetNodes() {
		state.Links[node.Peer.ID] = node.Host.GetLink()
	}
	if t.stateFile, err = os.Create(filepath.Join(t.config.Directory, stateFileName)); err != nil {
		return err
	}
	if err := json.NewEncoder(t.stateFile).Encode(state); err != nil {
		return err
	}
	if err := unix.Flock(int(t.stateFile.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	return t.Cluster.WriteManifest()
}

func (t *Testbed) removeState() error {
	if t.stateFile == nil {
		return nil
	}
	return errors.Join(os.Remove(t.stateFile.Name()), t.stateFile.Close())
}

// ReadState returns the state of the lab that is running in directory.
func ReadState(directory string) (State, error) {
	var state State
	file, err := os.Open(filepath.Join(directory, stateFileName))
	if err != nil {
		return state, fmt.Errorf("no lab is running in %s: %w", directory, err)
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
		return state, fmt.Errorf("no lab is running in %s: its process has exited", directory)
	}
	if err := json.NewDecoder(io.LimitReader(file, maxStateBytes)).Decode(&state); err != nil {
		return state, fmt.Errorf("parse %s: %w", file.Name(), err)
	}
	if state.Version != stateVersion {
		return state, fmt.Errorf("%s has version %d, expected %d", file.Name(), state.Version, stateVersion)
	}
	return state, nil
}
