//go:build unix

package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetFileWritesToAnOpenDescriptorAtItsOffset(t *testing.T) {
	g := startFakeGateway(t)
	id, c := g.addBlob([]byte("content")), g.newClient(t)
	for _, flag := range []int{0, os.O_APPEND} {
		directory := t.TempDir()
		file, err := os.OpenFile(filepath.Join(directory, "output"), os.O_CREATE|os.O_WRONLY|flag, 0o600)
		require.NoError(t, err)
		defer file.Close()
		descriptorPath, link := fmt.Sprint("/dev/fd/", file.Fd()), filepath.Join(directory, "link")
		require.NoError(t, os.Symlink(descriptorPath, link))
		for _, path := range []string{descriptorPath, link} {
			_, err = file.WriteString("before ")
			require.NoError(t, err)
			_, err = c.GetFile(t.Context(), id, path)
			require.NoError(t, err)
		}
		requireFileContent(t, file.Name(), []byte("before contentbefore content"))
	}
}
