package disk

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenerReadsLikeAnOrdinaryFile(t *testing.T) {
	opener, path := Opener{FS: DefaultFS}, filepath.Join(t.TempDir(), "file")
	_, err := opener.OpenFile(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	file, err := opener.OpenFile(path)
	require.NoError(t, err)
	defer file.Close()
	buffer := make([]byte, 4)
	_, err = file.ReadAt(buffer, 3)
	require.NoError(t, err)
	require.Equal(t, "tent", string(buffer))
	count, err := file.ReadAt(buffer, 5)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, "nt", string(buffer[:count]))
}
