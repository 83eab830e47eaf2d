// Package client stores and reads blobs through the HTTP API of a Gimbal gateway.
//
// An upload adds a reference to its blob, which belongs to the token's owner and has its own expiry and
// visibility. A blob is readable while any reference to it is live.
//
// Every whole download is verified against its blob ID, and every upload against its certificate.
// Refused and interrupted requests are retried within a budget, and downloads resume where they stopped.
package client

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// Defaults of Config.
const (
	DefaultRetryBudget  = 30 * time.Second
	DefaultStallTimeout = 20 * time.Second
)

// ID is the BLAKE3 hash of the content of a blob. Its String method gives 64 hexadecimal digits.
type ID = blob.ID

// ParseID parses 64 hexadecimal digits in either case.
func ParseID(text string) (ID, error) { return blob.ParseID(text) }

// Config configures a Client. Only URL is required.
type Config struct {
	// URL is the base URL of a gateway, such as "http://127.0.0.1:8080".
	URL string
	// FallbackURLs are other gateways of the same cluster, tried in turn when one does not answer or
	// reports that it is unavailable.
	FallbackURLs []string
	// Route sends the reads of each blob, or of each 16 MiB of it, to its owner among URL and FallbackURLs, so that the
	// gateways' caches add up. A substitute takes them while the owner is unreachable, slow or overloaded.
	Route bool
	// Token, stored or signed, authorises writes, deletions and certificates. A read sends it only if the blob may be private.
	Token string
	// ClusterKey is the key that certificates must be signed with. If it is nil, a certificate is
	// checked against the key that it names, which trusts the gateway to name the right cluster.
	ClusterKey ed25519.PublicKey
	// RetryBudget is how long after a failure an operation keeps retrying. A download that receives
	// new bytes gets a new budget, and the time in which an upload sends bytes does not count.
	// Zero means DefaultRetryBudget; a negative value disables retries.
	RetryBudget time.Duration
	// RetriesInitialDial applies RetryBudget to failed connections before the first response too. Otherwise they suggest
	// a wrong URL, and end an operation after about 1 s.
	RetriesInitialDial bool
	// RetriesWritesImmediately retries a failed write or certificate request once, and up to three times if it holds a reservation,
	// regardless of RetryBudget and Retry-After, unless the gateway is overloaded. A load balancer can then select another gateway.
	RetriesWritesImmediately bool
	// StallTimeout ends an attempt that transfers nothing for this long. Zero means DefaultStallTimeout.
	// After its last byte, an upload waits up to 8 s per MiB longer while the gateway answers GET /healthz,
	// for which HTTPClient must allow a second connection.
	StallTimeout time.Duration
	// HTTPClient sends the requests. Nil means a client tuned for parallel transfers.
	HTTPClient *http.Client
}

// Client is safe for concurrent use.
type Client struct {
	config   Config
	baseURLs []string
	// owner is set by ForOwner, and requestID by WithRequestID.
	owner, requestID string
	*connectionState
}

// connectionState is shared by the clients that ForOwner returns.
type connectionState struct {
	// urlIndex selects the gateway in use, modulo len(baseURLs).
	urlIndex atomic.Uint32
	// hasConnected is set by the first response. Until then a refused connection suggests a wrong URL.
	hasConnected atomic.Bool
	// era is the result of GetEra.
	era atomic.Uint32
	// router is nil with a single URL.
	router      *router
	readLimiter readLimiter
}

// New validates config and returns a client. It sends no request.
func New(config Config) (*Client, error) {
	c := &Client{config: config, connectionState: new(connectionState)}
	for _, text := range append([]string{config.URL}, config.FallbackURLs...) {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || strings.ContainsAny(text, "?#") {
			return nil, fmt.Errorf("gateway URL is %q, expected http://HOST[:PORT] or https://HOST[:PORT]", text)
		}
		c.baseURLs = append(c.baseURLs, strings.TrimRight(text, "/"))
	}
	if strings.ContainsFunc(config.Token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return nil, fmt.Errorf("token of %d bytes contains a space or a character outside printable ASCII", len(config.Token))
	}
	c.config.RetryBudget = cmp.Or(config.RetryBudget, DefaultRetryBudget)
	c.config.StallTimeout = cmp.Or(max(config.StallTimeout, 0), DefaultStallTimeout)
	if config.HTTPClient == nil {
		c.config.HTTPClient = &http.Client{Transport: NewTransport()}
	}
	c.config.HTTPClient = restrictRedirects(c.config.HTTPClient)
	if len(c.baseURLs) > 1 {
		c.router = newRouter(c.baseURLs, c.config)
	}
	return c, nil
}

// NewTransport returns the transport of the default HTTP client, for callers that adjust it. It uses
// HTTP/1.1, so parallel transfers have a connection each and share no flow-control window.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		// net/http continues a dial after its request is cancelled.
		DialContext:           (&net.Dialer{Timeout: DefaultStallTimeout}).DialContext,
		TLSHandshakeTimeout:   DefaultStallTimeout,
		MaxIdleConnsPerHost:   256,
		IdleConnTimeout:       30 * time.Second,
		ExpectContinueTimeout: time.Second,
		DisableCompression:    true,
		WriteBufferSize:       64 << 10,
	}
}

// Close closes idle connections. The client stays usable.
func (c *Client) Close() { c.config.HTTPClient.CloseIdleConnections() }

func getBlobPath(id ID) string { return "/v1/blobs/" + id.String() }
