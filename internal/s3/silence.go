package s3

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// gatewayProbeDelay is how long a request waits before the gateways are probed, and the time between probes.
	gatewayProbeDelay = 200 * time.Millisecond
	// readProbeTimeout and gatewayProbeDelay together stay below the second in which a read is refused.
	readProbeTimeout = 700 * time.Millisecond
	// keyCheckProbeTimeout is longer, because writes share the result of a key check.
	keyCheckProbeTimeout = 2 * time.Second
)

var errGatewaysSilent = errors.New("no gateway answers /healthz")

// silenceDetector distinguishes silent gateways from a slow response, of which a gateway sends nothing until it has
// verified up to 10 MiB.
type silenceDetector struct {
	baseURLs []string
	timeout  time.Duration
	// transport opens a connection for each probe, since a firewall may have dropped an idle one.
	transport   *http.Transport
	probes      singleflight.Group
	hasAnswered atomic.Bool
}

func newSilenceDetector(gateway client.Config, timeout time.Duration) *silenceDetector {
	d := &silenceDetector{
		baseURLs: append([]string{gateway.URL}, gateway.FallbackURLs...), timeout: timeout, transport: client.NewTransport(),
	}
	d.transport.DisableKeepAlives = true
	return d
}

// runRequest calls send with a context that ends if all gateways are silent before send returns. It stays valid for the
// response's body until the caller calls release.
func (d *silenceDetector) runRequest(parent context.Context, send func(context.Context) error) (release func(), _ error) {
	ctx, cancel := context.WithCancelCause(parent)
	var isFinished atomic.Bool
	timer := time.AfterFunc(gatewayProbeDelay, func() {
		for !d.isSilent() {
			if !wait.Sleep(ctx, gatewayProbeDelay) || isFinished.Load() {
				return
			}
		}
		if !isFinished.Swap(true) {
			cancel(errGatewaysSilent)
		}
	})
	defer timer.Stop()
	err := send(ctx)
	if isFinished.Swap(true) {
		err = errGatewaysSilent
	}
	return func() { cancel(nil) }, err
}

// isSilent reports whether no gateway has answered a probe, and one has timed out. An answer is reused for gatewayProbeDelay.
func (d *silenceDetector) isSilent() bool {
	if d.hasAnswered.Load() {
		return false
	}
	_, err, _ := d.probes.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
		defer cancel()
		var failureCount atomic.Int32
		for _, baseURL := range d.baseURLs {
			go func() {
				// The client handles gateways that all fail promptly.
				if d.sendProbe(ctx, baseURL) == nil || int(failureCount.Add(1)) == len(d.baseURLs) {
					cancel()
				}
			}()
		}
		if <-ctx.Done(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return nil, errGatewaysSilent
		}
		d.hasAnswered.Store(true)
		time.AfterFunc(gatewayProbeDelay, func() { d.hasAnswered.Store(false) })
		return nil, nil
	})
	return err != nil
}

func (d *silenceDetector) sendProbe(ctx context.Context, baseURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(baseURL, "/")+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := d.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
