package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/filelock"
	"github.com/vanterra/gimbal/internal/clientcli"
	"github.com/vanterra/gimbal/internal/cluster/s3settings"
	"github.com/vanterra/gimbal/internal/s3"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// localCluster is the cluster of gimbal up to which the selected catalog belongs.
type localCluster struct {
	s3settings.Settings
	directory string
	// file holds the settings. An instance has a shared lock on it, and a restore an exclusive one.
	file *os.File
}

// findLocalCluster returns nil for any other catalog than that of gimbal up, so also for a copy of that. The caller must
// close the result.
func (g *globals) findLocalCluster() (*localCluster, error) {
	if catalog.IsURL(g.getLocation()) {
		return nil, nil
	}
	path, err := filepath.Abs(g.getLocation())
	if err != nil {
		return nil, err
	}
	local := &localCluster{directory: filepath.Dir(filepath.Dir(path))}
	if local.file, err = os.Open(filepath.Join(local.directory, s3settings.FileName)); errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	// The settings name a program to run, so those of another user are ignored.
	info, err := local.file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Uid != uint32(os.Geteuid()) ||
		json.NewDecoder(local.file).Decode(&local.Settings) != nil || path != local.getPath(s3settings.CatalogPath) {
		return nil, errors.Join(err, local.file.Close())
	}
	return local, nil
}

func (l *localCluster) getPath(relativePath string) string {
	return filepath.Join(l.directory, relativePath)
}

// close releases the lock. l may be nil.
func (l *localCluster) close() {
	if l != nil {
		_ = l.file.Close()
	}
}

// lockCatalog takes or converts the lock. mode is syscall.LOCK_SH or syscall.LOCK_EX.
func (l *localCluster) lockCatalog(mode int) error {
	err := filelock.Lock(l.file, mode, filelock.ExitTimeout)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("another gimbal-s3 is serving or restoring %s: stop it first", l.getPath(s3settings.CatalogPath))
	}
	return err
}

// isOperatorToken reports whether the token called name is not one that gimbal up or replaceToken has created.
func isOperatorToken(name string) bool { return !strings.HasPrefix(name, s3settings.TokenNamePrefix) }

// replaceToken revokes the tokens called lostNames, and that of gateway unless that has been done. It then puts a new one in
// its file, so a gateway that accepts this one knows of the revocations.
func (l *localCluster) replaceToken(ctx context.Context, gateway client.Config, lostNames []string) error {
	for _, name := range lostNames {
		if _, err := l.runTokenCommand(ctx, "revoke", name); err != nil {
			return err
		}
	}
	current, err := client.New(gateway)
	if err != nil {
		return err
	}
	defer current.Close()
	token, err := current.DescribeToken(ctx)
	if err == nil {
		_, err = l.runTokenCommand(ctx, "revoke", token.ServiceTokenNames[token.Fingerprint])
	}
	if err != nil && !errors.Is(err, client.ErrUnauthorized) {
		return err
	}
	secret, err := l.runTokenCommand(ctx, "create", s3settings.TokenNamePrefix+strings.ToLower(rand.Text()[:8]), "--s3-service")
	if err != nil {
		return err
	}
	return identity.WritePrivateFile(l.getPath(s3settings.TokenPath), secret)
}

func (l *localCluster) runTokenCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, l.ExecutablePath, append([]string{"token", "--dir", l.directory}, arguments...)...)
	command.Env, command.Stderr = []string{}, os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("run gimbal token %s: %w", arguments[0], err)
	}
	return output, nil
}

// serviceFlags select the cluster and the service token. For the catalog of gimbal up, they are optional.
type serviceFlags struct {
	gatewayFlags
	clientcli.TokenFlags
}

// getServiceConfig takes the token of local, unless that is nil: the environment of its operator may hold any other.
func (f serviceFlags) getServiceConfig(local *localCluster) (config client.Config, err error) {
	if local != nil {
		f.TokenFlags, f.ClusterKey = clientcli.TokenFlags{TokenFile: local.getPath(s3settings.TokenPath)}, local.getPath(s3settings.ClusterKeyPath)
		if len(f.Gateway) == 0 {
			f.Gateway = local.GatewayURLs
		}
	}
	if config, err = f.getClientConfig(); err != nil {
		return config, err
	}
	config.Token, err = f.SelectToken("")
	return config, err
}

// newServiceClient returns once a gateway has accepted the service token.
func (f serviceFlags) newServiceClient(ctx context.Context, local *localCluster) (*client.Client, error) {
	config, err := f.getServiceConfig(local)
	if err == nil {
		err = s3.CheckServiceToken(ctx, config)
	}
	if err != nil {
		return nil, err
	}
	return client.New(config)
}
