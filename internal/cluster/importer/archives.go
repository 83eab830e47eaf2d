package importer

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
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

// readArchiveHeaders returns the headers of one partition by path. Their Records include the refuted ones that f + 1 shards
// have held. One of those is honest, so a stolen writer key cannot have forged them.
func (m *importer) readArchiveHeaders(paths []string) map[string]*store.ArchiveHeader {
	headers, holders := map[string]*store.ArchiveHeader{}, map[blob.Record]committee.ShardSet{}
	for _, path := range paths {
		if header := m.readArchiveHeader(path); header != nil {
			headers[path] = header
			for _, refuted := range header.RefutedRecords {
				holders[refuted.Record] = holders[refuted.Record].Union(refuted.Shards)
			}
		}
	}
	for _, header := range headers {
		for _, refuted := range header.RefutedRecords {
			if holders[refuted.Record].Count() >= m.params.GetDecodeThreshold() {
				header.Records = append(header.Records, refuted.Record)
			}
		}
	}
	return headers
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
