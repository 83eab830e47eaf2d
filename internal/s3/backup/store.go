package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// partSize is the memory that a backup needs, and far below a gateway's default limit.
const partSize = 32 << 20

// storeBackup copies the catalog into the cluster, as the backup of creationTime.
func (s *Scheduler) storeBackup(ctx context.Context, creationTime time.Time) error {
	// The name is fixed, so that each backup removes the copy that a crash has left. The caller holds the catalog's lock.
	directory := filepath.Join(s.config.Directory, "backup-"+s.config.Catalog.GetID()+".tmp")
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "catalog.db")
	if err := s.config.Catalog.WriteBackup(ctx, path); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(encodeCatalog(writer, file, s.config.Keys)) }()
	return s.storeParts(ctx, &Backup{CatalogID: s.config.Catalog.GetID(), Time: creationTime}, reader)
}

func encodeCatalog(destination io.Writer, source io.Reader, keys []age.Recipient) error {
	encryptor, err := age.Encrypt(destination, keys...)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(encryptor, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	if _, err := io.Copy(compressor, source); err != nil {
		return err
	}
	return errors.Join(compressor.Close(), encryptor.Close())
}

// storeParts adds each part to the catalog before it stores it, so that a failure leaks no content. The last part is only a
// marker, and is added afterwards, because it makes the backup count as complete. Its content is random, so that no takedown of
// another owner's blob removes it.
func (s *Scheduler) storeParts(ctx context.Context, backup *Backup, encoded io.Reader) error {
	var content bytes.Buffer
	for index := 0; ; index++ {
		content.Reset()
		size, err := content.ReadFrom(io.LimitReader(encoded, partSize))
		if err != nil {
			return err
		} else if size == 0 {
			part := catalog.Reference{Name: backup.formatPartName(index, true)}
			certificate, err := s.cluster.PutBytes(ctx, []byte(rand.Text()), client.WithReference(part.Name), client.WithVisibility(client.Private))
			if err != nil {
				return err
			}
			part.BlobID = certificate.ID
			return s.config.Catalog.AddBackupPart(ctx, part)
		}
		part := catalog.Reference{Name: backup.formatPartName(index, false)}
		if part.BlobID, err = client.ComputeID(bytes.NewReader(content.Bytes())); err != nil {
			return err
		}
		if err := s.config.Catalog.AddBackupPart(ctx, part); err != nil {
			return err
		}
		if _, err := s.cluster.PutBytes(ctx, content.Bytes(), client.WithReference(part.Name), client.WithVisibility(client.Private)); err != nil {
			return err
		}
	}
}
