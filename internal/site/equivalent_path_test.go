package site

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 8282.
func TestFindFilePrefersTheExactPathToAnEquivalentOne(t *testing.T) {
	const composed, decomposed = "caf\u00e9", "cafe\u0301"
	source := Manifest{Files: map[string]File{}}
	for index, path := range []string{
		"a/" + decomposed, "b/" + composed, "c/" + composed, "c/" + decomposed, composed + "/" + decomposed + "/index.html",
	} {
		source.Files[path] = File{BlobID: blob.ID{1}, Size: int64(index), ContentType: "text/plain"}
	}
	encoded, err := source.Encode()
	require.NoError(t, err)
	manifest, err := ParseManifest(encoded)
	require.NoError(t, err)
	for path, expectedSize := range map[string]int64{
		"a/" + composed: 0, "b/" + decomposed: 1, "c/" + composed: 2, "c/" + decomposed: 3, decomposed + "/" + composed + "/": 4,
	} {
		file, isFound := manifest.FindFile(path)
		require.True(t, isFound, "%+q", path)
		require.Equal(t, expectedSize, file.Size, "%+q", path)
	}
	_, isFound := manifest.FindFile("a/cafe")
	require.False(t, isFound)
	require.Greater(t, manifest.EstimateMemory(), source.EstimateMemory())
}
