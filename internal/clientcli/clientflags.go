package clientcli

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
)

// clientFlags select the gateway of a client command.
type clientFlags struct {
	Gateway []string `aliases:"url" placeholder:"URL" help:"Gateway to use; further ones are fallbacks. Default: those of the cluster running in --dir."`
	Route   bool     `help:"Read each blob from its owner among the gateways, so that their caches add up."`
	TokenFlags
	ClusterKey  string        `placeholder:"FILE" predictor:"file" help:"Public key that certificates must be signed with. Default: that of the cluster in --dir, or else the one that they name."`
	RetryBudget time.Duration `default:"30s" help:"How long to retry after a refusal or an interruption; 0s disables retries."`
}

// referenceFlags select one of the references of the token's owner.
type referenceFlags struct {
	Reference string `placeholder:"NAME" help:"Name of the reference, among those of the token's owner. Default: the empty name."`
}

// termFlags describe the references that a command adds or renews, without their name.
type termFlags struct {
	TTL        ttlFlag `default:"none" placeholder:"D" help:"Time to live, such as 12h or 30d. Default: no expiry."`
	Visibility *string `enum:"public,private" placeholder:"public|private" help:"A private reference lets only its owner read the blob. Default: that of the live reference, or else public; a new site has none."`
}

// newReferenceFlags describe the reference that a command adds or renews.
type newReferenceFlags struct {
	termFlags
	referenceFlags
}

func (f newReferenceFlags) getOptions() []client.Option {
	return append(f.termFlags.getOptions(), client.WithReference(f.Reference))
}

func (f termFlags) getOptions() []client.Option {
	options := []client.Option{client.WithTTL(time.Duration(f.TTL))}
	if f.Visibility != nil {
		options = append(options, client.WithVisibility(client.Visibility(*f.Visibility)))
	}
	return options
}

func (f clientFlags) newClient(g *Globals) (*client.Client, error) {
	config := client.Config{RetryBudget: f.RetryBudget, Route: f.Route}
	if f.RetryBudget == 0 {
		config.RetryBudget = -1
	}
	urls, local, err := f.findGateways(g)
	if err != nil {
		return nil, err
	}
	config.URL, config.FallbackURLs = urls[0], urls[1:]
	if config.Token, err = f.SelectToken(local.Token); err != nil {
		return nil, err
	}
	if local.Token != "" {
		config.HTTPClient = &http.Client{Transport: localTransport{local, client.NewTransport()}}
	}
	if f.ClusterKey != "" || local.Token != "" {
		if config.ClusterKey, err = loadClusterKey(f.ClusterKey, g); err != nil {
			return nil, err
		}
	}
	return client.New(config)
}

// findGateways returns the manifest of the local cluster only if every URL is one of its gateways.
func (f clientFlags) findGateways(g *Globals) (urls []string, local manifest, err error) {
	local, err = readManifest(g.Directory)
	for _, gateway := range local.Gateways {
		urls = append(urls, gateway.URL)
	}
	switch {
	case slices.ContainsFunc(f.Gateway, func(url string) bool { return !slices.Contains(urls, strings.TrimRight(url, "/")) }):
		return f.Gateway, manifest{}, nil
	case len(f.Gateway) > 0:
		return f.Gateway, local, nil
	case err == nil && len(urls) == 0:
		err = errors.New("the local cluster has no gateway")
	}
	if err != nil {
		return nil, manifest{}, fmt.Errorf("%w; pass --gateway, or the --dir of a running \"gimbal up\"", err)
	}
	return urls, local, nil
}

// loadClusterKey reads path, or the key of the cluster in --dir if path is empty.
func loadClusterKey(path string, g *Globals) (ed25519.PublicKey, error) {
	if path == "" {
		path = filepath.Join(g.Directory, "identity", "cluster.pub")
	}
	key, err := client.LoadClusterKey(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster key (see --cluster-key): %w", err)
	}
	return key, nil
}

// parallelismFlag is the value of --parallel.
type parallelismFlag int

func (p parallelismFlag) Validate() error {
	if p < 1 || p > 256 {
		return fmt.Errorf("the value is %d, expected 1 to 256", p)
	}
	return nil
}

// ttlFlag is a duration of at least one second, or "none".
type ttlFlag time.Duration

func (t *ttlFlag) UnmarshalText(text []byte) error {
	ttl, err := blob.ParseTTL(string(text))
	if err != nil {
		return err
	}
	if ttl == blob.NoTTL {
		ttl = client.NoExpiry
	}
	*t = ttlFlag(ttl)
	return nil
}
