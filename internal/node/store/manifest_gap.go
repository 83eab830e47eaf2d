package store

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// checkManifestGap detects a manifest that has lost the record of a completed flush. Pebble takes that for a torn write, deletes
// the flush's table and replays the later logs, which may pass for a complete index. A crash also leaves tables that the manifest
// lacks, but no gap in the sequence numbers: a log is removed only after a durable record whose sequence number covers it.
//
// It ignores read errors, which the following Open reports.
func checkManifestGap(fs vfs.FS, path string) error {
	db, err := openReadOnlyDatabase(withoutLogsFS{fs}, path)
	if err != nil {
		return nil
	}
	defer db.Close()
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	metrics := db.Metrics()
	names, _ := fs.List(path)
	tableNames := slices.DeleteFunc(names, func(name string) bool { return !isTable(name) })
	if int64(len(tableNames)) <= metrics.Total().TablesCount {
		return nil
	}
	if first, expected := readFirstSequenceNumber(fs, path), metrics.Snapshots.EarliestSeqNum; first > expected {
		return fmt.Errorf("the logs in %s start at sequence number %d, expected at most %d by the manifest", path, first, expected)
	}
	return nil
}

// readFirstSequenceNumber returns that of the first batch in the oldest log, or 0 if there is none or it is unreadable.
func readFirstSequenceNumber(fs vfs.FS, path string) pebble.SeqNum {
	logs, err := wal.Scan(wal.Dir{FS: fs, Dirname: path})
	if err != nil || len(logs) == 0 {
		return 0
	}
	reader := logs[0].OpenForRead()
	defer reader.Close()
	record, _, err := reader.NextRecord()
	if err != nil {
		return 0
	}
	batch, _ := io.ReadAll(record)
	header, _ := batchrepr.ReadHeader(batch)
	return header.SeqNum
}

// withoutLogsFS omits Pebble's logs from listings.
type withoutLogsFS struct{ vfs.FS }

func (f withoutLogsFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }), err
}
