// Package tlsrecord protects the records of a TLS 1.3 connection (RFC 8446, section 5) after crypto/tls has completed its
// handshake. It does no I/O.
//
// It exists for speed: crypto/tls offers no way to replace its cipher or its buffers, which took a sixth of a read's CPU
// time; see journal/record-layer.md. It implements what two Gimbal processes send to each other: application data and
// key updates that request no reply, without padding. Any other record is an error.
package tlsrecord

import (
	"bytes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// HeaderSize is the length of a record's header.
	HeaderSize = 5
	// MaxRecordSize is the length of the longest record of the protocol, with its header.
	MaxRecordSize = HeaderSize + maxContentSize + 256

	maxContentSize = 1 << 14
	nonceSize      = 12
	tagSize        = 16
	recordOverhead = HeaderSize + 1 + tagSize
	// maxRecordsPerKey is below the limit of 2^24.5 for AES-GCM (RFC 8446, section 5.5).
	maxRecordsPerKey = 1 << 23

	typeAlert, typeHandshake, typeApplicationData = 21, 22, 23
)

// keyUpdate is the handshake message KeyUpdate with update_not_requested.
var keyUpdate = []byte{24, 0, 0, 1, 0}

// GetRecordSize returns the length of the record at the start of data, or HeaderSize if its header is incomplete.
func GetRecordSize(data []byte) int {
	if len(data) < HeaderSize {
		return HeaderSize
	}
	return HeaderSize + int(binary.BigEndian.Uint16(data[3:]))
}

// GetMaxSealedSize returns the most that Seal appends for size bytes.
func GetMaxSealedSize(size int) int {
	return size + (size/maxContentSize+2)*recordOverhead + len(keyUpdate)
}

// Cipher is one direction of a connection. It is not safe for concurrent use.
type Cipher struct {
	suite          suite
	secret         []byte
	aead           cipher.AEAD
	iv, nonce      [nonceSize]byte
	sequenceNumber uint64
}

// Seal appends to output the records that carry data.
func (c *Cipher) Seal(output, data []byte) ([]byte, error) {
	if c.sequenceNumber >= maxRecordsPerKey {
		output = c.sealRecord(output, typeHandshake, keyUpdate)
		if err := c.updateKey(); err != nil {
			return nil, err
		}
	}
	for content := range slices.Chunk(data, maxContentSize) {
		output = c.sealRecord(output, typeApplicationData, content)
	}
	return output, nil
}

func (c *Cipher) sealRecord(output []byte, contentType byte, content []byte) []byte {
	output = binary.BigEndian.AppendUint16(append(output, typeApplicationData, 3, 3), uint16(len(content)+1+tagSize))
	start := len(output)
	output = append(append(output, content...), contentType)
	return c.aead.Seal(output[:start], c.takeNonce(), output[start:], output[start-HeaderSize:start])
}

// Open decrypts one whole record in place and returns its application data, which may be empty. After an error, the
// connection is unusable.
func (c *Cipher) Open(record []byte) ([]byte, error) {
	if len(record) < recordOverhead || len(record) > recordOverhead+maxContentSize || record[0] != typeApplicationData {
		return nil, fmt.Errorf("tls: record of %d bytes has an invalid length or is not encrypted", len(record))
	}
	body := record[HeaderSize:]
	plaintext, err := c.aead.Open(body[:0], c.takeNonce(), body, record[:HeaderSize])
	if err != nil {
		return nil, fmt.Errorf("tls: record %d: %w", c.sequenceNumber-1, err)
	}
	content, contentType := plaintext[:len(plaintext)-1], plaintext[len(plaintext)-1]
	switch {
	case contentType == typeApplicationData:
		return content, nil
	case contentType == typeHandshake && bytes.Equal(content, keyUpdate):
		return nil, c.updateKey()
	case contentType == typeAlert && len(content) == 2:
		return nil, fmt.Errorf("remote error: %w", tls.AlertError(content[1]))
	}
	return nil, fmt.Errorf("tls: unexpected record with content type %d and %d bytes", contentType, len(content))
}

// takeNonce returns the nonce of the next record, which is valid until the next call.
func (c *Cipher) takeNonce() []byte {
	c.nonce = c.iv
	binary.BigEndian.PutUint64(c.nonce[4:], binary.BigEndian.Uint64(c.iv[4:])^c.sequenceNumber)
	c.sequenceNumber++
	return c.nonce[:]
}
