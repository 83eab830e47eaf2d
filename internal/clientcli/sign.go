package clientcli

import (
	"fmt"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/textfile"
	"github.com/vanterra/gimbal/internal/site"
)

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

func (c *signCommand) Run(g *Globals) error {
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
	token, err := client.SignToken(client.Claims{
		Issuer: c.Issuer, Owner: c.Owner, Scope: client.ScopeRead, BlobID: &c.ID, NotBefore: c.NotBefore, ExpiresAt: startTime.Add(c.Expires),
	}, key)
	if err != nil {
		return err
	}
	urls, _, err := clientFlags{Gateway: c.Gateway}.findGateways(g)
	if err != nil {
		return err
	}
	gateway, err := client.New(client.Config{URL: urls[0]})
	if err != nil {
		return err
	}
	url := gateway.GetSignedURL(c.ID, token)
	if c.Site {
		url = gateway.GetSiteURL(c.ID, token, string(c.SiteDomain))
	}
	_, err = fmt.Println(url)
	return err
}
