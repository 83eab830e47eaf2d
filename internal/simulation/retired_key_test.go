package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

func (s script) retireWriterKey() {
	s.applyChange(control.Change{RetireWriterKeys: []uint32{blob.GetWriterKeyID(getPublicKey(s.writer.writerKey))}})
}

// plantRecord restarts a node with records, signed by the writer, in its index.
func (s script) plantRecord(name rune, records ...blob.Record) {
	n := s.getNode(name)
	require.True(s.t, n.chargeDisk())
	n.stop()
	opened, err := store.Open(store.Config{FS: n.disk.memory, Directory: storeDirectory, Params: s.params})
	require.NoError(s.t, err)
	for index := range records {
		records[index] = records[index].Sign(s.writer.writerKey)
	}
	changed, err := opened.MergeRecords(records...)
	require.NoError(s.t, err)
	require.Len(s.t, changed, len(records))
	require.NoError(s.t, opened.Sync())
	require.NoError(s.t, opened.Close())
	n.start()
}

func (s script) getRecords(name rune, b *blobHistory) []blob.Record {
	return s.auditDisks()[committee.NodeID(name)].entries[b.id].records
}

func TestRecordOfARetiredKeyDoesNotSpreadFromOneNode(t *testing.T) {
	for name, forge := range map[string]func(*blob.Record){
		"tombstone": func(record *blob.Record) { record.Generation = 2 },
		"expired":   func(record *blob.Record) { record.Generation, record.ExpiresAt = 3, time.Now().UnixMilli() },
		"metadata":  func(record *blob.Record) { record.Generation, record.MetadataHash = 3, blob.Hash{1} },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.retireWriterKey()
				s.advanceTime(time.Second)
				certified := s.getRecords('A', b)
				forged := certified[0]
				forge(&forged)
				s.plantRecord('A', forged)
				s.advanceTime(2 * time.Minute)
				// A is now the voter and the source of a new owner.
				s.moveSlots("A", "E")
				s.waitForState('E', control.NodeActive)
				s.waitForState('A', control.NodeStandby)
				for _, name := range "BCDE" {
					require.Equal(t, certified, s.getRecords(name, b), "node %c", name)
					require.True(t, s.holdsPair(name, b), "node %c", name)
				}
				require.Equal(t, http.StatusOK, s.reader.readBlob(b))
			})
		})
	}
}

// requireTombstoneRefuted gives A a tombstone of a retired key while the nodes in silent are down.
func (s script) requireTombstoneRefuted(silent string) {
	b := s.storeBlob(0)
	s.retireWriterKey()
	s.advanceTime(time.Second)
	certified := s.getRecords('A', b)
	tombstone := certified[0]
	tombstone.Generation = 2
	for _, name := range silent {
		s.getNode(name).stop()
	}
	s.plantRecord('A', tombstone)
	s.advanceTime(time.Minute)
	require.Equal(s.t, certified, s.getRecords('B', b))
	s.finishScript(b)
}

func TestRecordOfARetiredKeyDoesNotSpreadInAnOutage(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) { s.requireTombstoneRefuted("CD") })
}

func TestRecordOfARetiredKeyDoesNotSpreadWhileAQuorumNeedsItsHolder(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) { s.requireTombstoneRefuted("D") })
}

func TestHolderReplacesARefutedRecord(t *testing.T) {
	for name, forge := range map[string]func(*blob.Record){
		"tombstone":                   func(record *blob.Record) { record.Generation = 2 },
		"tombstone of all references": func(record *blob.Record) { record.Generation, record.Reference = 2, blob.AllReferences },
		"extension":                   func(record *blob.Record) { record.ExpiresAt = blob.NoExpiry },
		"reference":                   func(record *blob.Record) { record.Reference = blob.Reference{Owner: "other"} },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(time.Hour)
				s.retireWriterKey()
				s.advanceTime(time.Second)
				certified := s.getRecords('A', b)
				refuted := certified[0]
				forge(&refuted)
				s.plantRecord('A', refuted)
				s.advanceTime(time.Minute)
				for _, name := range "ABCD" {
					require.Equal(t, certified, s.getRecords(name, b), "node %c", name)
					require.True(t, s.holdsPair(name, b), "node %c", name)
				}
			})
		})
	}
}

// The records are certified by A, B and C. While C is down, E and F replace the only other nodes that have them.
func TestCertifiedRecordsOfARetiredKeySurviveHandovers(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		deleted := s.storeBlob(0)
		s.advanceTime(time.Second)
		s.getNode('D').stop()
		saved := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
		s.retireWriterKey()
		s.getNode('C').pause()
		s.getNode('D').start()
		s.waitForState('D', control.NodeActive)
		for _, move := range []string{"AE", "BF"} {
			s.moveSlots(move[:1], move[1:])
			s.waitForState(rune(move[1]), control.NodeActive)
			s.waitForState(rune(move[0]), control.NodeStandby)
		}
		s.advanceTime(time.Minute)
		require.Equal(t, http.StatusOK, s.reader.readBlob(saved))
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(deleted))
		for _, name := range "DEF" {
			require.True(t, s.getRecords(name, deleted)[0].IsTombstone(), "node %c", name)
		}
	})
}

// B answers first, with a record that states another size.
func TestRetiredKeyCannotForgeTheSizeOfARead(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.retireWriterKey()
		s.advanceTime(time.Second)
		forged := b.certificates[0].Record
		forged.Size, forged.ExpiresAt = 2*forged.Size, blob.NoExpiry
		s.plantRecord('B', forged)
		s.advanceTime(10 * time.Second)
		s.answerFirst("B", wire.MethodRead, func(message) bool { return false })
		for range 10 {
			for _, kind := range []history.Kind{history.Head, history.Get} {
				require.Equal(t, http.StatusOK, s.reader.sendOperation(b, history.Operation{Kind: kind}))
			}
			header := http.Header{"Range": {"bytes=0-9"}}
			_, response := s.reader.sendRequest(http.MethodGet, "/v1/blobs/"+b.id.String(), nil, header)
			require.Equal(t, "bytes 0-9/3000", response.Header().Get("Content-Range"))
			s.advanceTime(10 * time.Second)
		}
	})
}

func TestRetiredKeyCannotRestartAWriteForever(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.retireWriterKey()
		s.advanceTime(time.Second)
		s.getNode('A').lies.Store(lieRisingBound)
		for _, method := range []uint8{wire.MethodLookup, wire.MethodCommit} {
			s.answerFirst("A", method, func(message) bool { return false })
			require.Equal(t, http.StatusOK, s.reader.extendBlob(b, 2*time.Hour))
			require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
			require.Equal(t, http.StatusCreated, s.reader.putBlob(b, time.Hour))
		}
		s.finishScript(b)
	})
}
