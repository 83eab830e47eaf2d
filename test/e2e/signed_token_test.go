package e2e_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// systemPython sees the packages of the distribution.
	systemPython = "/usr/bin/python3"
	keyScript    = `
import sys
from cryptography.hazmat.primitives import serialization as s
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
algorithm, path = sys.argv[1:]
key = {"EdDSA": ed25519.Ed25519PrivateKey.generate, "ES256": lambda: ec.generate_private_key(ec.SECP256R1()),
       "RS256": lambda: rsa.generate_private_key(65537, 2048)}[algorithm]()
key_format = s.PrivateFormat.PKCS8 if algorithm == "EdDSA" else s.PrivateFormat.TraditionalOpenSSL
open(path, "wb").write(key.private_bytes(s.Encoding.PEM, key_format, s.NoEncryption()))
open(path + ".pub", "wb").write(key.public_key().public_bytes(s.Encoding.PEM, s.PublicFormat.SubjectPublicKeyInfo))`
	signScript = `
import json, jwt, sys
algorithm, path, claims = sys.argv[1:]
print(jwt.encode(json.loads(claims), open(path).read(), algorithm=algorithm))`
)

// pythonIssuer signs with PyJWT. Its name is its algorithm.
type pythonIssuer struct{ algorithm, keyPath string }

func runPython(t *testing.T, script string, arguments ...string) string {
	output, err := exec.Command(systemPython, append([]string{"-c", script}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func skipWithoutPyJWT(t *testing.T) {
	if exec.Command(systemPython, "-c", "import jwt, cryptography").Run() != nil {
		t.Skip("python3-jwt or python3-cryptography is not installed")
	}
}

// addIssuer returns once the edge accepts the issuer.
func (c *localCluster) addIssuer(t *testing.T, algorithm string, flags ...string) pythonIssuer {
	issuer := pythonIssuer{algorithm, filepath.Join(t.TempDir(), "key.pem")}
	runPython(t, keyScript, algorithm, issuer.keyPath)
	c.runOperatorCommand(t, append([]string{"issuer", "add", algorithm, "--public-key", issuer.keyPath + ".pub"}, flags...)...)
	waitForStatusCode(t, newGatewayClient(c.Edges[0].URL, issuer.signToken(t, "alice", "read", nil)), http.MethodGet, "/v1/token", http.StatusOK)
	return issuer
}

func (i pythonIssuer) signToken(t *testing.T, owner, scope string, claims map[string]any) string {
	if claims == nil {
		claims = map[string]any{}
	}
	claims["iss"], claims["sub"], claims["scope"], claims["exp"] = i.algorithm, owner, scope, float64(time.Now().UnixMilli())/1000+3600
	encoded, err := json.Marshal(claims)
	require.NoError(t, err)
	return runPython(t, signScript, i.algorithm, i.keyPath, string(encoded))
}

func TestTokensOfPyJWTAndOfTheSignCommandServePrivateContent(t *testing.T) {
	t.Parallel()
	skipWithoutPyJWT(t)
	c := startEdgeCluster(t)
	edgeURL := c.Edges[0].URL
	anonymous := newGatewayClient(edgeURL, "")
	var cluster struct {
		ID string `json:"cluster_id"`
	}
	require.NoError(t, json.Unmarshal(anonymous.sendRequest(t, http.MethodGet, "/v1/committee", nil).body, &cluster))
	for _, algorithm := range []string{"EdDSA", "ES256", "RS256"} {
		issuer, content := c.addIssuer(t, algorithm, "--owner", "alice"), "content of "+algorithm
		id := computeID([]byte(content))
		require.Regexp(t, algorithm+` +`+algorithm+` +"alice"`, c.runOperatorCommand(t, "issuer", "list"))
		requireFailure(t, "-pubout", "issuer", "add", "other", "--public-key", issuer.keyPath, "--dir", c.directory)

		uploader := issuer.signToken(t, "alice", "write", map[string]any{"max_size": len(content), "aud": cluster.ID})
		requireSuccess(t, content, "put", "-", "--visibility", "private", "--gateway", edgeURL, "--token", uploader)
		require.Contains(t, runCommand(t, content+"!", "put", "-", "--gateway", edgeURL, "--token", uploader).stderr, "413")
		reader := issuer.signToken(t, "alice", "read", map[string]any{"blob": id})
		require.Equal(t, content, requireSuccess(t, "", "get", id, "-o", "-", "--gateway", edgeURL, "--token", reader))

		signURL := func(flags ...string) string {
			flags = append([]string{"sign", id, "--issuer", algorithm, "--key-file", issuer.keyPath, "--gateway", edgeURL}, flags...)
			return strings.TrimPrefix(strings.TrimSpace(requireSuccess(t, "", flags...)), edgeURL)
		}
		path := signURL("--owner", "alice")
		require.Equal(t, content, string(anonymous.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusOK).body))
		for refusedPath, status := range map[string]int{
			"/v1/signed/" + issuer.signToken(t, "bob", "read", map[string]any{"blob": id}) + "/blobs/" + id: 401,
			"/v1/blobs/" + id: 404, strings.Replace(path, "blobs/"+id, "blobs/"+computeID(nil), 1): 403,
			signURL("--owner", "alice", "--not-before", time.Now().Add(24*time.Hour).Format(time.RFC3339)):        401,
			"/v1/signed/" + issuer.signToken(t, "alice", "read", map[string]any{"aud": "other"}) + "/blobs/" + id: 401,
		} {
			anonymous.sendRequest(t, http.MethodGet, refusedPath, nil).requireError(t, status)
		}
		c.runOperatorCommand(t, "issuer", "revoke", algorithm)
		waitForStatusCode(t, anonymous, http.MethodGet, path, http.StatusUnauthorized)
		requireFailure(t, "no issuer is named", "issuer", "revoke", algorithm, "--dir", c.directory)
	}
}

func TestTakedownOfOneOwnerKeepsTheOthers(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	creator, pirate, saved := c.createOwner(t, "creator"), c.createOwner(t, "pirate"), testBlob{seed: 1, size: 1000}
	id, path := saved.getID(), "/v1/blobs/"+saved.getID()
	require.Empty(t, c.runOperatorCommand(t, "references", id))
	creator.sendRequest(t, http.MethodPut, path+"?visibility=private", saved.newReader()).requireStatus(t, http.StatusCreated)
	for index := range 20 {
		pirate.sendRequest(t, http.MethodPut, fmt.Sprint(path, "?reference=", strings.Repeat("x", index)), saved.newReader()).requireStatus(t, http.StatusCreated)
	}
	c.getGateway(0).putBlobs(t, 1)
	killProcess(t, c.Nodes[0])
	listing := requireSuccess(t, "", "references", id, "--gateway", c.Edges[0].URL, "--token", c.Token)
	require.Regexp(t, `^"creator"  ""  private .*\n("pirate"  "x*"  public .*\n){20}$`, listing)

	requireFailure(t, `references of "creator", "pirate"`, "delete", id, "--all", "--dir", c.directory)
	requireFailure(t, `"Pirate" has no live reference`, "delete", id, "--owner", "Pirate", "--dir", c.directory)
	pirate.sendRequest(t, http.MethodDelete, path+"?owner=creator", nil).requireError(t, http.StatusForbidden)
	pirate.sendRequest(t, http.MethodGet, "/v1/references/"+id, nil).requireError(t, http.StatusForbidden)
	for _, query := range []string{"?owner=&reference=*", "?owner=pirate&all=true"} {
		c.getGateway(0).sendRequest(t, http.MethodDelete, path+query, nil).requireError(t, http.StatusBadRequest)
	}
	require.Contains(t, c.runOperatorCommand(t, "delete", id, "--owner", "pirate"), "deleted 20 references")
	require.Regexp(t, `^"creator" .*\n$`, c.runOperatorCommand(t, "references", id))
	pirate.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusNotFound)
	creator.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusOK)

	c.runOperatorCommand(t, "delete", id, "--all", "--force")
	require.Empty(t, c.runOperatorCommand(t, "references", id))
	c.getGateway(0).putBlob(t, saved)
	c.runOperatorCommand(t, "delete", id, "--all")
}

// findLogLine waits for the access log's line of requestID.
func findLogLine(t *testing.T, process *backgroundProcess, requestID string) (fields map[string]any) {
	waitUntil(t, func(c *assert.CollectT) {
		for line := range strings.Lines(process.getOutput()) {
			if strings.Contains(line, `"msg":"request","request_id":"`+requestID) {
				require.NoError(c, json.Unmarshal([]byte(line), &fields))
				return
			}
		}
		c.Errorf("no line has the request ID %s", requestID)
	})
	return fields
}

func restartWithAccessLog(t *testing.T, info processInfo) *backgroundProcess {
	killProcess(t, info)
	process := startProcess(t, append(info.Command, "--access-log")...)
	waitForStatusCode(t, newGatewayClient(info.URL, ""), http.MethodGet, "/readyz", http.StatusOK)
	return process
}

func TestAccessLogsShareTheRequestIDAndHaveNoToken(t *testing.T) {
	t.Parallel()
	skipWithoutPyJWT(t)
	c := startEdgeCluster(t)
	gateway, edge := restartWithAccessLog(t, c.Gateways[0]), restartWithAccessLog(t, c.Edges[0])
	saved := testBlob{seed: 1, size: 1000}
	token := c.addIssuer(t, "EdDSA").signToken(t, "Zoë", "read write", map[string]any{"blob": saved.getID()})
	anonymous, path := newGatewayClient(c.Edges[0].URL, ""), "/v1/signed/"+token+"/blobs/"+saved.getID()
	for _, response := range []httpResponse{
		anonymous.sendRequest(t, http.MethodPut, path+"?visibility=private", saved.newReader()).requireStatus(t, http.StatusCreated),
		anonymous.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusOK),
	} {
		for process, expectedEdge := range map[*backgroundProcess]any{edge: nil, gateway: c.Edges[0].ID} {
			line := findLogLine(t, process, response.header.Get("X-Request-Id"))
			require.Equal(t, []any{"Zoë", "EdDSA", float64(len(response.body)), expectedEdge}, []any{line["owner"], line["issuer"], line["bytes"], line["edge"]})
		}
	}
	outputs := gateway.getOutput() + edge.getOutput()
	for _, info := range []processInfo{c.Gateways[0], c.Edges[0]} {
		outputs += string(newGatewayClient(info.MetricsURL, "").sendRequest(t, http.MethodGet, "", nil).requireStatus(t, http.StatusOK).body)
	}
	require.NoError(t, filepath.WalkDir(c.directory, func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, "log") {
			content, _ := os.ReadFile(path)
			outputs += string(content)
		}
		return nil
	}))
	require.NotContains(t, outputs, token[strings.LastIndexByte(token, '.'):])
}

func TestS3LogsTheSentBytesUnderTheRequestIDOfTheGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	gateway := restartWithAccessLog(t, c.Gateways[0])
	server := startS3Server(t, c, c.Gateways[0].URL, filepath.Join(t.TempDir(), "catalog.db"), "--access-log")
	key := server.createKey(t, c.Token)
	private, public := createS3Bucket(t, server.url, key, "private", ""), createS3Bucket(t, server.url, key, "public", "public-read")
	for size, bucket := range map[int]s3Bucket{10: private, 3 << 20: private, 1000: public} {
		require.NoError(t, bucket.putObject("key", testBlob{seed: 1, size: size}.getContent()))
		output, err := bucket.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket.name, Key: new("key"), Range: new("bytes=1-")})
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, output.Body)
		require.NoError(t, errors.Join(err, output.Body.Close()))
		requestID, _ := awsmiddleware.GetRequestIDMetadata(output.ResultMetadata)
		require.Equal(t, map[string]any{"private": "initial"}[*bucket.name], findLogLine(t, gateway, requestID)["owner"])
		waitUntil(t, func(c *assert.CollectT) {
			assert.Regexp(c, fmt.Sprintf(`path\W+/\w+/key.*owner\W+initial.*request_id\W+%s\W+bytes\W+%d\W`, requestID, size-1), server.process.getOutput())
		})
	}
}
