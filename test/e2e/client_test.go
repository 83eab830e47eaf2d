package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPutAndGetCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	blob := testBlob{size: 700_000}
	inputPath, outputPath := filepath.Join(t.TempDir(), "input"), filepath.Join(t.TempDir(), "output")
	require.NoError(t, os.WriteFile(inputPath, blob.getContent(), 0o600))

	lines := strings.Split(strings.TrimSpace(requireSuccess(t, "piped", "put", "--dir", c.directory, "--ttl=1h", inputPath, "-")), "\n")
	require.Len(t, lines, 2)
	require.ElementsMatch(t, []string{blob.getID(), computeID([]byte("piped"))}, []string{lines[0][:64], lines[1][:64]})
	require.Equal(t, "piped", requireSuccess(t, "", "get", "--dir", c.directory, computeID([]byte("piped"))))

	requireFailure(t, "", "get", "--dir", c.directory, computeID([]byte("absent")), "-o", outputPath)
	require.NoFileExists(t, outputPath)
	requireSuccess(t, "", "get", "--gateway", c.Gateways[0].URL, blob.getID(), "-o", outputPath)
	content, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.Equal(t, blob.getID(), computeID(content))

	requireFailure(t, "missing-file", "put", "--dir", c.directory, "missing-file")
	requireFailure(t, "holds no identity", "status", "--dir", t.TempDir())
}

func TestReferenceCommandsThroughTheEdge(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	e, id := c.getEdge(), computeID([]byte("draft"))
	createUser := func(name string) func(arguments ...string) []string {
		token := strings.TrimSpace(c.runOperatorCommand(t, "token", "create", name, "--allow-delete"))
		waitUntil(t, func(collect *assert.CollectT) {
			newGatewayClient(e.url, token).putBlob(collect, testBlob{size: 1})
		})
		return func(arguments ...string) []string { return append(arguments, "--gateway", e.url, "--token", token) }
	}
	asAlice, asBob := createUser("alice"), createUser("bob")

	certificate := requireSuccess(t, "draft",
		asAlice("put", "-", "--json", "--reference=a/b &c", "--visibility=private", "--ttl=30d")...)
	require.Contains(t, requireSuccess(t, certificate, "verify", "-", "--dir", c.directory),
		`private  owner "alice"  reference "a/b &c"`)
	altered := strings.Replace(certificate, `"private"`, `"public"`, 1)
	require.Contains(t, runCommand(t, altered, "verify", "-", "--dir", c.directory).stderr, "JSON fields differ")
	require.Equal(t, "draft", requireSuccess(t, "", asAlice("get", id)...))
	require.Contains(t, requireSuccess(t, "", asAlice("stat", id)...), "private")
	newGatewayClient(e.url, "").sendRequest(t, http.MethodGet, "/v1/blobs/"+id, nil).requireStatus(t, http.StatusNotFound)
	for _, command := range []string{"get", "stat", "add-reference", "publish", "certificate", "delete"} {
		requireFailure(t, "404", asBob(command, id)...)
	}
	requireFailure(t, "409", asAlice("add-reference", id, "--reference=a/b &c", "--visibility=public")...)

	require.Contains(t, requireSuccess(t, "", asAlice("extend", id, "--reference=a/b &c", "--ttl=none")...),
		"never expires  private")
	require.Contains(t, requireSuccess(t, "", asAlice("publish", id, "--reference=a/b &c")...), "never expires  public")
	require.Contains(t, requireSuccess(t, "", asBob("add-reference", id, "--ttl=1d")...), `public  owner "bob"`)
	requireSuccess(t, "", asAlice("delete", id, "--reference=a/b &c")...)
	requireFailure(t, "404", asAlice("certificate", id, "--reference=a/b &c")...)
	require.Equal(t, "draft", requireSuccess(t, "", "get", id, "--dir", c.directory))
	requireFailure(t, "403", asAlice("delete", id, "--all")...)
	requireSuccess(t, "", "delete", id, "--all", "--force", "--dir", c.directory)
	requireFailure(t, "404", asBob("certificate", id)...)
}

func TestRerunOfADirectoryUploadSendsOnlyTheMissingFiles(t *testing.T) {
	t.Parallel()
	c, directory := startEdgeCluster(t), t.TempDir()
	e := c.getEdge()
	for _, fileCount := range []int{3, 6} {
		for index := range fileCount {
			path := filepath.Join(directory, fmt.Sprint(index))
			require.NoError(t, os.WriteFile(path, testBlob{seed: index, size: 10_000}.getContent(), 0o600))
		}
		output := requireSuccess(t, "", "put", directory, "--gateway", e.url, "--token", c.Token)
		require.Equal(t, fileCount, strings.Count(output, "\n"))
		metrics := newGatewayClient(c.Gateways[0].MetricsURL, "").sendRequest(t, http.MethodGet, "", nil).body
		require.Contains(t, string(metrics), fmt.Sprintf(`operation="put",status="201"} %d`+"\n", fileCount))
	}
}

func TestJSONOutputDistinguishesPathsThatAreNotUTF8(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, t.TempDir(), smallClusterFlags...), t.TempDir()
	names := []string{"caf\xe8", "caf\xe9"}
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o600))
	}
	results := json.NewDecoder(strings.NewReader(requireSuccess(t, "", "put", "--json", "--dir", c.directory, directory)))
	for index, expectedSuffix := range []string{`/caf\xe8`, `/caf\xe9`} {
		var result struct {
			Path      string
			PathBytes []byte `json:"path_base64"`
		}
		require.NoError(t, results.Decode(&result))
		require.Equal(t, directory+expectedSuffix, result.Path)
		require.Equal(t, filepath.Join(directory, names[index]), string(result.PathBytes))
	}
}

func TestCommandsThatWaitForAFIFOEndAtSIGTERM(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, t.TempDir(), smallClusterFlags...), filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	blob := testBlob{size: 1 << 20}
	c.getGateway(0).putBlob(t, blob)
	for _, arguments := range [][]string{{"put", path}, {"get", blob.getID(), "-o", path}, {"verify", path}} {
		process := startProcess(t, append([]string{executablePath, "--dir", c.directory}, arguments...)...)
		time.Sleep(500 * time.Millisecond) // An earlier signal ends the process too, before it has a handler.
		require.NotZero(t, process.stopWithSignal(t, syscall.SIGTERM))
	}
}

// TestHLSPlaysAsASiteAndByTheReleasedRecipe decodes a stream through the edge. The recipe is from the manual of 81d8f49.
func TestHLSPlaysAsASiteAndByTheReleasedRecipe(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not on PATH")
	}
	c, directory := startEdgeCluster(t), t.TempDir()
	e := c.getEdge()
	const recipe = `gimbal put index*.ts | while read -r id name; do sed -i "s|^$name\$|../$id/$name|" index.m3u8; done; gimbal put index.m3u8`
	runScript := func(script string) string {
		command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
		var errorOutput strings.Builder
		command.Dir, command.Stderr = directory, &errorOutput
		command.Env = []string{"GIMBAL_DIR=" + c.directory, "PATH=" + filepath.Dir(executablePath) + ":" + os.Getenv("PATH")}
		output, err := command.Output()
		require.NoError(t, err, "%s", &errorOutput)
		return string(output)
	}
	runScript("ffmpeg -f lavfi -i testsrc=s=160x120:r=5:d=70 -c:v libx264 -pix_fmt yuv420p -g 5 clip.mp4")
	runScript("ffmpeg -i clip.mp4 -c copy -hls_time 6 -hls_playlist_type vod index.m3u8")
	for _, root := range []string{"/v1/sites/" + runScript("gimbal site put . --visibility public")[:64], "/v1/blobs/" + runScript(recipe)[:64]} {
		require.Equal(t, runScript("ffmpeg -i clip.mp4 -f md5 -"), runScript("ffmpeg -i "+e.url+root+"/index.m3u8 -f md5 -"))
	}
}

func TestListPrintsLiveBlobsOrFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	require.Empty(t, requireSuccess(t, "", "list", "--dir", c.directory))
	blobs := c.getGateway(0).putBlobs(t, 20)
	c.getGateway(0).sendRequest(t, http.MethodDelete, "/v1/blobs/"+blobs[0].getID(), nil).requireStatus(t, http.StatusNoContent)
	var expectedLines []string
	for _, blob := range blobs[1:] {
		expectedLines = append(expectedLines, fmt.Sprintf(`{"blob_id":%q,"expires_at":null,"size":%d}`, blob.getID(), blob.size))
	}
	slices.Sort(expectedLines)

	killProcess(t, c.Nodes[0])
	require.Equal(t, expectedLines, strings.Fields(requireSuccess(t, "", "list", "--json", "--dir", c.directory)))
	killProcess(t, c.Nodes[1])
	requireFailure(t, "the listing is incomplete", "list", "--dir", c.directory)
}
