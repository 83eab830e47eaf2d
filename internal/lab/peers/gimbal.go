package peers

import (
	"context"
	"errors"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/monitor"
	"github.com/vanterra/gimbal/internal/lab/program"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

// gimbal runs with its defaults, apart from the size of the cache.
type gimbal struct {
	config    testbed.Config
	testbed   *testbed.Testbed
	format2S3 *program.Program
}

func (g *gimbal) start(ctx context.Context) (_ endpoint, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if g.testbed, err = testbed.Start(ctx, g.config); err != nil {
		return endpoint{}, err
	}
	return endpoint{url: g.testbed.GetBlobURLs()[0], token: g.testbed.Cluster.Token, network: g.testbed.Network}, nil
}

func (g *gimbal) close() {
	if g.format2S3 != nil {
		g.format2S3.Kill()
	}
	if g.testbed != nil {
		_ = g.testbed.Kill() // Its errors concern files that the caller removes next.
	}
}

// listTargets omits the metrics, since no peer pays for scrapes either.
func (g *gimbal) listTargets() []monitor.Target {
	targets := g.testbed.ListTargets()
	for index := range targets {
		targets[index].MetricsURL = ""
	}
	if s3 := g.testbed.Cluster.GetManifest().S3; s3 != nil {
		targets = append(targets, monitor.Target{ID: s3.ID, Role: "s3", GetProcessID: func() int { return s3.PID }})
	}
	if g.format2S3 != nil {
		targets = append(targets, g.format2S3.ListTargets("s3")...)
	}
	return targets
}

func (g *gimbal) finishCorpus(context.Context) error { return nil }

func (g *gimbal) startRebuild(ctx context.Context, nodeIndex int) error {
	if err := g.testbed.WipeNodes(getNodeName(nodeIndex)); err != nil {
		return err
	}
	return program.WaitUntil(ctx, startTimeout, func(ctx context.Context) error {
		if !g.isRebuilding(ctx, nodeIndex) {
			return errors.New("the wiped node is not catching up")
		}
		return nil
	})
}

func (g *gimbal) isRebuilding(ctx context.Context, nodeIndex int) bool {
	status, _ := g.testbed.Cluster.Admin.GetStatus(ctx) // After an error, it lists no nodes.
	for _, node := range status.Nodes {
		if string(node.ID) == getNodeName(nodeIndex) {
			return node.State == control.NodeCatchingUp
		}
	}
	return false
}
