package gateway

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/upload"
)

func TestHTTP10PutWithoutContentLengthIsRefused(t *testing.T) {
	connection, err := net.DialTCP("tcp", nil, newHarness(t, Config{}).startServer())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PUT /v1/blobs HTTP/1.0\r\nAuthorization: Bearer "+testToken+"\r\n"+
		"Transfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\n\r\n")
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "HTTP/1.0 400 ")
}

func TestReservationHeaderNamesRankAndReference(t *testing.T) {
	var target upload.Target
	request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
	request.Header.Set(reservationHeader, "none, legacy-2, 5")
	setCallerChecks(&target, request)
	require.True(t, target.IsReservationNamed(upload.Reservation{IsLegacy: true, Rank: 2}))
	require.True(t, target.IsReservationNamed(upload.Reservation{Rank: 5}))
	require.False(t, target.IsReservationNamed(upload.Reservation{Rank: 2}))
}

func TestDigestInAnUndeclaredTrailerIsRefused(t *testing.T) {
	connection, err := net.DialTCP("tcp", nil, newHarness(t, Config{}).startServer())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PUT /v1/blobs HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer "+testToken+"\r\n"+
		"Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\nContent-MD5: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "Content-Md5 is a trailer")
}
