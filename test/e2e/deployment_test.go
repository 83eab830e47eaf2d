package e2e_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testHost runs one process from a directory of its own, on a loopback address of its own.
type testHost struct {
	role, id, ip, directory string
	flags, enrollmentFlags  []string
	process                 *backgroundProcess
}

const testPort = ":17400"

func newHost(t *testing.T, role, id string) *testHost {
	ip := fmt.Sprintf("127.%d.%d.%d", 1+mathrand.IntN(254), mathrand.IntN(256), 1+mathrand.IntN(254))
	return &testHost{role: role, id: id, ip: ip, directory: filepath.Join(t.TempDir(), role)}
}

func (h *testHost) createRequest(t *testing.T) string {
	arguments := []string{"enroll", "request", h.role, h.id, "--address", h.ip + testPort, "--dir", h.directory}
	return requireSuccess(t, "", append(arguments, h.enrollmentFlags...)...)
}

func (h *testHost) enrollProcess(t *testing.T, operatorDirectory string) {
	request := h.createRequest(t)
	grant := requireSuccess(t, request, "enroll", "approve", "--dir", operatorDirectory)
	requireSuccess(t, grant, "enroll", "accept", "--dir", h.directory)
	require.NoFileExists(t, filepath.Join(h.directory, "identity", "ca.key"))
}

func (h *testHost) startProcess(t *testing.T) {
	h.process = startProcess(t, append([]string{executablePath, h.role, "--dir", h.directory, "--metrics-listen", h.ip + ":18400", "--log-format=json"}, h.flags...)...)
}

func (h *testHost) waitUntilReady(t *testing.T) {
	waitUntil(t, func(c *assert.CollectT) {
		newGatewayClient("http://"+h.ip+":18400", "").sendRequest(c, http.MethodGet, "/readyz", nil).requireStatus(c, http.StatusOK)
	})
}

// deployCluster follows docs/deployment.md. The last host is the gateway.
func deployCluster(t *testing.T) (operatorDirectory string, hosts []*testHost, gateway gatewayClient) {
	for _, name := range []string{"controller/c0", "controller/c1", "controller/c2", "node/a", "node/b", "node/c", "node/d", "gateway/web"} {
		role, id, _ := strings.Cut(name, "/")
		hosts = append(hosts, newHost(t, role, id))
	}
	operatorDirectory, gateway = deployHosts(t, hosts)
	return operatorDirectory, hosts, gateway
}

// deployHosts is deployCluster for any hosts.
func deployHosts(t *testing.T, hosts []*testHost) (operatorDirectory string, gateway gatewayClient) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses")
	}
	operatorDirectory = t.TempDir()
	arguments := []string{"init", "--dir", operatorDirectory, "--shards=4", "--partitions=8"}
	for _, host := range hosts {
		if host.role == "controller" {
			arguments = append(arguments, "--controller", host.ip+testPort)
			continue
		}
		path := filepath.Join(t.TempDir(), "request.json")
		require.NoError(t, os.WriteFile(path, []byte(host.createRequest(t)), 0o600))
		arguments = append(arguments, path)
	}
	requireSuccess(t, "", arguments...)
	for _, host := range hosts {
		createdDirectory := filepath.Join(operatorDirectory, host.role+"s", host.id)
		if host.role == "controller" {
			require.NoError(t, os.Rename(createdDirectory, host.directory))
		} else {
			requireSuccess(t, "", "enroll", "accept", "--dir", host.directory, filepath.Join(createdDirectory, "grant.json"))
		}
		host.startProcess(t)
	}
	token, err := os.ReadFile(filepath.Join(operatorDirectory, "token"))
	require.NoError(t, err)
	gateway = newGatewayClient("http://"+hosts[len(hosts)-1].ip+testPort, strings.TrimSpace(string(token)))
	waitUntilSettled(t, operatorDirectory)
	gateway.waitUntilWritable(t)
	return operatorDirectory, gateway
}

// addUncachedGateway enrolls and starts the gateway web-2, each of whose reads reaches the nodes.
func addUncachedGateway(t *testing.T, operatorDirectory, token string) (*testHost, gatewayClient) {
	host := newHost(t, "gateway", "web-2")
	host.flags = []string{"--cache-bytes=0"}
	host.enrollProcess(t, operatorDirectory)
	host.startProcess(t)
	gateway := newGatewayClient("http://"+host.ip+testPort, token)
	gateway.waitUntilWritable(t)
	return host, gateway
}

func TestMachineWithOneNodePerDiskMayFailAfterARotation(t *testing.T) {
	t.Parallel()
	// Without --host, the first machine would hold half of the shards.
	diskCounts := []int{3, 1, 1, 1}
	hosts := []*testHost{newHost(t, "controller", "c0")}
	for machine, diskCount := range diskCounts {
		for disk := range diskCount {
			node := newHost(t, "node", fmt.Sprintf("store-%d-disk-%d", machine, disk))
			node.enrollmentFlags = []string{"--host", fmt.Sprint("store-", machine)}
			hosts = append(hosts, node)
		}
	}
	web := newHost(t, "gateway", "web")
	web.flags = []string{"--cache-bytes=0"}
	operatorDirectory, gateway := deployHosts(t, append(hosts, web))
	blobs := gateway.putBlobs(t, 30)
	requireSuccess(t, "", "rotate", "--mode=reshuffle", "--fraction=0.25", "--wait", "--dir", operatorDirectory)
	require.Greater(t, waitUntilSettled(t, operatorDirectory).Epoch, uint64(1))

	for _, node := range hosts[1 : 1+diskCounts[0]] {
		node.process.stopWithSignal(t, syscall.SIGKILL)
	}
	gateway.checkBlobs(t, append(blobs, gateway.putBlobs(t, 30)...))
}

func TestDeployedClusterGrowsRestartsAndDrainsUnderTraffic(t *testing.T) {
	t.Parallel()
	operatorDirectory, hosts, gateway := deployCluster(t)
	_, uncached := addUncachedGateway(t, operatorDirectory, gateway.token)
	stopTraffic := startTraffic(t, gateway, uncached, uncached.putBlobs(t, 10))

	added := newHost(t, "node", "e")
	added.enrollProcess(t, operatorDirectory)
	added.startProcess(t)
	require.Equal(t, []string{"e"}, waitUntilSettled(t, operatorDirectory).getNodeIDs("standby"))
	requireSuccess(t, "", "nodes", "activate", "e", "--dir", operatorDirectory)
	require.Len(t, waitUntilSettled(t, operatorDirectory).getNodeIDs("active"), 5)
	result := runCommand(t, newHost(t, "node", "e").createRequest(t), "enroll", "approve", "--dir", operatorDirectory)
	require.Contains(t, result.stderr, "already a member with other keys")

	for _, host := range append(slices.Clone(hosts[:len(hosts)-1]), added) {
		require.Zero(t, host.process.stopWithSignal(t, syscall.SIGTERM), host.id)
		for line := range strings.Lines(host.process.getOutput()) {
			require.True(t, json.Valid([]byte(line)), line)
		}
		host.startProcess(t)
		host.waitUntilReady(t)
		waitUntilSettled(t, operatorDirectory)
	}

	// The planner may split a drain over two epochs, and the cluster is settled between them.
	requireSuccess(t, "", "nodes", "drain", "a", "--wait", "--dir", operatorDirectory)
	require.Equal(t, []string{"a"}, waitUntilSettled(t, operatorDirectory).getNodeIDs("standby"))
	hosts[3].process.stopWithSignal(t, syscall.SIGTERM)
	uncached.checkBlobs(t, stopTraffic())
}

func TestHangupRenewsInternalCertificates(t *testing.T) {
	t.Parallel()
	operatorDirectory, hosts, gateway := deployCluster(t)
	stopTraffic := startTraffic(t, gateway, gateway, gateway.putBlobs(t, 1))
	for _, host := range hosts {
		path := filepath.Join(host.directory, "identity", "tls.crt")
		previous, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, host.process.command.Process.Signal(syscall.SIGHUP))
		waitUntil(t, func(c *assert.CollectT) { assert.Contains(c, host.process.getOutput(), "renewed the certificate") })
		renewed, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotEqual(t, previous, renewed)
	}

	// A new operator makes new connections to the controllers and the nodes.
	operator := newHost(t, "admin", "second")
	grant := requireSuccess(t, requireSuccess(t, "", "enroll", "request", "admin", operator.id, "--dir", operator.directory), "enroll", "approve", "--dir", operatorDirectory)
	requireSuccess(t, grant, "enroll", "accept", "--dir", operator.directory)
	blobs := stopTraffic()
	require.Equal(t, len(blobs)+1, strings.Count(requireSuccess(t, "", "list", "--dir", operator.directory), "\n"))
}

// writeServerCertificate writes a new self-signed certificate for 127.0.0.1, and returns a client that trusts only it.
func writeServerCertificate(t *testing.T, certificatePath, keyPath string) *http.Client {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.NoError(t, os.WriteFile(certificatePath, certificatePEM, 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificatePEM)
	return &http.Client{Timeout: testTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}
}

// requireHTTP2AndResumption opens enough connections to meet each of the gateway's acceptors.
func requireHTTP2AndResumption(t *testing.T, gateway gatewayClient) {
	transport := gateway.client.Transport.(*http.Transport).Clone()
	transport.TLSClientConfig.ClientSessionCache, transport.DisableKeepAlives = tls.NewLRUClientSessionCache(1), true
	client := &http.Client{Timeout: testTimeout, Transport: transport}
	for index := range 32 {
		response, err := client.Get(gateway.url + "/readyz")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, 2, response.ProtoMajor)
		require.Equal(t, index > 0, response.TLS.DidResume, "resumption of connection %d", index)
	}
}

func TestGatewayServesHTTPSAndReloadsItsCertificate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "public.crt"), filepath.Join(t.TempDir(), "public.key")
	gateway := gatewayClient{strings.Replace(c.Gateways[0].URL, "http:", "https:", 1), c.Token, writeServerCertificate(t, certificatePath, keyPath)}
	killProcess(t, c.Gateways[0])
	requireFailure(t, "--tls-key", append(slices.Clone(c.Gateways[0].Command[1:]), "--tls-cert", certificatePath)...)
	startProcess(t, append(c.Gateways[0].Command, "--tls-cert", certificatePath, "--tls-key", keyPath)...)
	gateway.waitUntilWritable(t)
	blobs := gateway.putBlobs(t, 5)
	gateway.checkBlobs(t, blobs)
	requireHTTP2AndResumption(t, gateway)

	renewed := gateway
	renewed.client = writeServerCertificate(t, certificatePath, keyPath)
	renewed.waitUntilWritable(t)
	gateway.checkBlobs(t, blobs) // over the connection from before the reload
}

func TestGatewayFinishesRunningReadAtShutdown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	gateway, blob := c.getGateway(0), testBlob{size: 40 << 20}
	gateway.putBlob(t, blob)
	response, err := gateway.client.Get(gateway.url + "/v1/blobs/" + blob.getID())
	require.NoError(t, err)
	defer response.Body.Close()

	require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGTERM))
	waitUntil(t, func(c *assert.CollectT) {
		connection, err := net.Dial("tcp", strings.TrimPrefix(gateway.url, "http://"))
		if !assert.Error(c, err) {
			connection.Close()
		}
	})
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, blob.getID(), computeID(content))
	waitUntil(t, func(collect *assert.CollectT) { assert.False(collect, isRunning(c.Gateways[0].PID)) })
}
