package peers

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vanterra/gimbal/internal/lab/monitor"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/program"
)

const startTimeout = 2 * time.Minute

// system is a store under comparison. All its processes run in the lab's namespaces, which have no
// route to any other network.
type system interface {
	// start returns the URL under which blobs are stored and read. Call close even if it fails.
	start(ctx context.Context) (endpoint, error)
	close()
	listTargets() []monitor.Target
}

// storageSystem is a system that spreads blobs over nodes.
type storageSystem interface {
	system
	// finishCorpus runs once after the upload.
	finishCorpus(ctx context.Context) error
	// startRebuild restarts a node with an empty disk, and returns once its rebuild is in progress.
	startRebuild(ctx context.Context, nodeIndex int) error
	isRebuilding(ctx context.Context, nodeIndex int) bool
}

// endpoint is how to reach a started system.
type endpoint struct {
	url, token string
	// s3 is set if the system serves S3 from its start.
	s3 s3Endpoint
	// network has one host per node. Its first entryCount hosts stay uncapped.
	network    *network.Network
	entryCount int
}

// servers is the part that the third-party systems share: a network and programs in it.
type servers struct {
	runner   program.Runner
	config   network.Config
	network  *network.Network
	programs map[string]*program.Program
}

func (s *servers) createNetwork() (err error) {
	s.programs = map[string]*program.Program{}
	s.network, err = network.New(s.config)
	return err
}

func (s *servers) startProgram(name, input string, arguments ...string) error {
	started, err := s.runner.Start(name, input, arguments...)
	if err == nil {
		s.programs[name] = started
	}
	return err
}

func getNodeName(nodeIndex int) string { return fmt.Sprintf("n%d", nodeIndex) }

func (s *servers) getNodeDirectory(nodeIndex int) string {
	return filepath.Join(s.runner.Directory, getNodeName(nodeIndex))
}

// startEmptyNode kills the node if it runs, and starts it in its namespace with an empty directory.
func (s *servers) startEmptyNode(nodeIndex int, arguments ...string) error {
	if previous := s.programs[getNodeName(nodeIndex)]; previous != nil {
		previous.Kill()
	}
	if err := os.RemoveAll(s.getNodeDirectory(nodeIndex)); err != nil {
		return err
	}
	if err := os.Mkdir(s.getNodeDirectory(nodeIndex), 0o700); err != nil {
		return err
	}
	enter := network.GetEnterCommand(s.network.Hosts[nodeIndex].GetNamespacePath())
	return s.startProgram(getNodeName(nodeIndex), "", append(enter, arguments...)...)
}

func (s *servers) listTargets() (targets []monitor.Target) {
	for _, running := range s.programs {
		targets = append(targets, running.ListTargets("server")...)
	}
	return targets
}

func (s *servers) close() {
	for _, running := range s.programs {
		running.Kill()
	}
	if s.network != nil {
		s.network.Close()
	}
}

// findFiles returns the matches of a pattern that is known to be well formed.
func findFiles(pattern ...string) []string {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	return paths
}
