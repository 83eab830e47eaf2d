package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"github.com/vanterra/gimbal/internal/cluster/s3settings"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// provideS3Token creates a service token unless the file at path has one that the cluster accepts. It returns once every
// gateway does.
func (c *Cluster) provideS3Token(ctx context.Context, path string, gatewayURLs []string) error {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	client := newPollClient()
	defer client.CloseIdleConnections()
	secret := strings.TrimSpace(string(content))
	checkToken := func(expectedStatus int) (err error) {
		for _, gatewayURL := range gatewayURLs {
			err = errors.Join(err, expectStatus(ctx, client, gatewayURL+"/v1/token", secret, expectedStatus))
		}
		return err
	}
	var isRefused bool
	err = c.waitUntil(ctx, func() error {
		if isRefused = checkToken(http.StatusUnauthorized) == nil; isRefused {
			return nil
		}
		return checkToken(http.StatusOK)
	})
	if err != nil || !isRefused {
		return err
	}
	secret = rand.Text()
	if err := c.addS3Token(ctx, secret); err != nil {
		return err
	}
	if err := identity.WritePrivateFile(path, []byte(secret+"\n")); err != nil {
		return err
	}
	return c.waitUntil(ctx, func() error { return checkToken(http.StatusOK) })
}

// addS3Token waits for format 3, which the cluster of an earlier release activates after its start.
func (c *Cluster) addS3Token(ctx context.Context, secret string) error {
	token := &control.NewToken{Name: s3settings.TokenNamePrefix + strings.ToLower(rand.Text()[:8]), Hash: membership.HashToken(secret), IsS3Service: true}
	return c.waitUntil(ctx, func() error {
		_, err := c.Admin.ChangePolicy(ctx, control.PolicyChange{AddToken: token})
		return err
	})
}
