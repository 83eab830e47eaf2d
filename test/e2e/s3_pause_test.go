package e2e_test

import (
	"database/sql"
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	_ "modernc.org/sqlite" // Registers the driver "sqlite".
)

// A change that has not locked its rows when its client leaves could commit after that client's next request.
func TestS3ChangeThatIsAbandonedBeforeItsTransactionFails(t *testing.T) {
	t.Parallel()
	location := filepath.Join(t.TempDir(), "catalog.db")
	s := startS3Setup(t, location)
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	createS3Bucket(t, s.server.url, s.alice, "empty", "")
	uploadTarget, _ := uploadSinglePart(t, b, "part")
	const cors = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>PUT</AllowedMethod></CORSRule></CORSConfiguration>"
	s.sendSigned(t, http.MethodPut, "/bucket?cors", cors, "Content-MD5", computeContentMD5(cors)).requireStatus(t, http.StatusOK)
	database, err := sql.Open("sqlite", "file:"+location+"?_txlock=immediate&_pragma=busy_timeout(20000)")
	require.NoError(t, err)
	defer database.Close()
	for _, change := range []struct {
		operation, method, target string
		expectedStatus            int
	}{
		{"AbortMultipartUpload", http.MethodDelete, uploadTarget, http.StatusOK},
		{"DeleteBucket", http.MethodDelete, "/empty", http.StatusOK},
		{"DeleteBucketCors", http.MethodDelete, "/bucket?cors", http.StatusOK},
		{"CreateBucket", http.MethodPut, "/created", http.StatusNotFound},
	} {
		t.Run(change.operation, func(t *testing.T) {
			s.server.waitForLogLine(t, "operation=s3_"+change.operation+" ", func() {
				lock, err := database.BeginTx(t.Context(), nil)
				require.NoError(t, err)
				defer lock.Rollback() //nolint:errcheck // A failure times out.
				connection := s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, change.method, change.target, "")))
				_, err = io.ReadFull(connection, make([]byte, len("HT")))
				require.NoError(t, err)
				closeSocket(t, connection)
			})
			s.sendSigned(t, http.MethodGet, change.target, "").requireStatus(t, change.expectedStatus)
		})
	}
}
