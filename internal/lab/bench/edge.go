package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/lab/program"
)

const (
	nginxPort        = 7999
	edgeStartTimeout = 30 * time.Second
)

// startEdge runs the edges with empty caches, and returns the URLs under which they serve blobs.
func (b *bench) startEdge(ctx context.Context) (urls []string, err error) {
	if b.NginxFile != "" {
		return b.startNginx(ctx)
	}
	edges := b.testbed.GetEdges()
	for _, edge := range edges {
		edge.Kill()
		edge.AppendArguments(fmt.Sprintf("--cache-bytes=%.0f", b.scenario.Cluster.EdgeCacheMB*1e6/float64(len(edges))))
		edge.AppendArguments(fmt.Sprintf("--disk-cache-bytes=%.0f", b.scenario.Cluster.EdgeDiskCacheMB*1e6/float64(len(edges))))
		if err := b.testbed.StartProcess(edge.Process); err != nil {
			return nil, err
		}
		urls = append(urls, edge.GetInfo().URL+"/v1/blobs")
	}
	ctx, cancel := context.WithTimeout(ctx, edgeStartTimeout)
	defer cancel()
	return urls, b.testbed.Cluster.WaitForProcesses(ctx)
}

func (b *bench) startNginx(ctx context.Context) (urls []string, err error) {
	content, err := os.ReadFile(b.NginxFile)
	if err != nil {
		return nil, err
	}
	var gatewayAddresses []string
	for _, gateway := range b.testbed.Cluster.Spec.Gateways {
		gatewayAddresses = append(gatewayAddresses, gateway.Address)
	}
	configuration, err := adaptNginxFile(string(content), gatewayAddresses, b.scenario.Cluster.EdgeCacheMB)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", b.NginxFile, err)
	}
	if err := applySysctlFile(filepath.Join(filepath.Dir(b.NginxFile), "sysctl.conf"), "/proc/sys"); err != nil {
		return nil, err
	}
	if b.nginx, err = (program.Runner{Directory: b.scratchDirectory}).StartNginx(configuration); err != nil {
		return nil, err
	}
	if err := program.WaitForURL(ctx, edgeStartTimeout, fmt.Sprintf("http://127.0.0.1:%d/healthz", nginxPort)); err != nil {
		return nil, fmt.Errorf("%w: %s", err, b.nginx.ReadLog())
	}
	return []string{fmt.Sprintf("http://127.0.0.1:%d/v1/blobs", nginxPort)}, nil
}

// adaptNginxFile makes the edits that an operator makes to the nginx file of 81d8f49.
// That file needs a --gimbal of 81d8f49, and --gateway-flag=--trusted-proxy=10.201.255.254/32, so that gateways tell its
// clients apart. nginx evicts lazily, so some cold reads hit it: for edge-misses, add $request_id to its cache key.
func adaptNginxFile(configuration string, gatewayAddresses []string, cacheMB float64) (string, error) {
	var servers strings.Builder
	for _, address := range gatewayAddresses {
		fmt.Fprintf(&servers, "server %s${1};\n", address)
	}
	for pattern, replacement := range map[string]string{
		`(?m)^\s*server [^\s{]+:8080([^;{]*);`:       servers.String(),
		`(?m)^\s*listen \d+( [^;]*)?;`:               fmt.Sprintf("listen %d reuseport backlog=4096;", nginxPort),
		`(?m)^proxy_cache_path \S+(.*) max_size=\w+`: fmt.Sprintf("proxy_cache_path cache${1} max_size=%.0f", max(cacheMB, 1)*1e6),
	} {
		expression := regexp.MustCompile(pattern)
		if !expression.MatchString(configuration) {
			return "", fmt.Errorf("no line matches %s", pattern)
		}
		configuration = expression.ReplaceAllString(configuration, replacement)
	}
	return strings.ReplaceAll(configuration, "/var/log/nginx/access.log", os.DevNull), nil
}

// applySysctlFile writes the settings in the file at path, if it exists, below sysctlDirectory. It accepts only keys
// with the prefix "net.", because only those are confined to the lab's network namespace.
func applySysctlFile(path, sysctlDirectory string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for line := range strings.Lines(string(content)) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' || line[0] == ';' {
			continue
		}
		key, value, hasValue := strings.Cut(line, "=")
		if !hasValue || !strings.HasPrefix(key, "net.") {
			return fmt.Errorf("%s: line is %q, expected net.KEY = VALUE", path, line)
		}
		keyPath := filepath.Join(sysctlDirectory, strings.ReplaceAll(strings.TrimSpace(key), ".", "/"))
		if err := os.WriteFile(keyPath, []byte(strings.TrimSpace(value)), 0o600); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}
