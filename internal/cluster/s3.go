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
	"github.com/vanterra/gimbal/internal/cluster/s3settings"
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

// StartS3 runs executable in front of the gateways, which must be ready, and returns once it listens. An empty listen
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
	directory := filepath.Dir(c.getPath(s3settings.CatalogPath))
	flags, err := c.prepareS3Files(ctx, directory)
	if err != nil {
		return fmt.Errorf("prepare %s: %w", s3Executable, err)
	}
	if err := c.fetchLostS3Catalog(ctx, executable, flags); err != nil {
		// The operator needs the cluster to fetch a backup.
		c.logger.Warn("S3 is not started, because its catalog is missing and no backup could be fetched", "error", err)
		return nil
	}
	if err := c.loadS3Key(ctx, executable, filepath.Join(directory, "key.json"), flags); err != nil {
		// A revoked first token must not keep the cluster, or the keys of other tokens, from working.
		c.logger.Warn("cluster.json gets no S3 key", "error", err)
	}
	if c.isMissing(s3settings.CatalogPath) {
		c.logger.Warn("S3 is not started, because its catalog is missing: restore a copy, or remove s3/key.json to start with an empty one")
		return nil
	}
	if c.isMissing(s3settings.BackupKeyPath) {
		if _, err := runS3Command(ctx, executable, "create-backup-key", c.getPath(s3settings.BackupKeyPath)); err != nil {
			return err
		}
	}
	flags = append(flags, "--token-file", c.getPath(s3settings.TokenPath), "--backup-key", c.getPath(s3settings.BackupKeyPath))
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
		return expectStatus(ctx, client, getURL(address)+"/_healthz", "", http.StatusOK)
	})
	if err == nil && !c.s3.IsRunning() {
		// The remedy, such as the revocation of a token, may need the cluster.
		c.logger.Warn("S3 is not started, because gimbal-s3 has exited", "error", c.s3.getExitError())
		c.s3 = nil
	}
	return err
}

func (c *Cluster) getPath(relativePath string) string {
	return filepath.Join(c.Directory, relativePath)
}

// prepareS3Files provides the files of s3settings, and returns the flags that select the catalog and the cluster.
func (c *Cluster) prepareS3Files(ctx context.Context, directory string) (flags []string, err error) {
	var settings s3settings.Settings
	for _, gateway := range c.GetManifest().Gateways {
		settings.GatewayURLs = append(settings.GatewayURLs, gateway.URL)
	}
	if settings.ExecutablePath, err = os.Executable(); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(directory, 0o700), writeJSON(c.getPath(s3settings.FileName), settings),
		c.provideS3Token(ctx, c.getPath(s3settings.TokenPath), settings.GatewayURLs)); err != nil {
		return nil, err
	}
	flags = []string{
		"--dir", directory, "--catalog", c.getPath(s3settings.CatalogPath),
		"--gateway", strings.Join(settings.GatewayURLs, ","), "--cluster-key", c.getPath(s3settings.ClusterKeyPath),
	}
	return flags, nil
}

func (c *Cluster) isMissing(relativePath string) bool {
	_, err := os.Stat(c.getPath(relativePath))
	return errors.Is(err, fs.ErrNotExist)
}

// fetchLostS3Catalog replaces a missing catalog with its newest backup, if there is one. serve finishes that restore.
func (c *Cluster) fetchLostS3Catalog(ctx context.Context, executable string, flags []string) error {
	if !c.isMissing(s3settings.CatalogPath) || c.isMissing(s3settings.BackupKeyPath) {
		return nil
	}
	_, err := runS3Command(ctx, executable, append([]string{"fetch-backup"}, flags...)...)
	if exit, _ := errors.AsType[*exec.ExitError](err); exit != nil && exit.ExitCode() == s3settings.NoBackupExitCode {
		return nil
	} else if err == nil {
		c.logger.Warn("the S3 catalog was missing, so its newest backup is restored; the log of gimbal-s3 lists what has changed since")
	}
	return err
}

// runS3Command returns the standard output of a command of gimbal-s3, or an error with its standard error.
func runS3Command(ctx context.Context, executable string, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, executable, arguments...).Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("%s (%w)", strings.TrimSpace(string(exit.Stderr)), err)
	}
	return output, err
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
	output, err := runS3Command(ctx, executable, arguments...)
	if err != nil {
		return err
	}
	return errors.Join(json.Unmarshal(output, &c.s3Key), identity.WritePrivateFile(path, output))
}
