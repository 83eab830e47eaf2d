package e2e_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var sdkHeaders = []string{"Amz-Sdk-Request", "attempt=1"}

// readAfterRefusals reads an object anonymously, with headers, from a gateway that first refuses with each of codes.
func readAfterRefusals(t *testing.T, headers []string, codes ...string) httpResponse {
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
	return newGatewayClient(server.url, "").sendRequest(t, http.MethodGet, "/bucket/key", nil, headers...)
}

func TestS3RequestsAStreamOnlyForAnSDK(t *testing.T) {
	t.Parallel()
	blob := testBlob{size: 3 << 20}
	link, server, b := startS3BehindLink(t, blob.getContent(), false)
	link.setHandler(func(w http.ResponseWriter, r *http.Request) { // This gateway's link is too slow for a buffered response.
		if strings.Contains(r.URL.Path, "/frames/") && r.Header.Get("X-Stream") == "" {
			writeUnavailable(w)
		} else {
			link.gateway.ServeHTTP(w, r)
		}
	})
	require.Equal(t, blob.getID(), b.getContentID(t, "key"))
	anonymous := newGatewayClient(server.url, "")
	response := anonymous.sendRequest(t, http.MethodGet, "/bucket/key", nil, sdkHeaders...)
	require.Equal(t, blob.getID(), computeID(response.requireStatus(t, http.StatusOK).body))
	anonymous.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusServiceUnavailable)
}

func TestS3DoesNotRetryAReadOfAURLInOverload(t *testing.T) {
	t.Parallel()
	response := readAfterRefusals(t, nil, "overloaded")
	require.NotEmpty(t, response.requireStatus(t, http.StatusServiceUnavailable).header.Get("Retry-After"))
}

func TestS3AnswersAReadPromptlyInOverload(t *testing.T) {
	t.Parallel()
	response := readAfterRefusals(t, sdkHeaders, "overloaded") // A retry would succeed.
	require.NotEmpty(t, response.requireStatus(t, http.StatusServiceUnavailable).header.Get("Retry-After"))
}
