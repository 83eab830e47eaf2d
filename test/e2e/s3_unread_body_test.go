package e2e_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3RefusalReachesAClientThatSendsItsWholeBodyFirst(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	request := s.signRequest(t, http.MethodPut, "/absent/key", strings.Repeat("a", 64<<20))
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(50*time.Second)))
	require.NoError(t, request.Write(connection))
	input := bufio.NewReader(connection)
	response, err := http.ReadResponse(input, request)
	require.NoError(t, err)
	require.Contains(t, string(readS3Response(t, response).body), "NoSuchBucket")
	_, err = input.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}
