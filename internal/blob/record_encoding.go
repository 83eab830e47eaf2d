package blob

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
)

// A record of the legacy reference has version 1. Any other has version 2, which adds fields before the signature.
// A record with a Purpose has version 3 for any reference, which is version 2 with the purpose instead of the reservation flag.
const (
	legacyRecordVersion = 1
	recordVersion       = 2
	intentRecordVersion = 3

	commonFieldsSize = 1 + HashSize + 8 + HashSize + 4 + 8 + 1 + 4
	// addedFieldsSize is the reservation flag, the epoch, and the lengths of the owner and the name.
	addedFieldsSize = 1 + 8 + 1 + 2

	// MinRecordSize and MaxRecordSize bound the length of an encoded Record.
	MinRecordSize = commonFieldsSize + ed25519.SignatureSize
	MaxRecordSize = MinRecordSize + addedFieldsSize + MaxOwnerSize + MaxReferenceNameSize
)

func (r Record) getVersion() byte {
	switch {
	case r.Purpose != PurposeNone:
		return intentRecordVersion
	case r.Reference.IsLegacy():
		return legacyRecordVersion
	}
	return recordVersion
}

// GetEncodedSize returns the length of the record's encoding.
func (r Record) GetEncodedSize() int {
	if r.getVersion() == legacyRecordVersion {
		return MinRecordSize
	}
	return MinRecordSize + addedFieldsSize + len(r.Reference.Owner) + len(r.Reference.Name)
}

func (r Reference) appendBinary(data []byte) []byte {
	data = binary.BigEndian.AppendUint16(append(data, byte(len(r.Owner))), uint16(len(r.Name)))
	return append(append(data, r.Owner...), r.Name...)
}

func (r Record) appendBody(data []byte) []byte {
	version := r.getVersion()
	data = append(append(data, version), r.ID[:]...)
	data = binary.BigEndian.AppendUint64(data, uint64(r.Size))
	data = append(data, r.MetadataHash[:]...)
	data = binary.BigEndian.AppendUint32(data, r.Generation)
	data = binary.BigEndian.AppendUint64(data, uint64(r.ExpiresAt))
	data = binary.BigEndian.AppendUint32(append(data, r.MediaType), r.WriterKey)
	if version == legacyRecordVersion {
		return data
	}
	var flags byte
	if r.IsReservation {
		flags = max(1, byte(r.Purpose))
	}
	return r.Reference.appendBinary(binary.BigEndian.AppendUint64(append(data, flags), r.Epoch))
}

// AppendBinary implements encoding.BinaryAppender. It never fails. The reference must be valid.
func (r Record) AppendBinary(data []byte) ([]byte, error) {
	return append(r.appendBody(data), r.Signature[:]...), nil
}

// MarshalBinary implements encoding.BinaryMarshaler. It never fails.
func (r Record) MarshalBinary() ([]byte, error) { return r.Bytes(), nil }

// Bytes returns the encoding of the record.
func (r Record) Bytes() []byte {
	data, _ := r.AppendBinary(make([]byte, 0, r.GetEncodedSize()))
	return data
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It does not check the signature.
func (r *Record) UnmarshalBinary(data []byte) error {
	rest, err := r.DecodePrefix(data)
	if err == nil && len(rest) > 0 {
		err = fmt.Errorf("commit record has %d bytes, expected %d", len(data), len(data)-len(rest))
	}
	return err
}

// DecodePrefix decodes the record at the start of data, and returns what follows it.
func (r *Record) DecodePrefix(data []byte) (rest []byte, err error) {
	if len(data) < MinRecordSize {
		return nil, fmt.Errorf("commit record has %d bytes, expected at least %d", len(data), MinRecordSize)
	}
	size := binary.BigEndian.Uint64(data[33:])
	if size > MaxSize {
		return nil, fmt.Errorf("commit record has size %d, expected at most %d", size, int64(MaxSize))
	}
	*r = Record{
		ID:           ID(data[1:]),
		Size:         int64(size),
		MetadataHash: Hash(data[41:]),
		Generation:   binary.BigEndian.Uint32(data[73:]),
		ExpiresAt:    int64(binary.BigEndian.Uint64(data[77:])),
		MediaType:    data[85],
		WriterKey:    binary.BigEndian.Uint32(data[86:]),
	}
	switch rest = data[commonFieldsSize:]; data[0] {
	case legacyRecordVersion:
	case recordVersion, intentRecordVersion:
		if rest, err = r.decodeAddedFields(data[0], rest); err != nil {
			return nil, err
		}
	default:
		return nil, fmt.Errorf("commit record has version %d, expected at most %d; upgrade this program",
			data[0], intentRecordVersion)
	}
	return rest[copy(r.Signature[:], rest):], nil
}

// decodeAddedFields returns the data that follows those fields, which is at least a signature.
func (r *Record) decodeAddedFields(version byte, data []byte) (rest []byte, err error) {
	ownerEnd := addedFieldsSize + int(data[9])
	nameEnd := ownerEnd + int(binary.BigEndian.Uint16(data[10:]))
	if len(data) < nameEnd+ed25519.SignatureSize {
		return nil, fmt.Errorf("commit record lacks %d bytes", nameEnd+ed25519.SignatureSize-len(data))
	}
	r.IsReservation, r.Epoch = data[0] == 1, binary.BigEndian.Uint64(data[1:])
	r.Reference = Reference{Owner: string(data[addedFieldsSize:ownerEnd]), Name: string(data[ownerEnd:nameEnd])}
	isValid := data[0] <= 1 && !r.Reference.IsLegacy() && (r.Reference != AllReferences || r.IsTombstone())
	if version == intentRecordVersion {
		r.IsReservation, r.Purpose = true, Purpose(data[0])
		isValid = r.Purpose == PurposeSettlement || r.Reference != AllReferences && (r.Purpose == PurposeIntent || r.Purpose == PurposeWithdrawal)
	}
	if !isValid {
		return nil, fmt.Errorf("commit record of version %d has invalid flags %d, reference %+v or generation %d",
			version, data[0], r.Reference, r.Generation)
	}
	return data[nameEnd:], r.Reference.Validate()
}
