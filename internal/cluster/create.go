package cluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// incompleteFile exists while Create runs. It allows the next Create to overwrite what an interrupted one left.
	incompleteFile = "incomplete"
	// maxConcurrency bounds the processes that are created, started or polled at once.
	maxConcurrency = 64
	// DefaultWeight is the weight of a new node. It leaves room for smaller nodes.
	DefaultWeight = 100
)

// Create writes the keys and configuration of a new cluster to directory: an operator's identity at
// the top, and one self-contained directory per process. No file holds an absolute path, so any of
// them can be moved. The error wraps fs.ErrExist if directory already holds a cluster or an identity.
func Create(directory string, spec Spec) error {
	if err := errors.Join(spec.Validate(), spec.Layout.Validate()); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	lock, err := daemon.LockDirectory(directory, 0)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := checkUnused(directory); err != nil {
		return err
	}
	markerPath := filepath.Join(directory, incompleteFile)
	if err := identity.WritePrivateFile(markerPath, nil); err != nil {
		return err
	}
	if err := writeCluster(directory, spec); err != nil {
		return fmt.Errorf("create a cluster in %s: %w", directory, err)
	}
	spec.Version = specVersion
	if err := writeJSON(filepath.Join(directory, specFile), spec); err != nil {
		return err
	}
	return os.Remove(markerPath)
}

// checkUnused returns an error if creating a cluster in directory would overwrite somebody's files.
func checkUnused(directory string) error {
	names := []string{specFile}
	if _, err := os.Stat(filepath.Join(directory, incompleteFile)); err != nil {
		names = append(names, daemon.IdentityDirectory, config.FileName, TokenFile, ManifestFile, "controllers", "nodes", "gateways", "edges")
	}
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("refusing to create a cluster in %s: %s: %w", directory, name, fs.ErrExist)
		}
	}
	return nil
}

func writeCluster(directory string, spec Spec) error {
	authority, err := identity.NewAuthority()
	if err != nil {
		return err
	}
	token := rand.Text()
	genesis := control.Genesis{
		Params: spec.Params,
		Tokens: map[blob.Hash]membership.Token{membership.HashToken(token): {
			Name: membership.InitialTokenName, Owner: membership.InitialTokenName,
			CanDelete: true, CanDeleteAll: true, CreatedAt: time.Now(),
		}},
		Format: committee.LatestFormat,
	}
	if spec.Layout.IsLean() {
		genesis.Layout = spec.Layout
	}
	if err := writeProcesses(directory, spec, authority, &genesis); err != nil {
		return err
	}
	failures := []error{
		writeOperator(directory, authority, getSettings(ProcessSpec{}, spec.GetControllerAddresses())),
		identity.WritePrivateFile(filepath.Join(directory, TokenFile), []byte(token+"\n")),
	}
	for _, controller := range spec.Controllers {
		controllerDirectory := GetProcessDirectory(directory, identity.Peer{Role: identity.RoleController, ID: controller.ID})
		failures = append(failures, writeControllerFiles(controllerDirectory, authority, codec.Marshal(genesis)))
	}
	return errors.Join(failures...)
}

// writeProcesses writes the directory of every process, and adds its public key to genesis.
func writeProcesses(directory string, spec Spec, authority *identity.Authority, genesis *control.Genesis) (err error) {
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	defer func() { err = errors.Join(err, group.Wait()) }()
	for role, processPointer := range spec.All() {
		process, peer := *processPointer, identity.Peer{Role: role, ID: processPointer.ID}
		processDirectory := GetProcessDirectory(directory, peer)
		if process.Keys != nil {
			grant, err := NewGrant(authority, identity.Credential{Peer: peer}, process, spec.GetControllerAddresses())
			if err != nil {
				return err
			}
			group.Go(func() error { return writeJSON(filepath.Join(processDirectory, GrantFile), grant) })
		} else {
			self, err := authority.Issue(peer)
			if err != nil {
				return err
			}
			process.Keys = &identity.PublicKeys{SigningKey: self.GetSigningPublicKey()}
			settings := getSettings(process, spec.GetControllerAddresses())
			if role == identity.RoleController {
				settings["peer"] = spec.getPeerAddresses()
			}
			group.Go(func() error { return writeProcess(processDirectory, self, settings) })
		}
		if err := addToGenesis(genesis, role, process); err != nil {
			return err
		}
	}
	return nil
}

func addToGenesis(genesis *control.Genesis, role identity.Role, process ProcessSpec) error {
	switch role {
	case identity.RoleGateway:
		genesis.WriterKeys = append(genesis.WriterKeys, committee.WriterKey{PublicKey: process.Keys.SigningKey, Gateway: process.ID})
	case identity.RoleEdge:
		if genesis.Edges == nil {
			genesis.Edges = map[string]membership.Edge{}
		}
		genesis.Edges[process.ID] = membership.Edge{KeyHash: blob.Sum(process.Keys.SigningKey)}
	case identity.RoleNode:
		member := process.GetMember()
		genesis.Members = append(genesis.Members, member)
		if process.IsStandby {
			genesis.Standby = append(genesis.Standby, member.ID)
		}
		return member.Validate()
	}
	return nil
}

// getSettings returns the content of a process's configuration file.
func getSettings(process ProcessSpec, controllerAddresses []string) map[string]any {
	settings := map[string]any{
		"controller":     controllerAddresses,
		"listen":         cmp.Or(process.Listen, daemon.GetListenAddress(process.Address)),
		"metrics-listen": process.MetricsListen,
	}
	maps.DeleteFunc(settings, func(_ string, value any) bool { return value == "" })
	return settings
}

func writeProcess(directory string, self *identity.Identity, settings map[string]any) error {
	return errors.Join(self.Save(filepath.Join(directory, daemon.IdentityDirectory)), config.Write(directory, settings))
}
