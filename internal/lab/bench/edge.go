package bench

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/lab/program"
)

const (
	edgePort = 7999
	// edgeAddressCount loopback addresses stand for different users, since all requests have one source address.
	edgeAddressCount = 30
	edgeStartTimeout = 30 * time.Second
)

// startEdge runs nginx in front of the gateways, and returns the URLs under which it serves blobs.
func (b *bench) startEdge(ctx context.Context, directory string) (urls []string, err error) {
	content, err := os.ReadFile(b.EdgeFile)
	if err != nil {
		return nil, err
	}
	var gatewayAddresses []string
	for _, gateway := range b.testbed.Cluster.Spec.Gateways {
		gatewayAddresses = append(gatewayAddresses, gateway.Address)
	}
	configuration, err := adaptEdge(string(content), gatewayAddresses, b.scenario.Cluster.EdgeCacheMB)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", b.EdgeFile, err)
	}
	if b.edge, err = (program.Runner{Directory: directory}).StartNginx(configuration); err != nil {
		return nil, err
	}
	if err := program.WaitForURL(ctx, edgeStartTimeout, fmt.Sprintf("http://127.0.0.1:%d/healthz", edgePort)); err != nil {
		return nil, fmt.Errorf("%w: %s", err, b.edge.ReadLog())
	}
	for index := range edgeAddressCount {
		urls = append(urls, fmt.Sprintf("http://127.0.0.%d:%d/v1/blobs", index+1, edgePort))
	}
	return urls, nil
}

// adaptEdge makes the edits that an operator makes to deploy/nginx/gimbal.conf.
func adaptEdge(configuration string, gatewayAddresses []string, cacheMB float64) (string, error) {
	var servers strings.Builder
	for _, address := range gatewayAddresses {
		fmt.Fprintf(&servers, "server %s${1};\n", address)
	}
	for pattern, replacement := range map[string]string{
		`(?m)^\s*server [^\s{]+([^;{]*);`:            servers.String(),
		`(?m)^\s*listen [^;]+;`:                      fmt.Sprintf("listen %d reuseport backlog=4096;", edgePort),
		`(?m)^proxy_cache_path \S+(.*) max_size=\w+`: fmt.Sprintf("proxy_cache_path cache${1} max_size=%.0f", max(cacheMB, 1)*1e6),
	} {
		expression := regexp.MustCompile(pattern)
		if !expression.MatchString(configuration) {
			return "", fmt.Errorf("no line matches %s", pattern)
		}
		configuration = expression.ReplaceAllString(configuration, replacement)
	}
	return strings.ReplaceAll(configuration, "$remote_addr", "$server_addr"), nil
}
