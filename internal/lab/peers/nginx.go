package peers

import (
	"context"

	"github.com/vanterra/gimbal/internal/lab/program"
)

// nginx serves static files with sendfile, the upper bound for cache hits. Uploads use WebDAV.
type nginx struct{ servers }

func (n *nginx) start(ctx context.Context) (endpoint, error) {
	const url = "http://127.0.0.1:8080"
	n.config.HostCount = 0
	if err := n.createNetwork(); err != nil {
		return endpoint{}, err
	}
	server, err := n.runner.StartNginx(`sendfile on; tcp_nopush on; keepalive_requests 1000000; client_max_body_size 0;
		server {
			listen 127.0.0.1:8080 reuseport;
			root files;
			dav_methods PUT;
			create_full_put_path on;
			location = /ready { return 200; }
		}`)
	if err != nil {
		return endpoint{}, err
	}
	n.programs["nginx"] = server
	return endpoint{url: url, network: n.network}, program.WaitForURL(ctx, startTimeout, url+"/ready")
}
