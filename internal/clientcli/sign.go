package clientcli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/textfile"
	"github.com/vanterra/gimbal/internal/site"
)

const (
	signCheckTimeout = 3 * time.Second
	// checkTokenLifetime allows for a local clock that lags.
	checkTokenLifetime = 5 * time.Minute
)

var errSiteAsBlob = errors.New("the ID is a site's, so the URL reads only its manifest: pass --site")

type signCommand struct {
	ID         client.ID     `arg:"" name:"id" help:"Blob ID, or with --site a site's ID."`
	Site       bool          `env:"-" help:"Print the URL of a site's root. Its relative links inherit the token."`
	SiteDomain site.Domain   `placeholder:"DOMAIN" help:"With --site: the server's --site-domain, which gives the site an origin and storage of its own."`
	Issuer     string        `required:"" placeholder:"NAME" help:"Name of the issuer, as in gimbal issuer add."`
	KeyFile    string        `required:"" placeholder:"FILE" predictor:"file" help:"The issuer's private key, as PEM."`
	Owner      string        `required:"" env:"-" placeholder:"OWNER" help:"Owner of the reference through which the URL reads."`
	Expires    time.Duration `default:"1h" placeholder:"D" help:"How long the URL works, from --not-before if that is later than now (default: ${default})."`
	NotBefore  time.Time     `env:"-" placeholder:"TIME" help:"When the URL starts to work, such as 2027-03-01T18:00:00Z."`
	Gateway    []string      `aliases:"url" placeholder:"URL" help:"Gateway or edge that the URL names; only the first counts. Default: a gateway of the cluster running in --dir."`
}

func (c *signCommand) Help() string {
	return "After it has printed the URL, it fails if the gateway refuses that issuer or owner. It only warns if the owner has not stored the blob, or the gateway does not answer."
}

func (c *signCommand) Run(ctx context.Context, g *Globals) error {
	if c.Expires < time.Second {
		return fmt.Errorf("--expires is %s, expected at least 1s", c.Expires)
	}
	encodedKey, err := textfile.ReadFile(c.KeyFile)
	if err != nil {
		return err
	}
	key, err := client.ParsePrivateKey(encodedKey)
	if err != nil {
		return fmt.Errorf("--key-file %s: %w", c.KeyFile, err)
	}
	startTime := time.Now()
	if c.NotBefore.After(startTime) {
		startTime = c.NotBefore
	}
	claims := client.Claims{
		Issuer: c.Issuer, Owner: c.Owner, Scope: client.ScopeRead, BlobID: &c.ID, NotBefore: c.NotBefore, ExpiresAt: startTime.Add(c.Expires),
	}
	token, err := client.SignToken(claims, key)
	if err != nil {
		return err
	}
	claims.NotBefore, claims.ExpiresAt = time.Time{}, time.Now().Add(checkTokenLifetime)
	checkToken, err := client.SignToken(claims, key)
	if err != nil {
		return err
	}
	urls, _, err := clientFlags{Gateway: c.Gateway}.findGateways(g)
	if err != nil {
		return err
	}
	gateway, err := client.New(client.Config{URL: urls[0], Token: checkToken, RetryBudget: -1})
	if err != nil {
		return err
	}
	url := gateway.GetSignedURL(c.ID, token)
	if c.Site {
		url = gateway.GetSiteURL(c.ID, token, string(c.SiteDomain))
	}
	if _, err = fmt.Println(url); err != nil {
		return err
	}
	checkCtx, cancel := context.WithTimeout(ctx, signCheckTimeout)
	defer cancel()
	switch err := c.checkAccess(checkCtx, gateway, urls[0]); {
	case errors.Is(err, client.ErrUnauthorized), errors.Is(err, client.ErrBlocked), errors.Is(err, client.ErrInvalidManifest):
		return fmt.Errorf("the URL does not work: %w", err)
	case errors.Is(err, client.ErrNotFound):
		// The upload may follow.
		fmt.Fprintf(os.Stderr, "gimbal: warning: the URL gets 404 until the --owner %q has a live reference to %s\n", c.Owner, c.ID)
	case errors.Is(err, errSiteAsBlob):
		return err
	case err != nil:
		fmt.Fprintln(os.Stderr, "gimbal: warning: the URL was not checked:", err)
	}
	return ctx.Err()
}

// checkAccess reads as the URL will, with a gateway that has a current token of the same claims.
func (c *signCommand) checkAccess(ctx context.Context, gateway *client.Client, baseURL string) error {
	// An invalid token would still read a public blob, which it does not in a path.
	if _, err := gateway.DescribeToken(ctx); errors.Is(err, client.ErrNotFound) {
		return errors.New("the server does not serve /v1/token") // A CDN may pass on only the reads.
	} else if errors.Is(err, client.ErrUnauthorized) {
		return confirmTokenRefusal(ctx, baseURL, err)
	} else if err != nil {
		return err
	}
	info, err := gateway.Stat(ctx, c.ID)
	if err != nil {
		return err
	}
	if !c.Site && (!strings.HasPrefix(info.ContentType, "application/json") || info.Size > site.MaxManifestSize) {
		return nil
	}
	switch _, err := gateway.GetManifest(ctx, c.ID); {
	case c.Site:
		return err
	case err == nil:
		return errSiteAsBlob
	}
	return nil
}

// confirmTokenRefusal returns refusal if it concerns the signed token. A gateway then states a reason that an unsigned token does not get.
// A CDN may drop the Authorization header, which a signed URL does not need, or demand credentials of its own.
func confirmTokenRefusal(ctx context.Context, baseURL string, refusal error) error {
	gateway, err := client.New(client.Config{URL: baseURL, Token: "unsigned", RetryBudget: -1})
	if err != nil {
		return err
	}
	switch _, err := gateway.DescribeToken(ctx); {
	case !errors.Is(err, client.ErrUnauthorized):
		return err
	case err.Error() == refusal.Error():
		return errors.New("the server does not pass on the Authorization header")
	}
	return refusal
}
