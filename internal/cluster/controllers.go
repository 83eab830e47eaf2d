package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// WriteControllers writes the directory of each of controllers under the operator's directory, and lists them in
// the operator's configuration. source is the directory of a current controller, whose other settings they inherit.
func WriteControllers(directory, source string, controllers []ProcessSpec) error {
	spec := Spec{Controllers: controllers}
	size := Size{ControllerCount: len(controllers), NodeCount: 1}
	if err := errors.Join(size.validate(), spec.validateProcesses()); err != nil {
		return err
	}
	operator, err := daemon.LoadIdentity(directory)
	if err != nil {
		return err
	}
	authority, settings, err := loadController(source)
	if err != nil {
		return err
	}
	if operator.Peer != identity.RootOperator || !operator.ClusterKey.Equal(authority.ClusterKey.Public()) {
		return fmt.Errorf("%s is not the directory from gimbal init of the cluster of %s", directory, source)
	}
	genesis, err := daemon.ReadGenesis(filepath.Join(source, daemon.GenesisFile))
	if err != nil {
		return err
	}
	// The clock covers a source that belongs to an earlier set of controllers.
	genesis.ControllerSetVersion = max(genesis.ControllerSetVersion+1, uint64(max(0, time.Now().UnixMilli())))
	operatorSettings, err := config.Read(directory)
	if err != nil {
		return err
	}
	// These belong to the machine of source.
	for _, key := range []string{"peer-listen", "metrics-listen", "data-dir"} {
		delete(settings, key)
	}
	settings["controller"], settings["peer"] = spec.GetControllerAddresses(), spec.getPeerAddresses()
	for _, controller := range controllers {
		self, err := authority.Issue(identity.Peer{Role: identity.RoleController, ID: controller.ID})
		if err != nil {
			return err
		}
		settings["listen"] = daemon.GetListenAddress(controller.Address)
		controllerDirectory := GetProcessDirectory(directory, self.Peer)
		err = errors.Join(writeProcess(controllerDirectory, self, settings),
			writeControllerFiles(controllerDirectory, authority, codec.Marshal(genesis)))
		if err != nil {
			return err
		}
	}
	operatorSettings["controller"] = spec.GetControllerAddresses()
	return config.Write(directory, operatorSettings)
}

// RecoverOperator recreates the operator's identity and configuration in directory from a controller's directory.
func RecoverOperator(directory, source string) error {
	authority, settings, err := loadController(source)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := checkUnused(directory); err != nil {
		return err
	}
	return writeOperator(directory, authority, map[string]any{"controller": settings["controller"]})
}

func loadController(directory string) (*identity.Authority, map[string]any, error) {
	authority, err := identity.LoadAuthority(filepath.Join(directory, daemon.IdentityDirectory))
	if err != nil {
		return nil, nil, fmt.Errorf("%s is not a controller's directory: %w", directory, err)
	}
	settings, err := config.Read(directory)
	return authority, settings, err
}

// writeControllerFiles writes what only a controller's directory has.
func writeControllerFiles(directory string, authority *identity.Authority, genesis []byte) error {
	return errors.Join(
		authority.Save(filepath.Join(directory, daemon.IdentityDirectory)),
		identity.WritePrivateFile(filepath.Join(directory, daemon.GenesisFile), genesis))
}

func writeOperator(directory string, authority *identity.Authority, settings map[string]any) error {
	operator, err := authority.Issue(identity.RootOperator)
	if err != nil {
		return err
	}
	return errors.Join(writeProcess(directory, operator, settings),
		authority.Save(filepath.Join(directory, daemon.IdentityDirectory)))
}
