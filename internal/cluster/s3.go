package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/vanterra/gimbal/internal/base/port"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	s3Executable = "gimbal-s3"
	// s3PortOffset is the distance from the port of the first gateway to the default port of S3.
	s3PortOffset = 100
)

// S3Info describes the S3 front end of a running local cluster. Its key belongs to the owner of the first token.
type S3Info struct {
	ProcessInfo
	S3Key
}

// S3Key is an S3 credential.
type S3Key struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// FindS3Executable returns the absolute path of gimbal-s3 beside this program or on PATH, or "".
func FindS3Executable() string {
	self, _ := os.Executable()
	for _, name := range []string{filepath.Join(filepath.Dir(self), s3Executable), s3Executable} {
		if path, err := exec.LookPath(name); err == nil && filepath.IsAbs(path) {
			return path
		}
	}
	return ""
}

// StartS3 runs executable in front of the gateways, which must be ready, and returns once it serves. An empty listen
// means the default address. gatewayListen is StartOptions.GatewayListen.
func (c *Cluster) StartS3(ctx context.Context, executable, listen, gatewayListen string) error {
	address, err := c.chooseS3Address(listen, gatewayListen)
	if err != nil {
		return fmt.Errorf("--s3-listen: %w", err)
	}
	metricsAddress, err := c.reserveAddress("127.0.0.1")
	if err != nil {
		return err
	}
	directory := filepath.Join(c.Directory, "s3")
	var gatewayURLs []string
	for _, gateway := range c.GetManifest().Gateways {
		gatewayURLs = append(gatewayURLs, gateway.URL)
	}
	flags := []string{
		"--dir", directory, "--catalog", filepath.Join(directory, "catalog.db"),
		"--gateway", strings.Join(gatewayURLs, ","), "--cluster-key", filepath.Join(c.Directory, "identity", "cluster.pub"),
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := c.loadS3Key(ctx, executable, filepath.Join(directory, "key.json"), flags); err != nil {
		// A revoked first token must not keep the cluster, or the keys of other tokens, from working.
		c.logger.Warn("cluster.json gets no S3 key", "error", err)
	}
	tokenPath := filepath.Join(c.Directory, s3TokenFile)
	if err := c.provideS3Token(ctx, tokenPath, gatewayURLs); err != nil {
		return fmt.Errorf("create the service token of %s: %w", s3Executable, err)
	}
	flags = append(flags, "--token-file", tokenPath)
	c.s3 = &Process{name: s3Executable, LogPath: filepath.Join(directory, "log"), logger: c.logger, info: ProcessInfo{
		ID: "s3", URL: getURL(address), DataDirectory: directory, MetricsURL: getURL(metricsAddress) + "/metrics",
		Command: append([]string{executable, "serve", "--listen", address, "--metrics-listen", metricsAddress}, flags...),
	}}
	if err := c.s3.Start(); err != nil {
		return err
	}
	client := newPollClient()
	defer client.CloseIdleConnections()
	err = c.waitUntil(ctx, func() error {
		if !c.s3.IsRunning() {
			return nil
		}
		return expectStatus(ctx, client, getURL(metricsAddress)+"/readyz", "", http.StatusOK)
	})
	if err == nil && !c.s3.IsRunning() {
		return c.s3.getExitError()
	}
	return err
}

// chooseS3Address takes a free port if the default one is in use, as it may be by another cluster's gateway.
func (c *Cluster) chooseS3Address(listen, gatewayListen string) (string, error) {
	isDefault := listen == ""
	if isDefault {
		listen = gatewayListen
	}
	host, portNumber, err := config.SplitAddress(listen)
	if err != nil {
		return "", err
	}
	if isDefault && portNumber != 0 {
		listen = net.JoinHostPort(host, strconv.Itoa(portNumber+s3PortOffset))
	}
	if portNumber == 0 || isDefault && probeAddress(listen) != nil {
		return c.reserveAddress(host)
	}
	return listen, probeAddress(listen)
}

// reserveAddress returns an address on host whose port stays reserved until Close.
func (c *Cluster) reserveAddress(host string) (string, error) {
	reservation, err := port.Reserve(host)
	if err != nil {
		return "", err
	}
	c.reservations = append(c.reservations, reservation)
	return reservation.Address, nil
}

// loadS3Key reads the key at path, and creates it in the first run.
func (c *Cluster) loadS3Key(ctx context.Context, executable, path string, flags []string) error {
	if err := readJSON(path, &c.s3Key); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	arguments := append([]string{"key", "create", "--token-file", filepath.Join(c.Directory, TokenFile)}, flags...)
	output, err := exec.CommandContext(ctx, executable, arguments...).Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return errors.New(strings.TrimSpace(string(exit.Stderr)))
	} else if err != nil {
		return err
	}
	return errors.Join(json.Unmarshal(output, &c.s3Key), identity.WritePrivateFile(path, output))
}
