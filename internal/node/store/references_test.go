package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// recordModel is the records of one blob, merged naively.
type recordModel map[blob.RecordKey]blob.Record

func (m recordModel) mergeRecord(record blob.Record) (isChanged bool) {
	for key, stored := range m {
		if stored.Obsoletes(record) || key == record.GetKey() && !record.Supersedes(stored) {
			return false
		}
	}
	maps.DeleteFunc(m, func(_ blob.RecordKey, stored blob.Record) bool { return record.Obsoletes(stored) })
	m[record.GetKey()] = record
	return true
}

func (m recordModel) listRecords() []blob.Record {
	return slices.SortedFunc(maps.Values(m), func(a, b blob.Record) int {
		return blob.ComparePositions(a.GetPosition(), b.GetPosition())
	})
}

// findLatestExpiry returns 0 if no record is counted.
func (m recordModel) findLatestExpiry(isCounted func(blob.Record) bool) (expiresAt int64) {
	for _, record := range m {
		if !record.IsTombstone() && isCounted(record) {
			expiresAt = max(expiresAt, record.ExpiresAt)
		}
	}
	return expiresAt
}

var modelReferences = []blob.Reference{
	{}, blob.AllReferences, {Owner: "a"}, {Owner: "a", Name: "1"}, {Owner: "b"}, {Owner: "b", Name: "1"},
}

func drawRecord(random *rand.Rand, id blob.ID, step int) blob.Record {
	record := blob.Record{ID: id, Reference: modelReferences[random.IntN(len(modelReferences))], ExpiresAt: 1 + random.Int64N(9)}
	rank := blob.Rank(step/8 + random.IntN(6))
	if record.Reference == blob.AllReferences {
		rank = (rank / 2).RaiseToKind(blob.KindTombstone)
	}
	record.IsReservation = !record.Reference.IsLegacy() && random.IntN(4) == 0
	if record = record.WithRank(rank); random.IntN(3) == 0 {
		intent := blob.NewIntent(record, 1+random.Uint64N(3), random.IntN(4) == 0 && !record.Reference.IsLegacy())
		choices := []blob.Record{blob.NewSettlement(record), intent, intent, blob.NewWithdrawal(intent)}
		if record = choices[0]; record.Reference != blob.AllReferences {
			record = choices[random.IntN(len(choices))]
		}
	}
	for index := range DigestSize {
		record.Signature[index] = byte(random.Uint32())
	}
	return record.WithRank(rank)
}

// requireOpenIntent requires that found is an open intent that matches, and is nil only if m has none.
func (m recordModel) requireOpenIntent(t *testing.T, found *blob.Record, now time.Time, matches func(blob.Record) bool) {
	expected := slices.DeleteFunc(m.listRecords(), func(record blob.Record) bool {
		return record.Purpose != blob.PurposeIntent || record.IsExpired(now) || !matches(record)
	})
	if found == nil {
		require.Empty(t, expected)
	} else {
		require.Contains(t, expected, *found)
	}
}

func (m recordModel) requireMatch(t *testing.T, s *Store, id blob.ID) {
	stored, err := s.ListRecords(0, "", nil, len(m)+1)
	require.NoError(t, err)
	require.True(t, slices.Equal(m.listRecords(), stored), "stored %v, expected %v", stored, m.listRecords())
	var digest Digest
	for index, record := range stored {
		digest.toggleRecord(&record)
		remaining, err := s.ListRecords(0, "", new(record.GetPosition()), len(m))
		require.NoError(t, err)
		require.Len(t, remaining, len(stored)-index-1)
	}
	require.Equal(t, digest, s.GetDigest(0))
	require.Equal(t, len(m), s.GetRecordCount(0))

	now := time.UnixMilli(4)
	for _, audience := range []string{"", "a", "c"} {
		entry, visible, err := s.FindVisibleRecord(id, audience, now)
		require.NoError(t, err)
		if latest := m.findLatestExpiry(func(blob.Record) bool { return true }); latest > 0 {
			require.False(t, entry.Record.IsTombstone())
			require.Equal(t, latest, entry.Record.ExpiresAt)
		}
		intent, err := s.FindOpenIntent(entry, audience, now)
		require.NoError(t, err)
		m.requireOpenIntent(t, intent, now, func(record blob.Record) bool {
			return slices.Contains([]string{"", audience}, record.GetIntentAudience())
		})
		expected := m.findLatestExpiry(func(record blob.Record) bool { return record.IsVisibleTo("") && record.IsLive(now) })
		isPrivate := expected == 0
		if isPrivate {
			expected = m.findLatestExpiry(func(record blob.Record) bool { return record.IsVisibleTo(audience) && record.IsLive(now) })
		}
		if require.Equal(t, expected > 0, visible != nil); visible != nil {
			require.True(t, visible.IsVisibleTo(audience))
			require.Equal(t, []any{expected, isPrivate}, []any{visible.ExpiresAt, visible.IsPrivate()})
		}
	}
	for _, reference := range modelReferences {
		state, err := s.GetReference(id, reference)
		require.NoError(t, err)
		intent, err := s.FindOpenIntentOfReference(state.Entry, reference, now)
		require.NoError(t, err)
		m.requireOpenIntent(t, intent, now, func(record blob.Record) bool { return record.Reference == reference })
		var expected, actual blob.Rank
		for _, record := range m {
			expected = max(expected, record.GetBound(id, reference))
		}
		if state.Bound != nil {
			actual = state.Bound.GetBound(id, reference)
		}
		require.Equal(t, expected, actual)
		if record, isStored := m[reference.GetKey()]; isStored {
			require.Equal(t, &record, state.Record)
		}
	}
}

func TestRecordsOfOneBlobMatchTheModelAcrossFlushesAndCrashes(t *testing.T) {
	for seed := range uint64(20) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			random, id, model := rand.New(rand.NewPCG(seed, 0)), blob.ID{0, 7}, recordModel{}
			for step := range 80 {
				record := drawRecord(random, id, step)
				changed, err := f.MergeRecords(record)
				require.NoError(t, err)
				require.Equal(t, model.mergeRecord(record), len(changed) == 1, "seed %d, step %d", seed, step)
				switch choice := random.IntN(30); {
				case choice < 6:
					require.NoError(t, f.Sync())
				case choice == 6:
					require.NoError(t, f.Sync())
					f.crashStore()
					f.startStore()
				case choice == 7:
					require.NoError(t, f.DropIndex(0))
					clear(model)
				case choice < 12 && (record.GetRank() == 0 || record.Purpose != blob.PurposeNone) && len(changed) == 1:
					require.NoError(t, f.DeleteRecord(record))
					delete(model, record.GetKey())
				}
				model.requireMatch(t, f.Store, id)
			}
		})
	}
}

func TestLookupThatASettlementOvertakesFindsNoAbsence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		record := blob.Record{ID: blob.ID{0, 7}, Reference: blob.Reference{Owner: "a"}, ExpiresAt: 9, Signature: [64]byte{1}}
		_, err := f.MergeRecords(blob.Record{ID: record.ID, ExpiresAt: 1}, blob.NewIntent(record, 1, false))
		require.NoError(t, err)
		observed, err := f.GetEntry(record.ID)
		require.NoError(t, err)
		_, err = f.MergeRecords(record, blob.NewSettlement(record))
		require.NoError(t, err)
		_, err = f.FindOpenIntent(observed, "", time.UnixMilli(4))
		require.ErrorIs(t, err, ErrRecordsChanged)
		_, err = f.FindOpenIntentOfReference(observed, record.Reference, time.UnixMilli(4))
		require.ErrorIs(t, err, ErrRecordsChanged)
	})
}

// BenchmarkFindVisibleRecord compares blobs with 1 and 100,000 references, for a public and a private read.
func BenchmarkFindVisibleRecord(b *testing.B) {
	for _, referenceCount := range []int{1, 100_000} {
		for kind, audience := range []string{blob.KindPublic: "", blob.KindPrivate: "owner 0"} {
			s, err := Open(Config{FS: vfs.Default, Directory: b.TempDir(), Params: testParams})
			require.NoError(b, err)
			for index := range referenceCount {
				reference := blob.Reference{Owner: fmt.Sprint("owner ", index)}
				_, err := s.MergeRecords(blob.Record{Reference: reference, Generation: uint32(kind), ExpiresAt: blob.NoExpiry})
				require.NoError(b, err)
			}
			require.NoError(b, s.Sync())
			b.Run(fmt.Sprintf("references=%d/private=%t", referenceCount, audience != ""), func(b *testing.B) {
				for b.Loop() {
					if _, record, _ := s.FindVisibleRecord(blob.ID{}, audience, time.Time{}); record == nil {
						b.Fatal("no visible record")
					}
				}
			})
			require.NoError(b, s.Close())
		}
	}
}
