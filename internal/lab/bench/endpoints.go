package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/load"
)

// restartLead is how long before a run of a distributed lab its gateways restart, all at once.
const restartLead = runGap / 2

// prepareEndpoints gives the gateways, which start without cache and TLS, the settings of the next run, and
// creates its client. The run without caches bypasses the edge.
func (b *bench) prepareEndpoints(ctx context.Context, isUncached bool) (err error) {
	b.closeClient()
	config := load.Config{URLs: b.testbed.GetBlobURLs(), Token: b.testbed.Cluster.Token}
	var arguments []string
	if cacheMB := b.scenario.Cluster.CacheMB; cacheMB > 0 && !isUncached {
		arguments = append(arguments, fmt.Sprintf("--cache-bytes=%.0f", cacheMB*1e6))
	}
	if b.certificate != nil {
		arguments = append(arguments, "--tls-cert", b.certificate.path, "--tls-key", b.certificate.path)
		config.TLS = b.certificate.clientConfig
		for index, url := range config.URLs {
			config.URLs[index] = strings.Replace(url, "http:", "https:", 1)
		}
	}
	if len(arguments) > 0 {
		if b.Placement.IsDistributed() {
			wait.SleepUntil(ctx, b.getNextRunTime().Add(-restartLead))
		}
		restartContext, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if err := b.testbed.RestartGateways(restartContext, arguments...); err != nil {
			return err
		}
	}
	if b.workload == nil {
		return nil
	}
	if b.HasEdge && !isUncached {
		if config.URLs, err = b.startEdge(ctx); err != nil {
			return err
		}
	}
	if count := b.scenario.Background.Addresses; count > 0 {
		if config.Sources, err = b.testbed.Network.AddClientAddresses(1 + count); err != nil {
			return err
		}
	}
	config.Pool = b.workload.Pool
	b.client = load.NewClient(config)
	return nil
}

// closeClient closes the client and stops nginx, if they exist.
func (b *bench) closeClient() {
	if b.client != nil {
		b.client.Close()
	}
	if b.nginx != nil {
		b.nginx.Kill()
	}
}
