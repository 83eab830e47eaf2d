package e2e_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestS3PublicationOfAnObjectThatAnEarlierUploadReplacesIsAConflict(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	require.NoError(t, b.setACL("key", privateACL))
	server.waitUntilCollected(t)
	isUploadHeld, isPublicationHeld, isReplaced := make(chan struct{}), make(chan struct{}), make(chan struct{})
	reportUpload, reportPublication := sync.OnceFunc(func() { close(isUploadHeld) }), sync.OnceFunc(func() { close(isPublicationHeld) })
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead && strings.Contains(r.URL.Path, computeID([]byte("content"))) {
			reportPublication()
			<-isReplaced
		} else if r.Method == http.MethodPut {
			reportUpload()
			<-isPublicationHeld
		}
		link.gateway.ServeHTTP(w, r)
	})
	upload, publication := make(chan error, 1), make(chan error, 1)
	go func() { upload <- b.putObject("key", []byte("replacement")) }()
	<-isUploadHeld
	go func() { publication <- b.setACL("key", publicACL) }()
	require.NoError(t, <-upload)
	server.waitUntilCollected(t)
	close(isReplaced)
	require.Equal(t, "OperationAborted", getErrorCode(<-publication))
}
