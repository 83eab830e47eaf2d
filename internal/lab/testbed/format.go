package testbed

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// adoptBuildFormat makes a cluster that has never run start in the format in which executable creates clusters, so that
// the lab can measure an earlier release.
func adoptBuildFormat(ctx context.Context, directory, executable string) error {
	sampleDirectory, err := os.MkdirTemp(directory, "sample")
	if err != nil {
		return err
	}
	defer os.RemoveAll(sampleDirectory)
	// The command only writes files.
	output, err := exec.CommandContext(ctx, executable, "init", "--dir", sampleDirectory,
		"--controller", "127.0.0.1:7400", "--node", "127.0.0.1:7410").CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s init: %w: %s", executable, err, output)
	}
	sample, err := daemon.ReadGenesis(getGenesisPath(sampleDirectory, "c0"))
	if err != nil {
		return err
	}
	spec, err := cluster.ReadSpec(directory)
	if err != nil {
		return err
	}
	for _, controller := range spec.Controllers {
		path := getGenesisPath(directory, controller.ID)
		genesis, err := daemon.ReadGenesis(path)
		if err != nil {
			return err
		}
		genesis.Format = sample.Format
		if err := identity.WritePrivateFile(path, codec.Marshal(genesis)); err != nil {
			return err
		}
	}
	return nil
}

func getGenesisPath(directory, controllerID string) string {
	controller := identity.Peer{Role: identity.RoleController, ID: controllerID}
	return filepath.Join(cluster.GetProcessDirectory(directory, controller), daemon.GenesisFile)
}
