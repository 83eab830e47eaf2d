package e2e_test

import (
	"bytes"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEdgeMarksOnlyTheSlicesAfterTheFirstAsContinuations(t *testing.T) {
	t.Parallel()
	const header = "X-Edge-Continuation"
	content := testBlob{size: 3 << 20}.getContent()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	var mutex sync.Mutex
	var values []string
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Edge-Failover") != "" {
			w.Header().Set("X-Accel-Redirect", "@stream")
			w.WriteHeader(http.StatusTemporaryRedirect)
			return
		}
		mutex.Lock()
		values = append(values, r.Header.Get(header))
		mutex.Unlock()
		serveCacheable(content).ServeHTTP(w, r)
	}))
	response := e.sendGet(t, anyBlobPath, "Range", "bytes=0-3145727", header, "client")
	require.True(t, bytes.Equal(content, response.requireStatus(t, http.StatusPartialContent).body))
	e.sendRequest(t, http.MethodHead, anyBlobPath, nil, header, "client").requireStatus(t, http.StatusOK)
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, []string{"", "1", "1", ""}, values)
}
