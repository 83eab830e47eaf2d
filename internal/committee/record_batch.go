package committee

import (
	"crypto/ed25519"

	"github.com/vanterra/gimbal/internal/blob"
)

// minBatchSize is the number of records from which a batch is cheaper than single checks.
const minBatchSize = 4

// GetWriterPublicKey returns the writer key with the given ID, also a retired one, or nil.
func (c *Committee) GetWriterPublicKey(id uint32) ed25519.PublicKey {
	return c.writerKeys[id].PublicKey
}

// VerifyRecords is VerifyRecord for several records. It returns the error of the first that is invalid.
func (c *Committee) VerifyRecords(records []blob.Record) error {
	if len(records) >= minBatchSize && blob.VerifyRecords(records, c.GetWriterPublicKey) {
		return nil
	}
	for _, record := range records {
		if err := c.VerifyRecord(record); err != nil {
			return err
		}
	}
	return nil
}
