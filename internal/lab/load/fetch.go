package load

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

const maxBodyBytes = 64 << 20

// FetchBody returns the body of a GET that must answer 200. A nil transport means a direct connection.
func FetchBody(ctx context.Context, transport *http.Transport, url string) ([]byte, error) {
	if transport == nil {
		transport = &http.Transport{DisableKeepAlives: true}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", url, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", url, response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
}
