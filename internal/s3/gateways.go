package s3

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	// readRetryBudget is below every Retry-After, so a read passes a gateway's refusal on, but replaces a failed connection.
	readRetryBudget = 900 * time.Millisecond
	// readStallTimeout is how long a read waits for a silent gateway before it tries the next.
	readStallTimeout = 5 * time.Second
	// tokenPropagationTimeout is how long a gateway may take to learn of a new token.
	tokenPropagationTimeout = 5 * time.Second
	// clockUpdateInterval is how often an idle instance reads a gateway's clock.
	clockUpdateInterval = time.Minute
)

// ErrNoServiceToken means that the token of serve is missing, unknown, revoked or of another kind.
var ErrNoServiceToken = errors.New(`--token-file must hold a token from "gimbal token create NAME --s3-service"`)

// CheckServiceToken returns ErrNoServiceToken if a gateway refuses gateway.Token, and another error if none answers.
func CheckServiceToken(ctx context.Context, gateway client.Config) error {
	if gateway.Token == "" {
		return ErrNoServiceToken
	}
	gateway.RetryBudget, gateway.StallTimeout = readRetryBudget, readStallTimeout
	service, err := client.New(gateway)
	if err != nil {
		return err
	}
	defer service.Close()
	for deadline := time.Now().Add(tokenPropagationTimeout); ; {
		switch token, err := service.DescribeToken(ctx); {
		case err == nil && !token.IsS3Service:
			return fmt.Errorf("%w, but has one of the owner %q", ErrNoServiceToken, token.Owner)
		case !errors.Is(err, client.ErrUnauthorized):
			return err
		case time.Now().After(deadline) || !wait.Sleep(ctx, keyCheckRetryDelay):
			return fmt.Errorf("%w: %w", ErrNoServiceToken, err)
		}
	}
}

// gateways holds the clients of the cluster. The service token acts for every owner.
type gateways struct {
	// config has the service token.
	config client.Config
	// readHTTPClient has connections of its own, since a gateway serves one more cheaply until its first write.
	readHTTPClient *http.Client
	logger         *slog.Logger
	// readSilence ends a read while no gateway answers.
	readSilence *silenceDetector
	// clients maps a clientKey to a *client.Client.
	clients sync.Map
}

type clientKey struct {
	token     string
	failsFast bool
}

// gatewayTransport closes its idle connections when a request fails on a reused one, since a firewall may have dropped all of them.
type gatewayTransport struct {
	*http.Transport
	// recordDate, unless nil, receives the Date of each successful response. An error may come from a proxy that has the instance's clock.
	recordDate func(time.Time)
}

func (t gatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var isReused atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(connection httptrace.GotConnInfo) { isReused.Store(connection.Reused) }}
	response, err := t.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil && isReused.Load() && !errors.Is(context.Cause(request.Context()), errClientGone) {
		t.CloseIdleConnections()
	} else if err == nil && t.recordDate != nil && response.StatusCode < http.StatusMultipleChoices {
		if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
			t.recordDate(date)
		}
	}
	return response, err
}

func newGateways(config client.Config, logger *slog.Logger, recordDate func(time.Time)) (*gateways, error) {
	config.HTTPClient = &http.Client{Transport: gatewayTransport{client.NewTransport(), recordDate}}
	config.RetriesWritesImmediately = true
	_, err := client.New(config)
	return &gateways{
		config: config, logger: logger, readSilence: newSilenceDetector(config, readProbeTimeout),
		readHTTPClient: &http.Client{Transport: gatewayTransport{Transport: client.NewTransport()}},
	}, err
}

// getTokenClient returns the client that sends token, which may be empty. Unless failsFast is set, it
// has the default retry budget.
func (g *gateways) getTokenClient(token string, failsFast bool) *client.Client {
	cached, isCached := g.clients.Load(clientKey{token, failsFast})
	if !isCached {
		config := g.config
		if config.Token, config.RetriesInitialDial = token, !failsFast; failsFast {
			config.RetryBudget, config.StallTimeout, config.HTTPClient = readRetryBudget, readStallTimeout, g.readHTTPClient
		}
		created, _ := client.New(config) // newGateways has checked the URLs, and CreateKey the token.
		cached, _ = g.clients.LoadOrStore(clientKey{token, failsFast}, created)
	}
	return cached.(*client.Client)
}

// updateClock makes a request whose response reaches recordDate, and reports whether it has.
func (g *gateways) updateClock(ctx context.Context) bool {
	_, err := g.getTokenClient(g.config.Token, false).DescribeToken(ctx)
	return err == nil
}

// getClient returns the client that acts for owner.
func (g *gateways) getClient(owner string) *client.Client {
	return g.getTokenClient(g.config.Token, false).ForOwner(owner)
}

// getCallerClient returns the client that acts for the request in ctx.
func (g *gateways) getCallerClient(ctx context.Context) *client.Client {
	return g.getClient(getAccount(ctx).Access).WithRequestID(getRequest(ctx).getID())
}

// blobReader reads the blob of an object, for a caller whom its row has authorized.
type blobReader struct {
	// fastClient starts a read, which the caller retries. client continues one.
	fastClient, client *client.Client
	// visibility makes the read of a public object name the owner only after a 404, as before its grant is added.
	visibility client.Option
}

func (r blobReader) withRequestID(requestID string) blobReader {
	return blobReader{r.fastClient.WithRequestID(requestID), r.client.WithRequestID(requestID), r.visibility}
}

// getReader returns a reader that acts for owner. With an empty one, it reads only a blob that is public by ID.
func (g *gateways) getReader(object *catalog.Object, owner string) blobReader {
	visibility := client.Private
	if object.IsPublic {
		visibility = client.Public
	}
	return blobReader{
		g.getTokenClient(g.config.Token, true).ForOwner(owner), g.getClient(owner),
		client.WithVisibility(visibility),
	}
}

// checkBlobReadable fails if the blob is blocked or deleted, and fails fast if the cluster is unavailable.
func (g *gateways) checkBlobReadable(ctx context.Context, reader blobReader, id client.ID) error {
	release, err := g.readSilence.runRequest(ctx, func(ctx context.Context) error {
		_, err := reader.fastClient.Stat(ctx, id, reader.visibility)
		return err
	})
	release()
	return g.translateError(err)
}

// translateError returns the S3 error for an error of a client, or nil for nil. It unwraps an S3 error, as versitygw requires.
func (g *gateways) translateError(err error) error {
	refusal, _ := errors.AsType[*client.StatusError](err)
	translated, isTranslated := errors.AsType[s3err.S3Error](err)
	switch {
	case err == nil:
		return nil
	case isTranslated:
		return translated
	case errors.Is(err, client.ErrUnauthorized):
		err = fmt.Errorf("%w: %w", ErrNoServiceToken, err)
	case errors.Is(err, client.ErrNotFound):
		return errBlobDeleted
	case errors.Is(err, client.ErrBlocked):
		return errBlobBlocked
	case refusal != nil && refusal.StatusCode == http.StatusRequestEntityTooLarge:
		return s3err.GetAPIError(s3err.ErrEntityTooLarge)
	case refusal != nil && refusal.Code == "overloaded":
		return errSlowDown
	case errors.Is(err, context.Canceled): // The client has left, or the server has stopped.
		return errClusterUnavailable
	}
	// The cause names internal addresses, so only the log gets it.
	g.logger.Warn("a request to the gateway failed", "error", err)
	return errClusterUnavailable
}
