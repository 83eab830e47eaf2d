package clientcli

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vanterra/gimbal/client"
)

// clientFlags select the gateway of a client command.
type clientFlags struct {
	Gateway     []string      `aliases:"url" placeholder:"URL" help:"Gateway to use; further ones are fallbacks. Default: those of the cluster running in --dir."`
	Token       string        `placeholder:"TOKEN" help:"Bearer token. Other users can see arguments: prefer the variable or --token-file."`
	TokenFile   string        `placeholder:"FILE" predictor:"file" help:"File that holds the bearer token."`
	ClusterKey  string        `placeholder:"FILE" predictor:"file" help:"Public key that certificates must be signed with. Default: that of the cluster in --dir, or else the one that they name."`
	RetryBudget time.Duration `default:"30s" help:"How long to retry after a refusal or an interruption; 0s disables retries."`
}

// outputFlags select the format of a client command's results.
type outputFlags struct {
	JSON bool `help:"Print one JSON object per line."`
}

func (f clientFlags) newClient(g *Globals) (*client.Client, error) {
	config := client.Config{Token: f.Token, RetryBudget: f.RetryBudget}
	if f.RetryBudget == 0 {
		config.RetryBudget = -1
	}
	if f.TokenFile != "" {
		token, err := os.ReadFile(f.TokenFile)
		if err != nil {
			return nil, err
		}
		config.Token = strings.TrimSpace(string(token))
	}
	urls, localToken, err := f.findGateways(g)
	if err != nil {
		return nil, err
	}
	config.URL, config.FallbackURLs = urls[0], urls[1:]
	if config.Token == "" {
		config.Token = localToken
	}
	if f.ClusterKey != "" || localToken != "" {
		if config.ClusterKey, err = loadClusterKey(f.ClusterKey, g); err != nil {
			return nil, err
		}
	}
	return client.New(config)
}

// manifest is the part of cluster.json that clients use.
type manifest struct {
	Token    string
	Gateways []struct{ URL string }
}

func readManifest(directory string) (result manifest, err error) {
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err != nil {
		err = fmt.Errorf("no local cluster is running in %s: %w", directory, err)
	}
	return result, err
}

// findGateways returns the token of the local cluster only if every URL is one of its gateways.
func (f clientFlags) findGateways(g *Globals) (urls []string, localToken string, err error) {
	manifest, err := readManifest(g.Directory)
	for _, gateway := range manifest.Gateways {
		urls = append(urls, gateway.URL)
	}
	switch {
	case slices.ContainsFunc(f.Gateway, func(url string) bool { return !slices.Contains(urls, strings.TrimRight(url, "/")) }):
		return f.Gateway, "", nil
	case len(f.Gateway) > 0:
		return f.Gateway, manifest.Token, nil
	case err == nil && len(urls) == 0:
		err = errors.New("the local cluster has no gateway")
	}
	if err != nil {
		return nil, "", fmt.Errorf("%w; start one with \"gimbal up\", or pass --dir or --gateway", err)
	}
	return urls, manifest.Token, nil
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

// formatResult returns one line: value as JSON, or else text.
func (f outputFlags) formatResult(value any, text string) string {
	if !f.JSON {
		return text + "\n"
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // Results hold only strings, integers and times.
	}
	return string(encoded) + "\n"
}

func (f outputFlags) printResult(value any, text string) error {
	_, err := os.Stdout.WriteString(f.formatResult(value, text))
	return err
}

// ttlFlag is a duration of at least one second, or "none".
type ttlFlag time.Duration

func (t *ttlFlag) UnmarshalText(text []byte) error {
	ttl, err := time.ParseDuration(string(text))
	if string(text) == "none" {
		ttl, err = client.NoExpiry, nil
	}
	if err != nil || ttl < time.Second {
		return fmt.Errorf("got %q, expected \"none\" or a duration of at least 1s, such as 90m or 720h", text)
	}
	*t = ttlFlag(ttl)
	return nil
}

func formatExpiry(expiresAt *time.Time) string {
	if expiresAt == nil {
		return "never expires"
	}
	return "expires " + expiresAt.Format(time.RFC3339)
}

// formatPath quotes a path that could otherwise break a line or control the terminal.
func formatPath(path string) string {
	if quoted := strconv.Quote(path); quoted[1:len(quoted)-1] != path {
		return quoted
	}
	return path
}
