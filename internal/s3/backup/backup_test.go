package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// listParts returns the parts at indexes of a backup that has three.
func listParts(creationTime time.Time, indexes ...int) (parts []catalog.Reference) {
	for _, index := range indexes {
		name := (&Backup{CatalogID: "ID", Time: creationTime}).formatPartName(index, index == 2)
		parts = append(parts, catalog.Reference{Name: name, Owner: catalog.RecordOwner})
	}
	return parts
}

func TestOldAndIncompleteBackupsAreSelected(t *testing.T) {
	getTime := func(hour int) time.Time { return time.Date(2020, 1, 1, hour, 0, 0, 0, time.UTC) }
	var parts []catalog.Reference
	for hour := 0; hour < 10*24; hour += 4 {
		parts = append(parts, listParts(getTime(hour), 2, 0, 1)...)
	}
	backups := groupParts(slices.Concat(parts, listParts(getTime(240), 0, 1), listParts(getTime(241), 1, 2), listParts(getTime(242), 0)))
	old := selectOldBackups(backups)
	var keptHours []int
	for _, backup := range backups {
		if !slices.Contains(old, backup) {
			keptHours = append(keptHours, int(backup.Time.Sub(getTime(0)).Hours()))
		}
	}
	require.Equal(t, []int{72, 96, 120, 144, 168, 192, 216, 228, 232, 236}, keptHours)
}

func TestOnlyTheSecretKeyDecodesAWholeBackup(t *testing.T) {
	secretPath, publicPath, otherPath := filepath.Join(t.TempDir(), "secret"), filepath.Join(t.TempDir(), "public"), filepath.Join(t.TempDir(), "other")
	publicKey, err := CreateKey(secretPath)
	require.NoError(t, err)
	_, err = CreateKey(secretPath)
	require.ErrorIs(t, err, os.ErrExist)
	_, err = CreateKey(otherPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(publicPath, []byte(publicKey+"\r\n"), 0o600))
	_, err = LoadSecretKeys(publicPath)
	require.ErrorContains(t, err, "no secret key")
	decode := func(encoded []byte, path string) (string, error) {
		keys, err := LoadSecretKeys(path)
		require.NoError(t, err)
		var decoded strings.Builder
		err = decodeCatalog(&decoded, bytes.NewReader(encoded), keys)
		return decoded.String(), err
	}
	for _, path := range []string{secretPath, publicPath} {
		keys, err := LoadPublicKeys(path)
		require.NoError(t, err)
		var encoded bytes.Buffer
		require.NoError(t, encodeCatalog(&encoded, strings.NewReader("a secret key"), keys))
		require.NotContains(t, encoded.String(), "secret")
		decoded, err := decode(encoded.Bytes(), secretPath)
		require.NoError(t, err)
		require.Equal(t, "a secret key", decoded)
		_, err = decode(encoded.Bytes(), otherPath)
		require.ErrorContains(t, err, "another key")
		for size := range encoded.Len() {
			_, err = decode(encoded.Bytes()[:size], secretPath)
			require.Error(t, err, "truncated to %d bytes", size)
		}
	}
}

func FuzzGroupParts(f *testing.F) {
	f.Add(listParts(time.Unix(0, 0), 2)[0].Name)
	f.Add("s3-catalog/ID/backup/2020-01-01T00:00:00.000Z/0-last")
	f.Fuzz(func(t *testing.T, name string) {
		for _, backup := range groupParts([]catalog.Reference{{Name: name, Owner: catalog.RecordOwner}}) {
			if backup.IsComplete() {
				require.Equal(t, name, backup.Parts[0].Name)
			}
		}
	})
}
