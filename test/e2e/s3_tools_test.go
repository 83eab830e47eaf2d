package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// toolFiles include an empty file, and one that aws-cli and boto3 send and copy in parts.
var toolFiles = map[string]testBlob{
	"empty": {}, "a b+c%20é.txt": {seed: 1, size: 1000}, "nested/large.bin": {seed: 2, size: 9 << 20},
}

// toolRunner runs scripts in a directory that has toolFiles under input, with no other configuration than a key.
type toolRunner struct {
	directory   string
	environment []string
}

func newToolRunner(t *testing.T, s s3Setup, probe string) toolRunner {
	r := toolRunner{directory: t.TempDir()}
	r.environment = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + r.directory, "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
		"ENDPOINT=" + s.server.url, "AWS_ACCESS_KEY_ID=" + s.alice.AccessKey, "AWS_SECRET_ACCESS_KEY=" + s.alice.SecretKey,
		"RCLONE_CONFIG_GIMBAL_TYPE=s3", "RCLONE_CONFIG_GIMBAL_PROVIDER=Other", "RCLONE_CONFIG_GIMBAL_ENV_AUTH=true",
		"RCLONE_CONFIG_GIMBAL_ENDPOINT=" + s.server.url,
	}
	if output, err := r.newCommand(t.Context(), probe).CombinedOutput(); err != nil {
		t.Skipf("%s failed: %s", probe, output)
	}
	for name, content := range toolFiles {
		path := filepath.Join(r.directory, "input", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, content.getContent(), 0o600))
	}
	return r
}

func (r toolRunner) newCommand(ctx context.Context, script string) *exec.Cmd {
	command := exec.CommandContext(ctx, "bash", "-euc", script)
	command.Dir, command.Env = r.directory, r.environment
	return command
}

func (r toolRunner) runScript(t *testing.T, script string) string {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	output, err := r.newCommand(ctx, script).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestS3ToolsWorkWithTheirDefaults(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	for _, tool := range []struct{ name, probe, script string }{
		{"aws-cli", "aws --version", `s3() { aws --endpoint-url "$ENDPOINT" s3 "$@"; }
			s3 mb s3://aws-cli
			s3 sync input s3://aws-cli/first
			test -z "$(s3 sync input s3://aws-cli/first)"
			s3 mv --recursive s3://aws-cli/first s3://aws-cli/files
			s3 sync s3://aws-cli/files output`},
		{"boto3", "python3 -c 'import boto3'", `python3 - <<'END'
import boto3, botocore.config, os, pathlib, urllib.request
s3 = boto3.client("s3", endpoint_url=os.environ["ENDPOINT"])
signer = boto3.client(
    "s3", endpoint_url=os.environ["ENDPOINT"], config=botocore.config.Config(signature_version="s3v4"))
s3.create_bucket(Bucket="boto3")
for path in filter(pathlib.Path.is_file, pathlib.Path("input").rglob("*")):
    name = path.relative_to("input")
    s3.upload_file(str(path), "boto3", "first")
    s3.copy({"Bucket": "boto3", "Key": "first"}, "boto3", f"files/{name}")
    ("output" / name).parent.mkdir(parents=True, exist_ok=True)
    s3.download_file("boto3", f"files/{name}", f"output/{name}")
    url = signer.generate_presigned_url("get_object", {"Bucket": "boto3", "Key": "first"})
    assert urllib.request.urlopen(url).read() == path.read_bytes()
END`},
		{"rclone", "rclone version", `rclone sync input gimbal:rclone/first
			rclone move gimbal:rclone/first gimbal:rclone/files
			rclone check input gimbal:rclone/files
			rclone sync gimbal:rclone/files output`},
	} {
		t.Run(tool.name, func(t *testing.T) {
			t.Parallel()
			newToolRunner(t, s, tool.probe).runScript(t, tool.script+"\ndiff -r input output")
			for name, content := range toolFiles {
				b := newS3Bucket(t, s.server.url, s.alice, tool.name)
				require.Equal(t, content.getID(), b.getContentID(t, "files/"+name))
			}
		})
	}
}

func TestS3MigrationFromMinIOResumes(t *testing.T) {
	t.Parallel()
	const objectCount, firstRunCount = 30, 10
	minioPath, err := exec.LookPath("minio")
	if err != nil {
		t.Skip("minio is not on PATH")
	}
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	r, address := newToolRunner(t, s, "rclone version"), porttest.ReserveAddress(t, "127.0.0.1")
	startProcess(t, "/usr/bin/env", "HOME="+t.TempDir(), "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off",
		"MINIO_BROWSER=off", "MINIO_ROOT_USER="+s.alice.AccessKey, "MINIO_ROOT_PASSWORD="+s.alice.SecretKey,
		minioPath, "server", "--address", address, t.TempDir())
	r.environment = append(r.environment, "RCLONE_CONFIG_OLD_TYPE=s3", "RCLONE_CONFIG_OLD_PROVIDER=Minio",
		"RCLONE_CONFIG_OLD_ENV_AUTH=true", "RCLONE_CONFIG_OLD_ENDPOINT=http://"+address)
	source := newS3Bucket(t, "http://"+address, s.alice, "assets")
	waitUntil(t, func(c *assert.CollectT) {
		_, err := source.CreateBucket(source.ctx, &s3.CreateBucketInput{Bucket: source.name})
		require.NoError(c, err)
	})
	for i := range objectCount {
		_, err := source.PutObject(source.ctx, &s3.PutObjectInput{
			Bucket: source.name, Key: new(fmt.Sprint(i)), Body: strings.NewReader(fmt.Sprint("content ", i)),
			ContentType: new("model/gltf+json"), Metadata: map[string]string{"index": fmt.Sprint(i)},
		})
		require.NoError(t, err)
	}

	const migration = "exec rclone sync --metadata --checksum old:assets gimbal:assets"
	var putCount atomic.Int32
	interrupted := r.newCommand(t.Context(), migration+" --transfers 1")
	require.NoError(t, interrupted.Start())
	s.proxy.setHandler(func(request *http.Request, forward func() int) {
		if request.Method == http.MethodPut && putCount.Add(1) == firstRunCount+1 {
			assert.NoError(t, interrupted.Process.Signal(syscall.SIGKILL))
		}
		forward()
	})
	require.ErrorContains(t, interrupted.Wait(), "killed")
	r.runScript(t, migration)
	require.LessOrEqual(t, putCount.Load(), int32(objectCount+1), "only the interrupted object is sent again")
	require.Contains(t, r.runScript(t, "rclone check --download old:assets gimbal:assets"), "30 matching files")
	b := newS3Bucket(t, s.server.url, s.alice, "assets")
	head, err := b.HeadObject(b.ctx, &s3.HeadObjectInput{Bucket: b.name, Key: new("7")})
	require.NoError(t, err)
	require.Equal(t, []string{"model/gltf+json", "7"}, []string{*head.ContentType, head.Metadata["index"]})
}
