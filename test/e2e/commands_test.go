package e2e_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClientCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	for name, check := range map[string]func(*testing.T, *localCluster){
		"directory": checkDirectoryUpload, "lifetime": checkBlobLifetime, "certificates": checkOfflineCertificates,
		"credentials": checkCredentials, "resume": checkResumeAfterKill, "example": checkExampleProgram,
	} {
		t.Run(name, func(t *testing.T) { check(t, c) })
	}
}

func checkDirectoryUpload(t *testing.T, c *localCluster) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "nested"), 0o700))
	for _, name := range []string{"a", "nested/b", "two\nlines"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o600))
	}
	result := runCommand(t, "", "put", "--dir", c.directory, "absent", directory)
	require.Error(t, result.err)
	require.Contains(t, result.stderr, "1 of 4 files were not stored")
	require.Equal(t, computeID([]byte("a"))+"  "+directory+"/a\n"+
		computeID([]byte("nested/b"))+"  "+directory+"/nested/b\n"+
		computeID([]byte("two\nlines"))+`  "`+directory+`/two\nlines"`+"\n", result.stdout)
}

func checkBlobLifetime(t *testing.T, c *localCluster) {
	id := computeID([]byte("lifetime"))
	getExpiry := func(input string, arguments ...string) any {
		var result map[string]any
		require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, input, append(arguments, "--json", "--dir", c.directory)...)), &result))
		require.Equal(t, []any{id, 8.0}, []any{result["blob_id"], result["size"]})
		return result["expires_at"]
	}
	first := getExpiry("lifetime", "put", "--ttl=1h", "-")
	require.NotNil(t, first)
	require.Equal(t, first, getExpiry("", "stat", id))
	require.Greater(t, getExpiry("", "extend", "--ttl=2h", id), first)
	require.Nil(t, getExpiry("", "extend", "--ttl=none", id))
	requireFailure(t, "at least 1s", "extend", "--ttl=0s", id)
	requireSuccess(t, "", "delete", "--dir", c.directory, id)
	requireFailure(t, "404", "stat", "--dir", c.directory, id)
}

func checkOfflineCertificates(t *testing.T, c *localCluster) {
	verify := []string{"verify", "-", "--cluster-key", filepath.Join(c.directory, "identity", "cluster.pub")}
	stored := requireSuccess(t, "certified", "put", "--json", "--dir", c.directory, "-")
	fresh := requireSuccess(t, "", "certificate", "--dir", c.directory, computeID([]byte("certified")))
	require.Equal(t, 2, strings.Count(requireSuccess(t, stored+fresh, verify...), "valid  9 bytes"))
	indented := strings.ReplaceAll(stored, `,"`, ",\r\n  \"")
	require.Equal(t, 2, strings.Count(requireSuccess(t, indented+indented, verify...), "valid  9 bytes"))
	require.Contains(t, runCommand(t, strings.Replace(stored, `"size":9`, `"size":8`, 1), verify...).stderr, "fields differ")
	require.Contains(t, runCommand(t, stored, append(verify, "--content", verify[3])...).stderr, "--content hashes to")
	requireFailure(t, "found no certificate", verify...)
}

func checkCredentials(t *testing.T, c *localCluster) {
	// Under another name the gateway is not the local cluster's, so it must not be sent the local token.
	otherURL := strings.Replace(c.Gateways[0].URL, "127.0.0.1", "localhost", 1)
	requireFailure(t, "401", "put", "--dir", c.directory, "--gateway", otherURL, "-")
	requireSuccess(t, "", "put", "--gateway", otherURL, "--token-file", filepath.Join(c.directory, "token"), "-")
	requireFailure(t, "no local cluster is running", "put", "--dir", t.TempDir(), "-")
}

func checkResumeAfterKill(t *testing.T, c *localCluster) {
	blob, directory := testBlob{size: 3_000_000}, t.TempDir()
	requireSuccess(t, string(blob.getContent()), "put", "--dir", c.directory, "-")
	gatewayURL, err := url.Parse(c.Gateways[0].URL)
	require.NoError(t, err)
	ranges := make(chan string, 100)
	proxy := httputil.NewSingleHostReverseProxy(gatewayURL)
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(response *http.Response) error {
		ranges <- response.Request.Header.Get("Range")
		if response.StatusCode == http.StatusOK {
			response.Body = &stallingBody{response.Body, 1_500_000, response.Request.Context().Done()}
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)

	outputPath := filepath.Join(directory, "output")
	get := []string{executablePath, "get", "--gateway", server.URL, blob.getID(), "-o", outputPath}
	process := startProcess(t, get...)
	waitUntil(t, func(collect *assert.CollectT) {
		info, err := os.Stat(outputPath + "." + blob.getID()[:16] + ".part")
		require.NoError(collect, err)
		require.EqualValues(collect, 1_500_000, info.Size())
	})
	process.stopWithSignal(t, syscall.SIGKILL)
	require.NoFileExists(t, outputPath)
	requireSuccess(t, "", get[1:]...)
	require.Equal(t, []string{"", "bytes=1500000-"}, []string{<-ranges, <-ranges})
	content, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.Equal(t, blob.getID(), computeID(content))
}

// stallingBody blocks after remainingBytes, until done is closed.
type stallingBody struct {
	io.ReadCloser
	remainingBytes int
	done           <-chan struct{}
}

func (b *stallingBody) Read(buffer []byte) (int, error) {
	if b.remainingBytes == 0 {
		<-b.done
		return 0, iotest.ErrTimeout
	}
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.remainingBytes)])
	b.remainingBytes -= count
	return count, err
}

func checkExampleProgram(t *testing.T, c *localCluster) {
	command := exec.Command("go", "run", "-buildvcs=false", "../../client/example")
	command.Env = append(os.Environ(), "GIMBAL_GATEWAY="+c.Gateways[0].URL, "GIMBAL_TOKEN="+c.Token)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), computeID([]byte("hello"))+" hello\n")
}

func TestShellCompletion(t *testing.T) {
	t.Parallel()
	require.Contains(t, requireSuccess(t, "", "completion", "bash"), "complete ")
	for line, expected := range map[string]string{"gimbal ext": "extend\n", "gimbal put --par": "--parallel\n"} {
		command := exec.Command(executablePath)
		command.Env = []string{"COMP_LINE=" + line}
		output, err := command.Output()
		require.NoError(t, err)
		require.Equal(t, expected, string(output))
	}
}

func TestClientCommandsRunBeforeTheServersAreInitialised(t *testing.T) {
	t.Parallel()
	require.NoError(t, buildExecutable())
	traceInitialisation := func(arguments ...string) string {
		command := exec.Command(executablePath, arguments...)
		command.Env = []string{"GODEBUG=inittrace=1"}
		output, err := command.CombinedOutput()
		require.NoError(t, err)
		return string(output)
	}
	const serverPackage = "init go.etcd.io/etcd/server/v3/etcdserver "
	require.Contains(t, traceInitialisation("version"), serverPackage)
	require.NotContains(t, traceInitialisation("completion", "bash"), serverPackage)
	require.NotContains(t, traceInitialisation("--dir", "unused", "get", "--help"), serverPackage)
}

func TestHelpVersionAndMalformedAddresses(t *testing.T) {
	t.Parallel()
	require.Contains(t, requireSuccess(t, ""), "Usage: gimbal <command>")
	require.Contains(t, requireSuccess(t, "", "help", "nodes", "drain"), "Usage: gimbal nodes drain")
	require.Equal(t, requireSuccess(t, "", "version"), requireSuccess(t, "", "--version"))

	directory := t.TempDir()
	requireFailure(t, `invalid address "8080"`, "enroll", "request", "gateway", "web", "--address=8080", "--dir", directory)
	requireSuccess(t, "", "init", "--dir", directory)
	requireFailure(t, `--controller: invalid address "127.0.0.1:x"`, "status", "--controller=127.0.0.1:x", "--dir", directory)
	requireFailure(t, "refusing to overwrite", "backup", filepath.Join(directory, "token"), "--dir", directory)
}
