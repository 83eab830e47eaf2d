package peers

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/lab/program"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

const s3Address, s3MetricsAddress = "127.0.0.1:8100", "127.0.0.1:9100"

// findS3Executable returns the gimbal-s3 of the same build as the gimbal binary at executable.
func findS3Executable(executable string) (string, error) {
	path, err := testbed.FindExecutable(executable)
	if err != nil {
		return "", err
	}
	return exec.LookPath(filepath.Join(filepath.Dir(path), "gimbal-s3"))
}

// startS3 returns an endpoint that has the bucket bucketName.
func (g *gimbal) startS3(ctx context.Context) (started s3Endpoint, err error) {
	executable, err := findS3Executable(g.config.Executable)
	if err != nil {
		return started, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	current, err := g.testbed.Cluster.Admin.GetCommittee(ctx)
	if err != nil {
		return started, err
	}
	started.url = "http://" + s3Address
	if current.GetFormat() < committee.AccessFormat {
		started.key, err = g.startFormat2S3(ctx, executable)
	} else if err = g.testbed.Cluster.StartS3(ctx, executable, s3Address, ""); err == nil {
		started.key = g.testbed.Cluster.GetManifest().S3.S3Key
	}
	if err != nil {
		return started, err
	}
	return started, started.createBucket(ctx)
}

// startFormat2S3 starts the gimbal-s3 of a release that has no service token, for a baseline.
func (g *gimbal) startFormat2S3(ctx context.Context, executable string) (key cluster.S3Key, err error) {
	directory := g.testbed.Cluster.Directory
	runner := program.Runner{Directory: directory}
	flags := []string{
		"--dir", directory, "--catalog", "catalog.db", "--gateway", g.testbed.Cluster.GetManifest().Gateways[0].URL,
		"--cluster-key", filepath.Join(directory, "identity", "cluster.pub"),
	}
	output, err := runner.Run(ctx, "", append([]string{executable, "key", "create", "--token-file", cluster.TokenFile}, flags...)...)
	if err != nil {
		return key, err
	}
	if err := json.Unmarshal(output, &key); err != nil {
		return key, fmt.Errorf("parse the output of %s key create: %w", executable, err)
	}
	command := append([]string{executable, "serve", "--listen", s3Address, "--metrics-listen", s3MetricsAddress}, flags...)
	if g.format2S3, err = runner.Start("s3", "", command...); err != nil {
		return key, err
	}
	if err := program.WaitForURL(ctx, startTimeout, "http://"+s3MetricsAddress+"/readyz"); err != nil {
		return key, fmt.Errorf("%w: %s", err, g.format2S3.ReadLog())
	}
	return key, nil
}
