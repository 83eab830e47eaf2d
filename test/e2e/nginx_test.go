package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

// startNginx runs nginx in directory, with site in its http context.
func startNginx(t *testing.T, directory, site string) {
	nginxPath, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not on PATH")
	}
	configuration := `daemon off; master_process off; pid nginx.pid; events {} http { access_log off;
		error_log stderr; error_log warnings.log warn; sendfile on;
		client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
		` + site + "}"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	startProcess(t, nginxPath, "-p", directory, "-c", "nginx.conf", "-e", "stderr")
}

// An edge starts only after the upgrade, so the nginx file of 81d8f49 must serve from upgraded gateways until then.
func TestReleasedNginxFileServesFromUpgradedGateways(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--gateways=2")...)
	site, err := os.ReadFile("testdata/nginx-81d8f49/gimbal.conf")
	require.NoError(t, err)
	var servers strings.Builder
	for _, gateway := range c.Gateways {
		fmt.Fprintf(&servers, "server %s $1\n", strings.TrimPrefix(gateway.URL, "http://"))
	}
	site = regexp.MustCompile(`server 127\.0\.0\.1:8080 (.*;)`).ReplaceAll(site, []byte(servers.String()))
	address := porttest.ReserveAddress(t, "127.0.0.1")
	startNginx(t, t.TempDir(), strings.NewReplacer("listen 80;", "listen "+address+";",
		"127.0.0.1:8078", porttest.ReserveAddress(t, "127.0.0.1"), "127.0.0.1:8079", porttest.ReserveAddress(t, "127.0.0.1"),
		"/var/cache/nginx/gimbal", "cache", "/var/log/nginx/", "").Replace(string(site)))
	writer, reader := newGatewayClient("http://"+address, c.Token), newGatewayClient("http://"+address, "")
	waitForStatusCode(t, reader, http.MethodGet, "/healthz", http.StatusOK)

	checkWrites(t, writer, reader)
	large := testBlob{size: 33 << 20}
	content, path := large.getContent(), "/v1/blobs/"+large.getID()
	blobs := []testBlob{{size: 0}, {size: 700_000}, large}
	for _, blob := range blobs {
		writer.putBlob(t, blob)
	}
	require.True(t, bytes.Equal(content[20_000_000:], reader.sendRequest(t, http.MethodGet, path, nil, "Range", "bytes=20000000-").body), "a seek")
	require.Equal(t, content[len(content)-5:], reader.sendRequest(t, http.MethodGet, path, nil, "Range", "bytes=-5").body)
	reader.checkBlobs(t, blobs)
	require.Equal(t, "HIT", reader.sendRequest(t, http.MethodGet, path, nil).header.Get("X-Edge-Cache"))

	private := testBlob{seed: 5, size: 2000}
	writer.sendRequest(t, http.MethodPut, "/v1/blobs?visibility=private", private.newReader()).requireStatus(t, http.StatusCreated)
	writer.checkBlob(t, private)
	reader.sendRequest(t, http.MethodGet, "/v1/blobs/"+private.getID(), nil).requireError(t, http.StatusNotFound)
	checkExpiryAtCache(t, c, reader, "X-Edge-Cache")

	killProcess(t, c.Gateways[0])
	reader.checkBlobs(t, c.getGateway(1).putBlobs(t, 8))
}
