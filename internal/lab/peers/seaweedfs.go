package peers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/program"
)

// seaweedHeartbeatWait exceeds the volume servers' 5 s heartbeat, from which the master learns of their volumes.
const seaweedHeartbeatWait = 7 * time.Second

// seaweedFS has one volume server and one volume per node; each volume is coded as 10 data and 4
// parity shards, or has three replicas. Its master and its filer, the entry point, are uncapped.
type seaweedFS struct {
	servers
	isReplicated bool
}

const replicatedSeaweedFS = "seaweedfs-replicated"

// getReplication returns the numbers of further copies in other data centers, racks and servers.
func (s *seaweedFS) getReplication() string {
	if s.isReplicated {
		return "002"
	}
	return "000"
}

func (s *seaweedFS) getMasterAddress() string { return s.config.GetRouterAddress().String() + ":9333" }

func (s *seaweedFS) startNode(nodeIndex int) error {
	return s.startEmptyNode(nodeIndex, "weed", "-logtostderr", "volume", "-ip="+s.config.GetHostAddress(nodeIndex).String(),
		"-dir="+s.getNodeDirectory(nodeIndex), "-max=32", "-master="+s.getMasterAddress())
}

func (s *seaweedFS) start(ctx context.Context) (endpoint, error) {
	if err := s.createNetwork(); err != nil {
		return endpoint{}, err
	}
	router, directory := s.config.GetRouterAddress().String(), s.runner.Directory
	err := s.startProgram("master", "", "weed", "-logtostderr", "master", "-ip="+router, "-mdir="+directory,
		"-peers=none", "-telemetry=false", "-volumeSizeLimitMB=1024")
	for index := range s.config.HostCount {
		err = errors.Join(err, s.startNode(index))
	}
	if err != nil {
		return endpoint{}, err
	}
	if err := program.WaitUntil(ctx, startTimeout, s.checkNodeCount); err != nil {
		return endpoint{}, err
	}
	growURL := fmt.Sprintf("http://%s/vol/grow?collection=blobs&replication=%s&count=%d",
		s.getMasterAddress(), s.getReplication(), s.config.HostCount)
	if _, err := load.FetchBody(ctx, nil, growURL); err != nil {
		return endpoint{}, err
	}
	if err := s.startProgram("filer", "", "weed", "-logtostderr", "filer", "-ip="+router, "-master="+s.getMasterAddress(),
		"-collection=blobs", "-defaultReplicaPlacement="+s.getReplication(),
		"-defaultStoreDir="+directory, "-localSocket=filer.sock"); err != nil {
		return endpoint{}, err
	}
	filerURL := "http://" + router + ":8888/"
	return endpoint{url: filerURL + "blobs", network: s.network}, program.WaitForURL(ctx, startTimeout, filerURL)
}

func (s *seaweedFS) checkNodeCount(ctx context.Context) error {
	status, err := load.FetchBody(ctx, nil, "http://"+s.getMasterAddress()+"/dir/status")
	if count := strings.Count(string(status), `"PublicUrl"`); err == nil && count < s.config.HostCount {
		return fmt.Errorf("%d of %d volume servers are registered", count, s.config.HostCount)
	}
	return err
}

func formatShellScript(commands ...string) string {
	return "lock\n" + strings.Join(commands, "\n") + "\nunlock\n"
}

const balanceCommand = "ec.balance -collection=blobs -apply"

func (s *seaweedFS) finishCorpus(ctx context.Context) error {
	if s.isReplicated {
		return nil
	}
	for _, command := range []string{"ec.encode -collection=blobs -fullPercent=0.001 -quietFor=1s", balanceCommand} {
		wait.Sleep(ctx, seaweedHeartbeatWait)
		if _, err := s.runner.Run(ctx, formatShellScript(command), "weed", "shell", "-master="+s.getMasterAddress()); err != nil {
			return err
		}
	}
	for _, path := range findFiles(s.runner.Directory, "n*", "blobs_*.dat") {
		if info, err := os.Stat(path); err == nil && info.Size() > 1024 {
			return fmt.Errorf("volume %s was not erasure-coded", filepath.Base(path))
		}
	}
	return nil
}

// startRebuild gives the operator's commands, without which SeaweedFS rebuilds nothing.
func (s *seaweedFS) startRebuild(ctx context.Context, nodeIndex int) error {
	if err := s.startNode(nodeIndex); err != nil {
		return err
	}
	wait.Sleep(ctx, seaweedHeartbeatWait)
	if err := program.WaitUntil(ctx, startTimeout, s.checkNodeCount); err != nil {
		return err
	}
	script := formatShellScript("ec.rebuild -collection=blobs -apply", balanceCommand)
	if err := s.startProgram("rebuild", script, "weed", "shell", "-master="+s.getMasterAddress()); err != nil {
		return err
	}
	return program.WaitUntil(ctx, startTimeout, func(context.Context) error {
		if log := s.programs["rebuild"].ReadLog(); !strings.Contains(log, "copied") {
			return fmt.Errorf("no shard has been copied: %s", log)
		}
		return nil
	})
}

func (s *seaweedFS) isRebuilding(context.Context, int) bool { return s.programs["rebuild"].IsRunning() }
