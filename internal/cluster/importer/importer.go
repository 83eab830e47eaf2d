// Package importer gives a cluster the sliver pairs in files that no node uses, and on request the records of a store
// that it has forgotten. It only reads its input.
package importer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// Up to fileConcurrency files are read at a time, and up to pairConcurrency pairs of each are in transit.
const fileConcurrency, pairConcurrency = 4, 8

// Outcome says what became of a pair or a file.
type Outcome string

// The outcomes. IsResolved tells them apart.
const (
	// Stored means that the owner of the pair's slot has now stored it, and Present that it had an intact copy.
	Stored  Outcome = "stored"
	Present Outcome = "present"
	// Deleted means that the blob is deleted or expired.
	Deleted Outcome = "deleted"
	// Extracted means that the blob has no record or too few pairs, and that its content is in Config.OutputDirectory.
	Extracted Outcome = "extracted"
	// Restorable means that only an index in the input has a live record of the blob, or for an index that it has records
	// which the cluster lacks. See Config.RestoresRecords.
	Restorable Outcome = "restorable"
	// Unknown means that the blob has no usable record: its upload failed, it expired long ago, or its record is lost.
	Unknown Outcome = "unknown"
	// Damaged means that the cluster needs the pair, but that this copy fails its verification.
	Damaged Outcome = "damaged"
	Failed  Outcome = "failed"
)

// Outcomes lists every Outcome.
var Outcomes = []Outcome{Stored, Present, Deleted, Extracted, Restorable, Unknown, Damaged, Failed}

// IsResolved reports whether the input is no longer needed for a pair with this outcome.
func (o Outcome) IsResolved() bool {
	return o == Stored || o == Present || o == Deleted || o == Extracted
}

// Result describes one pair, or with a nil Pair a file or an index that could not be imported.
type Result struct {
	Path    string
	Pair    *store.FilePair
	Outcome Outcome
	Err     error
}

// Config holds the dependencies and options of an import.
type Config struct {
	FS           vfs.FS
	Endpoint     *rpc.Endpoint
	GetCommittee inventory.CommitteeSource
	Now          func() time.Time
	// RestoresRecords merges the records that only the indexes in the input have. A deletion whose tombstone is lost
	// does not prevent that.
	RestoresRecords bool
	// OutputDirectory, unless empty, receives the content of the Unknown blobs that have enough pairs in the input.
	OutputDirectory string
	// OnResult is never called concurrently.
	OnResult func(Result)
}

type importer struct {
	Config
	cluster *clusterClient
	params  blob.Params
	// indexOutcomes has the blobs that the indexes in the input make Restorable or Deleted.
	indexOutcomes map[blob.ID]Outcome
	// indexedIDs has the blobs of which those indexes have a usable record. It is filled only after a loss.
	indexedIDs map[blob.ID]bool
	// unrestorableIDs has the blobs of which they have a live record that may be lost, and that no import restores.
	unrestorableIDs map[blob.ID]bool

	mutex sync.Mutex // guards the fields below, and serialises OnResult
	// damagedResults and unknownResults are decided once all files have been read.
	damagedResults []Result
	unknownResults map[blob.ID][]Result
	wholeCopies    []wholeCopy
	// extractedIDs has the blobs whose whole copy is in Config.OutputDirectory.
	extractedIDs map[blob.ID]bool
	// shortenedRecords has the records of wire.ImportRecordsReply.ShortenedIndexes, for one partition.
	shortenedRecords map[blob.Record]bool
}

// ImportFiles imports the files at paths, and those below the directories among them. It fails before it changes anything
// if a path cannot be listed, is empty or is in use, or if an index to restore does not open. It reports every later failure
// to config.OnResult.
func ImportFiles(ctx context.Context, config Config, current *committee.Committee, paths []string) error {
	found, err := listInputs(config.FS, paths)
	if err != nil {
		return err
	}
	m := &importer{
		Config: config, cluster: newClusterClient(config, current), params: current.Params,
		indexOutcomes: map[blob.ID]Outcome{}, indexedIDs: map[blob.ID]bool{}, unrestorableIDs: map[blob.ID]bool{},
		shortenedRecords: map[blob.Record]bool{}, unknownResults: map[blob.ID][]Result{}, extractedIDs: map[blob.ID]bool{},
	}
	// Pairs follow the records, since an owner stores none without its record.
	if err := m.importIndexes(ctx, found); err != nil {
		return err
	}
	for _, result := range found.unlisted {
		m.reportResult(result)
	}
	var files errgroup.Group
	files.SetLimit(fileConcurrency)
	for _, path := range found.filePaths {
		files.Go(func() error {
			if err := m.importFile(ctx, path, found.isOptional[path]); err != nil && ctx.Err() == nil {
				m.reportResult(Result{Path: path, Outcome: Failed, Err: err})
			}
			return nil
		})
	}
	_ = files.Wait()
	for _, result := range m.damagedResults {
		m.finishPair(ctx, m.offerPair(ctx, result.Path, *result.Pair, nil))
	}
	m.finishWholeCopies(ctx)
	m.finishUnknownBlobs(ctx)
	return ctx.Err()
}

func (m *importer) importFile(ctx context.Context, path string, isOptional bool) error {
	file, err := m.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if found, isFound := m.findWholeCopy(path, file, info.Size()); isFound {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.wholeCopies = append(m.wholeCopies, found)
		return nil
	}
	var pairs errgroup.Group
	pairs.SetLimit(pairConcurrency)
	var readError error
	pairCount := 0
	for pair, err := range store.ScanFile(m.params, file, info.Size()) {
		switch pairCount++; {
		case err != nil:
			readError = err
		case pair.IsIntact:
			pairs.Go(func() error {
				m.finishPair(ctx, m.offerPair(ctx, path, pair, file))
				return nil
			})
		default: // Another file may have an intact copy.
			m.mutex.Lock()
			m.damagedResults = append(m.damagedResults, Result{Path: path, Pair: &pair})
			m.mutex.Unlock()
		}
		if ctx.Err() != nil {
			break
		}
	}
	_ = pairs.Wait()
	// A compressor leaves only some pairs verbatim, so pairCount proves nothing about the others.
	if isLog := isOptional && logNamePattern.MatchString(m.FS.PathBase(path)); !isLog && isCompressed(file) {
		return errCompressed
	}
	if pairCount == 0 && !isOptional && !isErased(io.NewSectionReader(file, 0, info.Size())) {
		return fmt.Errorf("it has no sliver pair of a cluster with %d shards and %d partitions", m.params.ShardCount, m.params.PartitionCount)
	}
	return readError
}

// isErased reports whether content has only zeros, as a file has once its node has erased every pair.
func isErased(content io.Reader) bool {
	buffer := make([]byte, 1<<20)
	for {
		count, err := content.Read(buffer)
		if hasData := bytes.Count(buffer[:count], []byte{0}) < count; hasData || err != nil {
			return !hasData && err == io.EOF
		}
	}
}

// getFinalOutcome combines the cluster's answer in result with what the indexes in the input say.
func (m *importer) getFinalOutcome(result Result) Outcome {
	indexOutcome := m.indexOutcomes[result.Pair.ID]
	if result.Outcome != Failed && indexOutcome == Restorable || result.Outcome == Unknown && indexOutcome == Deleted {
		result.Outcome = indexOutcome
	}
	if result.Outcome == Deleted && m.unrestorableIDs[result.Pair.ID] {
		result.Outcome = Unknown
	}
	return result.Outcome
}

func (m *importer) finishPair(ctx context.Context, result Result) {
	if result.Outcome = m.getFinalOutcome(result); result.Outcome == Unknown {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.unknownResults[result.Pair.ID] = append(m.unknownResults[result.Pair.ID], result)
	} else if ctx.Err() == nil {
		m.reportResult(result)
	}
}

func (m *importer) reportResult(result Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.OnResult(result)
}
