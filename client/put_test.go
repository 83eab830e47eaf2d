package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
)

func TestContentSurvivesARoundTripAtEverySizeBoundary(t *testing.T) {
	g := startFakeGateway(t)
	c := g.newClient(t)
	for _, size := range []int{0, 1, 1024, 1025, 1<<20 - 1, 1 << 20, 1<<20 + 1, 2 << 20, 11 << 20, 16<<20 + 1} {
		content := newContent(size)
		g.addFaults(refuseRequest)
		certificate, err := c.Put(t.Context(), bytes.NewBuffer(content))
		require.NoError(t, err)
		require.EqualValues(t, blake3.Sum256(content), certificate.ID)
		require.EqualValues(t, size, certificate.Size)
		require.Nil(t, certificate.ExpiresAt)
		var output bytes.Buffer
		_, err = c.Copy(t.Context(), certificate.ID, &output)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, output.Bytes()), "size %d", size)
	}
}

func TestPutStoresTheUnreadPartOfAFile(t *testing.T) {
	content, path := newContent(100_000), filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Seek(10, io.SeekStart)
	require.NoError(t, err)
	certificate, err := startFakeGateway(t).newClient(t).Put(t.Context(), file)
	require.NoError(t, err)
	require.EqualValues(t, blake3.Sum256(content[10:]), certificate.ID)
}

func TestPutFailsWhenTheFileShrinks(t *testing.T) {
	g, path := startFakeGateway(t), filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, newContent(100_000), 0o600))
	g.addFaults(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_ = os.Truncate(path, 10)
		refuseRequest(w, r)
	})
	_, err := g.newClient(t).PutFile(t.Context(), path)
	require.ErrorContains(t, err, "read content at byte 10 of 100000")
}

func TestPutRequiresACertificateForItsContent(t *testing.T) {
	g, content := startFakeGateway(t), []byte("content")
	id := g.addBlob(content)
	certify := func(record blob.Record) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { g.writeCertificate(w, record) }
	}
	for _, clusterKey := range []ed25519.PublicKey{g.cluster.ClusterPublicKey, nil} {
		c := g.newClient(t, func(config *client.Config) { config.ClusterKey = clusterKey })
		g.addFaults(
			certify(blob.Record{Size: 7}), certify(blob.Record{ID: id, Size: 8}), certify(blob.Record{ID: id, Size: 7, Generation: 1}),
			serveBytes([]byte(`{"certificate":"AAAA"}`)), serveBytes([]byte("<html>")))
		for _, expected := range []error{client.ErrMismatch, client.ErrMismatch, client.ErrInvalidCertificate, client.ErrInvalidCertificate, client.ErrInvalidCertificate, nil} {
			_, err := c.PutBytes(t.Context(), content)
			require.ErrorIs(t, err, expected)
		}
	}
	otherCluster := g.newClient(t, func(config *client.Config) { config.ClusterKey = make([]byte, ed25519.PublicKeySize) })
	_, err := otherCluster.PutBytes(t.Context(), content)
	require.ErrorIs(t, err, client.ErrInvalidCertificate)
}

func TestUnauthorizedUploadSendsNoLargeBody(t *testing.T) {
	g := startFakeGateway(t)
	c := g.newClient(t, func(config *client.Config) { config.Token = "wrong" })
	_, err := c.PutBytes(t.Context(), newContent(8<<20))
	require.ErrorIs(t, err, client.ErrUnauthorized)
	require.Equal(t, []string{"100-continue"}, g.takeHeaders("Expect"))
}

func TestPutReturnsWhileItsSourceBlocks(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = writer.Write([]byte("first"))
		cancel()
	}()
	_, err := startFakeGateway(t).newClient(t).Put(ctx, reader)
	require.ErrorIs(t, err, context.Canceled)
}

func TestPutFilesYieldsEveryOutcomeInOrder(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "nested"), 0o700))
	const fileCount = 1100 // more than may be unreported at a time
	getPath := func(index int) string { return filepath.Join(directory, "nested", fmt.Sprintf("%04d", index)) }
	for index := range fileCount {
		require.NoError(t, os.WriteFile(getPath(index), []byte(getPath(index)), 0o600))
	}
	require.NoError(t, os.Symlink(getPath(0), filepath.Join(directory, "link")))
	files, skippedPaths := client.ListFiles(directory)
	require.Equal(t, []string{filepath.Join(directory, "link")}, skippedPaths)
	require.NoError(t, os.Remove(getPath(5)))

	var sentBytes atomic.Int64
	c, index := startFakeGateway(t).newClient(t), 0
	for file := range c.PutFiles(t.Context(), files, 8, client.WithProgress(func(transferredBytes, _ int64) { sentBytes.Store(transferredBytes) })) {
		require.Equal(t, getPath(index), file.Path)
		if index++; file.Path == getPath(5) {
			require.ErrorIs(t, file.Err, os.ErrNotExist)
			continue
		}
		require.NoError(t, file.Err)
		require.EqualValues(t, blake3.Sum256([]byte(file.Path)), file.Certificate.ID)
	}
	require.Equal(t, fileCount, index)
	require.EqualValues(t, (fileCount-1)*len(getPath(0)), sentBytes.Load())
	for range c.PutFiles(t.Context(), files, 8) {
		break
	}
}

func TestPutWithIDRequiresACertificateOfThatID(t *testing.T) {
	g := startFakeGateway(t)
	c, id := g.newClient(t), g.addBlob([]byte("content"))
	certificate, err := c.PutWithID(t.Context(), id, io.NewSectionReader(strings.NewReader("content"), 0, 7))
	require.NoError(t, err)
	require.Equal(t, id, certificate.ID)
	_, err = c.PutWithID(t.Context(), id, io.NewSectionReader(strings.NewReader("changed"), 0, 7))
	require.ErrorIs(t, err, client.ErrMismatch)
}
