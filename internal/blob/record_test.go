package blob

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newSignedRecord() (Record, ed25519.PublicKey) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	record := Record{ID: ID{1}, Size: 2, MetadataHash: Hash{3}, Generation: 4, ExpiresAt: 5, MediaType: 6}
	return record.Sign(key), key.Public().(ed25519.PublicKey)
}

func newReferenceRecord() Record {
	record, _ := newSignedRecord()
	record.Reference, record.Epoch = Reference{Owner: "studio", Name: "trailer/é"}, 7
	return record.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
}

func TestSignatureCoversEveryByte(t *testing.T) {
	record, key := newSignedRecord()
	require.True(t, record.Verify(key))
	require.False(t, record.Verify(nil))
	require.Equal(t, GetWriterKeyID(key), record.WriterKey)
	for _, record := range []Record{record, newReferenceRecord()} {
		var parsed Record
		require.NoError(t, parsed.UnmarshalBinary(record.Bytes()))
		require.Equal(t, record, parsed)
		for offset := range record.GetEncodedSize() {
			data := record.Bytes()
			data[offset] ^= 1
			require.False(t, parsed.UnmarshalBinary(data) == nil && parsed.Verify(key), "offset %d", offset)
			require.Error(t, parsed.UnmarshalBinary(record.Bytes()[:offset]))
		}
	}
}

func TestSupersedesOrdersByGenerationExpiryAndSignature(t *testing.T) {
	ascending := []Record{{ExpiresAt: 1, Signature: [64]byte{9}}, {ExpiresAt: NoExpiry}, {ExpiresAt: NoExpiry, Signature: [64]byte{1}}, {Generation: 1}, {Generation: 2}}
	for i, left := range ascending {
		for j, right := range ascending {
			require.Equal(t, i > j, left.Supersedes(right), "records %d and %d", i, j)
		}
	}
}

func TestRecordIsLiveUntilExpiryOrDeletion(t *testing.T) {
	require.True(t, Record{ExpiresAt: 1000}.IsLive(time.UnixMilli(999)))
	require.False(t, Record{ExpiresAt: 1000}.IsLive(time.UnixMilli(1000)))
	require.False(t, Record{ExpiresAt: NoExpiry, Generation: 1}.IsLive(time.UnixMilli(0)))
}

func FuzzUnmarshalRecord(f *testing.F) {
	record, _ := newSignedRecord()
	f.Add(record.Bytes())
	f.Add(newReferenceRecord().Bytes())
	f.Add(NewIntent(record, 1, false).Bytes())
	f.Add(NewSettlement(newReferenceRecord()).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var parsed Record
		if parsed.UnmarshalBinary(data) == nil {
			require.Equal(t, data, parsed.Bytes())
		}
	})
}

func TestReservationHasItsOwnIDInTheSamePartition(t *testing.T) {
	id, params := ID{200, 100, 3}, Params{PartitionCount: 255}
	reservation := NewReservation(id, Reference{}, 9)
	require.NotEqual(t, id, reservation.ID)
	require.NotEqual(t, id, GetReservationID(reservation.ID))
	require.Equal(t, params.GetPartition(id), params.GetPartition(reservation.ID))
	require.EqualValues(t, 13, reservation.Generation, "format 1 stores generation 6 as 2*6+1")
	require.EqualValues(t, 9, reservation.GetBound(id, Reference{}))
	require.True(t, reservation.IsTombstone() && NewReservation(id, Reference{}, 11).Supersedes(reservation))
}

func FuzzParseID(f *testing.F) {
	f.Add(strings.Repeat("aF", HashSize))
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil {
			require.Equal(t, strings.ToLower(text), id.String())
		}
	})
}
