package client_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func listNames(t *testing.T, directory string) []string {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func requireFileContent(t *testing.T, path string, expected []byte) {
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "content of %s differs", path)
}

func TestDownloadResumesAfterInterruptions(t *testing.T) {
	g, content := startFakeGateway(t), newContent(3<<20)
	id := g.addBlob(content)
	g.addFaults(g.interruptAfter(1000, false), refuseRequest, g.interruptAfter(2<<20, true))
	var progress []int64
	c := g.newClient(t, func(config *client.Config) { config.StallTimeout = 2 * time.Second })
	actual, err := c.Get(t.Context(), id, client.WithProgress(func(transferredBytes, totalBytes int64) {
		require.EqualValues(t, len(content), totalBytes)
		progress = append(progress, transferredBytes)
	}))
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
	require.Equal(t, []string{"", "bytes=1000-", "bytes=1000-", "bytes=2098152-"}, g.takeHeaders("Range"))
	require.True(t, slices.IsSorted(progress))
	require.EqualValues(t, len(content), progress[len(progress)-1])
}

func TestDownloadResumesWhenRangeIsIgnored(t *testing.T) {
	g, content := startFakeGateway(t), newContent(5000)
	g.addFaults(g.interruptAfter(1000, false), serveBytes(content))
	actual, err := g.newClient(t).Get(t.Context(), g.addBlob(content))
	require.NoError(t, err)
	require.Equal(t, content, actual)
	require.Equal(t, []string{"", ""}, g.takeHeaders("Authorization"))
}

func TestWrongBytesNeverReachTheDestination(t *testing.T) {
	g, content, directory := startFakeGateway(t), newContent(5000), t.TempDir()
	id, c, path := g.addBlob(content), g.newClient(t), filepath.Join(directory, "output")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	altered := slices.Clone(content)
	altered[4999] ^= 1
	for _, wrong := range [][]byte{altered, content[:4999], append(slices.Clone(content), 0), nil} {
		g.addFaults(serveBytes(wrong), serveBytes(wrong))
		var output bytes.Buffer
		_, err := c.Copy(t.Context(), id, &output)
		require.ErrorIs(t, err, client.ErrMismatch)
		require.Zero(t, output.Len())
		_, err = c.GetFile(t.Context(), id, path)
		require.ErrorIs(t, err, client.ErrMismatch)
		require.Equal(t, []string{"output"}, listNames(t, directory))
		requireFileContent(t, path, []byte("old"))
	}
}

func TestGetFileResumesFromAnEarlierRun(t *testing.T) {
	content := newContent(2<<20 + 5)
	for name, scenario := range map[string]struct {
		partial        []byte
		expectedRanges []string
	}{
		"prefix":   {content[:1<<20+1], []string{"bytes=1048577-"}},
		"complete": {content, []string{"bytes=2097157-"}},
		"corrupt":  {make([]byte, 7), []string{"bytes=7-", ""}},
		"too long": {make([]byte, 3<<20), []string{"bytes=3145728-", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			g, directory, name := startFakeGateway(t), t.TempDir(), strings.Repeat("é", 127)
			id, c, path := g.addBlob(content), g.newClient(t, disableRetries), filepath.Join(directory, name)
			g.addFaults(g.interruptAfter(10, false))
			_, err := c.GetFile(t.Context(), id, path)
			require.Error(t, err)
			require.NoFileExists(t, path)
			require.NoError(t, os.WriteFile(filepath.Join(directory, listNames(t, directory)[0]), scenario.partial, 0o600))
			g.takeHeaders("Range")

			size, err := c.GetFile(t.Context(), id, path)
			require.NoError(t, err)
			require.EqualValues(t, len(content), size)
			requireFileContent(t, path, content)
			require.Equal(t, scenario.expectedRanges, g.takeHeaders("Range"))
			require.Equal(t, []string{name}, listNames(t, directory))
		})
	}
}

func TestGetFileExcludesASecondDownload(t *testing.T) {
	g, path := startFakeGateway(t), filepath.Join(t.TempDir(), "output")
	id, c := g.addBlob([]byte("content")), g.newClient(t)
	secondResult := make(chan error, 1)
	g.addFaults(func(w http.ResponseWriter, r *http.Request) {
		_, err := c.GetFile(t.Context(), id, path)
		secondResult <- err
		g.serveBlob(w, r)
	})
	_, err := c.GetFile(t.Context(), id, path)
	require.NoError(t, err)
	require.ErrorContains(t, <-secondResult, "another download")
	requireFileContent(t, path, []byte("content"))
}

func TestGetFileKeepsLinksModesAndPipes(t *testing.T) {
	g, directory := startFakeGateway(t), t.TempDir()
	id, c := g.addBlob([]byte("content")), g.newClient(t)
	target, link := filepath.Join(directory, "target"), filepath.Join(directory, "link")
	require.NoError(t, os.WriteFile(target, nil, 0o600))
	require.NoError(t, os.Symlink(target, link))
	_, err := c.GetFile(t.Context(), id, link)
	require.NoError(t, err)
	requireFileContent(t, target, []byte("content"))
	info, err := os.Stat(target)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())

	pipePath := filepath.Join(directory, "pipe")
	require.NoError(t, exec.Command("mkfifo", pipePath).Run())
	pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer pipe.Close()
	_, err = c.GetFile(t.Context(), id, pipePath)
	require.NoError(t, err)
	require.NoError(t, iotest.TestReader(io.LimitReader(pipe, 7), []byte("content")))

	_, err = c.GetFile(t.Context(), id, directory)
	require.ErrorContains(t, err, "is a directory")
}

func TestAbsentBlobLeavesNoFile(t *testing.T) {
	g, directory := startFakeGateway(t), t.TempDir()
	_, err := g.newClient(t).GetFile(t.Context(), client.ID{}, filepath.Join(directory, "output"))
	require.ErrorIs(t, err, client.ErrNotFound)
	require.ErrorContains(t, err, "404 Not Found: absent [2J")
	require.Empty(t, listNames(t, directory))
}

func TestRedirectThatChangesTheMethodIsAnError(t *testing.T) {
	g := startFakeGateway(t)
	certificate, err := g.newClient(t).PutBytes(t.Context(), []byte("content"))
	require.NoError(t, err)
	redirector := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, g.url+r.URL.Path, http.StatusMovedPermanently)
	}))
	defer redirector.Close()
	c := g.newClient(t, func(config *client.Config) { config.URL = redirector.URL })
	require.ErrorContains(t, c.Delete(t.Context(), certificate.ID), "redirect")
	_, err = c.Get(t.Context(), certificate.ID)
	require.NoError(t, err)
}
