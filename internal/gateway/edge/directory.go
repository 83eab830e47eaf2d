package edge

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/version"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const reportTimeout = membership.PollDuration + 4*time.Second

var retryBackoff = wait.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: time.Second}

// pollDirectory reports to the leading controller and takes its list of gateways, until ctx ends.
func (u *Upstream) pollDirectory(ctx context.Context) {
	report, measureReads := membership.EdgeReport{Version: version.GetVersion()}, u.config.Agent.NewReadMeter()
	for retryDelay := time.Duration(0); wait.Sleep(ctx, wait.ApplyJitter(retryDelay)); {
		if len(u.gateways.Load().members) > 0 && u.lease.Load() == nil {
			u.WaitForFirstSync(ctx) // Otherwise the status would call a starting edge unready for a whole poll.
		}
		report.IsReady, report.Prewarm, report.Reads = u.CheckReadiness() == nil, u.config.Agent.GetPrewarmStatus(), measureReads()
		callCtx, cancel := context.WithTimeout(ctx, reportTimeout)
		directory, err := u.config.Controller.ExchangeEdgeReport(callCtx, report)
		if cancel(); errors.Is(err, identity.ErrRevoked) {
			u.isRevoked.Store(true)
		}
		if err != nil {
			if retryDelay < retryBackoff.MaxDelay && retryBackoff.GetNextDelay(retryDelay) == retryBackoff.MaxDelay {
				u.config.Logger.Warn("reports to the controllers are failing", "error", err)
			}
			retryDelay = retryBackoff.GetNextDelay(retryDelay)
			continue
		}
		retryDelay, report.DirectoryHash = 0, directory.GetHash()
		if u.setGateways(directory.GatewayAddresses) {
			u.directoryWriter.Write(u.config.DirectoryPath, u.saveDirectory)
		}
	}
}

func (u *Upstream) saveDirectory() {
	directory := membership.EdgeDirectory{GatewayAddresses: map[string]string{}}
	for _, m := range u.gateways.Load().members {
		directory.GatewayAddresses[m.target.ID] = m.target.Address
	}
	if err := durable.WriteFile(u.config.FS, u.config.DirectoryPath, codec.Marshal(directory)); err != nil {
		u.config.Logger.Warn("cannot persist the addresses of the gateways", "error", err)
	}
}

func (u *Upstream) loadDirectory() {
	var directory membership.EdgeDirectory
	content, err := durable.ReadFile(u.config.FS, u.config.DirectoryPath)
	if err == nil {
		err = codec.Unmarshal(content, &directory)
	}
	if err == nil {
		u.setGateways(directory.GatewayAddresses)
	} else if !errors.Is(err, fs.ErrNotExist) {
		u.config.Logger.Warn("ignoring the persisted addresses of the gateways", "error", err)
	}
}
