package etcdstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// startEtcd is embed.StartEtcd, but returns an error for damaged files, on which etcd panics.
func (s *Store) startEtcd(config *embed.Config) (member *embed.Etcd, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // bbolt maps its file, which may be truncated.
	defer func() {
		if cause := recover(); cause != nil {
			err = s.newDamageError(fmt.Errorf("%v", cause))
		}
	}()
	// etcd opens the database in a goroutine of its own, whose panic no caller can recover.
	if err := readDatabase(datadir.ToBackendFileName(config.Dir)); err != nil {
		return nil, s.newDamageError(err)
	}
	return embed.StartEtcd(config)
}

func (s *Store) newDamageError(cause error) error {
	return fmt.Errorf("%w; if the files are damaged, empty %s and start the controller again: the other controllers and the nodes have its state",
		cause, s.config.DataDirectory)
}

// readDatabase visits every entry of the bbolt file at path. A missing or empty file is valid.
func readDatabase(path string) error {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return fmt.Errorf("open %s: %w", path, err)
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(_, _ []byte) error { return nil })
		})
	})
}
