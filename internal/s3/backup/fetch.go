package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// CheckDestination returns an error if path exists, or a log that SQLite would apply to a database at path.
func CheckDestination(path string) error {
	for _, suffix := range []string{"", "-wal", "-journal"} {
		if _, err := os.Lstat(path + suffix); err == nil {
			return fmt.Errorf("%s exists: move %s* away first", path+suffix, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// FetchCatalog writes the catalog in b to a new file at path, which appears only when it is complete.
func (b *Backup) FetchCatalog(ctx context.Context, service *client.Client, keys []age.Identity, path string) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*.tmp") // mode 0600
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(b.downloadParts(ctx, service.ForOwner(catalog.RecordOwner), writer)) }()
	if err := errors.Join(decodeCatalog(file, reader, keys), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("read the backup %s: %w", b.GetName(), err)
	}
	if err := CheckDestination(path); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func (b *Backup) downloadParts(ctx context.Context, cluster *client.Client, destination io.Writer) error {
	for index := range b.partCount - 1 { // The last part is only a marker.
		if _, err := cluster.Copy(ctx, b.Parts[index].BlobID, destination, client.WithVisibility(client.Private)); err != nil {
			return err
		}
	}
	return nil
}

func decodeCatalog(destination io.Writer, source io.Reader, keys []age.Identity) error {
	decrypted, err := age.Decrypt(source, keys...)
	if _, isOtherKey := errors.AsType[*age.NoIdentityMatchError](err); isOtherKey {
		return errors.New("it is encrypted with another key than that of --backup-key")
	} else if err != nil {
		return err
	}
	decompressor, err := zstd.NewReader(decrypted)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	if _, err := io.Copy(destination, decompressor); err != nil {
		return err
	}
	// zstd takes an unexpected EOF before a frame for the end of its input.
	_, err = io.Copy(io.Discard, decrypted)
	return err
}
