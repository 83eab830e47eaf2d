package e2e_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
)

var sdkHeaders = []string{"Amz-Sdk-Request", "attempt=1"}

// readAfterRefusals reads an object anonymously, with headers, from a gateway that first refuses with each of codes.
func readAfterRefusals(t *testing.T, headers []string, codes ...string) (response httpResponse, duration time.Duration) {
	link, server, _ := startS3BehindLink(t, []byte("content"), false)
	var readCount atomic.Int32
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
			if index := int(readCount.Add(1)) - 1; index < len(codes) {
				writeUnavailable(w)
				_, _ = io.WriteString(w, `{"code":"`+codes[index]+`"}`)
				return
			}
		}
		link.gateway.ServeHTTP(w, r)
	})
	startTime := time.Now()
	response = newGatewayClient(server.url, "").sendRequest(t, http.MethodGet, "/bucket/key", nil, headers...)
	return response, time.Since(startTime)
}

func TestS3RetriesAReadThatIsRefusedForLoad(t *testing.T) {
	t.Parallel()
	response, _ := readAfterRefusals(t, sdkHeaders, "overloaded", "unavailable", "overloaded")
	require.Equal(t, "content", string(response.requireStatus(t, http.StatusOK).body))
}

func TestS3DoesNotRetryAReadOfAURLInOverload(t *testing.T) {
	t.Parallel()
	response, _ := readAfterRefusals(t, nil, "overloaded")
	require.NotEmpty(t, response.requireStatus(t, http.StatusServiceUnavailable).header.Get("Retry-After"))
}

func TestS3AnswersAReadPromptlyInOverload(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 501)
	_, duration := readAfterRefusals(t, sdkHeaders, "overloaded", "overloaded")
	require.Less(t, duration, time.Second)
}
