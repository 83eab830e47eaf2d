package e2e_test

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// sendPipelined sends all requests with one write, and returns their responses.
func sendPipelined(t require.TestingT, requests ...*http.Request) (responses []httpResponse) {
	var encoded bytes.Buffer
	for _, request := range requests {
		require.NoError(t, request.Write(&encoded))
	}
	connection, err := net.Dial("tcp", requests[0].URL.Host)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = encoded.WriteTo(connection)
	require.NoError(t, err)
	reader := bufio.NewReader(connection)
	for _, request := range requests {
		response, err := http.ReadResponse(reader, request)
		require.NoError(t, err)
		responses = append(responses, readS3Response(t, response))
	}
	return responses
}

// TestPipelinedWriteLeavesEarlierResponsesIntact covers the start of the status line, which a write sends early.
func TestPipelinedWriteLeavesEarlierResponsesIntact(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	token := s.createToken(t, "alice-2", "--owner=alice")
	newRequest := func(method, url, body string) *http.Request {
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		return request
	}
	for _, size := range []int{1000, 6000, 10_000, 200_000} {
		content := testBlob{size: size}
		require.NoError(t, b.putObject("key", content.getContent()))
		for _, newPair := range []func() (read, write *http.Request){
			func() (read, write *http.Request) {
				return s.signRequest(t, http.MethodGet, "/bucket/key", ""), s.signRequest(t, http.MethodDelete, "/bucket/other", "")
			},
			func() (read, write *http.Request) {
				url := s.Gateways[0].URL + "/v1/blobs"
				return newRequest(http.MethodGet, url+"/"+content.getID(), ""), newRequest(http.MethodPut, url, "pipelined")
			},
		} {
			var responses []httpResponse
			waitUntil(t, func(c *assert.CollectT) {
				// The gateway serves the reads before and after the first write with different code.
				firstRead, firstWrite := newPair()
				secondRead, secondWrite := newPair()
				responses = sendPipelined(t, firstRead, firstWrite, secondRead, secondWrite)
				for _, response := range responses {
					require.Less(c, response.status, http.StatusMultipleChoices, string(response.body))
				}
			})
			require.Equal(t, content.getID(), computeID(responses[0].body), "size %d", size)
			require.Equal(t, content.getID(), computeID(responses[2].body), "size %d", size)
		}
	}

	// Together, these responses exceed the server's write buffer.
	var requests []*http.Request
	for range 25 {
		request := newRequest(http.MethodGet, s.server.url+"/_healthz", "")
		request.Header = nil
		requests = append(requests, request)
	}
	responses := sendPipelined(t, append(requests, s.signRequest(t, http.MethodDelete, "/bucket/other", ""))...)
	responses[len(requests)].requireStatus(t, http.StatusNoContent)
}
