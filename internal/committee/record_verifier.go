package committee

import (
	"runtime"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
)

// RecordVerifier checks the records of concurrent callers as one batch. The zero value is ready for use.
type RecordVerifier struct {
	mutex sync.Mutex
	open  *recordBatch // accepts further records, unless it is nil
}

type recordBatch struct {
	committee *Committee
	records   []blob.Record
	isValid   bool
	isDone    chan struct{} // closed once isValid is final
}

// VerifyRecords is c.VerifyRecords. It waits only for the goroutines that are ready to run.
func (v *RecordVerifier) VerifyRecords(c *Committee, records []blob.Record) error {
	if len(records) >= minBatchSize {
		return c.VerifyRecords(records)
	}
	batch, isFirst := v.joinBatch(c, records)
	if isFirst {
		runtime.Gosched()
		v.closeBatch(batch)
		// The callers of a smaller batch check their own records, in parallel.
		batch.isValid = len(batch.records) >= minBatchSize && blob.VerifyRecords(batch.records, c.GetWriterPublicKey)
		close(batch.isDone)
	}
	if <-batch.isDone; batch.isValid {
		return nil
	}
	return c.VerifyRecords(records)
}

func (v *RecordVerifier) joinBatch(c *Committee, records []blob.Record) (_ *recordBatch, isFirst bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if isFirst = v.open == nil || v.open.committee != c; isFirst {
		v.open = &recordBatch{committee: c, isDone: make(chan struct{})}
	}
	v.open.records = append(v.open.records, records...)
	return v.open, isFirst
}

func (v *RecordVerifier) closeBatch(batch *recordBatch) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.open == batch {
		v.open = nil
	}
}
