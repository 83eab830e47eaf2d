package importer

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
)

// recordSource is an index in the input, or an archive's part of one.
type recordSource interface {
	GetMarker(partition int) (store.Marker, error)
	ListRecords(partition int) ([]blob.Record, error)
}

// archiveSource is the recordSource of header.Partition.
type archiveSource struct{ header *store.ArchiveHeader }

func (a archiveSource) GetMarker(int) (store.Marker, error)    { return a.header.Marker, nil }
func (a archiveSource) ListRecords(int) ([]blob.Record, error) { return a.header.Records, nil }

// listArchives returns the archives among paths by partition. Only one partition's records are in memory at a time.
func (m *importer) listArchives(paths []string) map[int][]string {
	archivePaths := map[int][]string{}
	for _, path := range paths {
		if header := m.readArchiveHeader(path); header != nil {
			archivePaths[header.Partition] = append(archivePaths[header.Partition], path)
		}
	}
	return archivePaths
}

// readArchiveHeader returns nil if path is no archive, or after it has reported an error. An archive has no tombstone, so
// the other inputs are safe to restore without it.
func (m *importer) readArchiveHeader(path string) *store.ArchiveHeader {
	file, err := m.FS.Open(path)
	if err != nil {
		return nil // importFile reports it.
	}
	defer file.Close()
	header, err := store.ReadArchiveHeader(file)
	if err != nil {
		m.reportResult(Result{Path: path, Outcome: Failed, Err: err})
		return nil
	}
	return header
}
