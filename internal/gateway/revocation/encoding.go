package revocation

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/wire/lease"
)

// Every call names every partition, so cursors and pages are packed as unsigned varints. With 4,096 partitions, CBOR maps
// would take a collector of 2,000 gateways over 4 cores.

// maxPageAge is the highest Age that a page can state. No table of that age confirms a lease.
const maxPageAge = 24 * time.Hour

var errInvalidEncoding = errors.New("the cursors or pages of the revocation tables are malformed")

// varintReader returns zeros after an error.
type varintReader struct {
	data []byte
	err  error
}

func (r *varintReader) readValue() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.data, r.err = nil, errInvalidEncoding
		return 0
	}
	r.data = r.data[size:]
	return value
}

// appendPage appends 0 if page is nil. Otherwise it appends 1 more than the number of revocations, the cursor, the first epoch,
// the age in milliseconds, rounded up, and the key and epoch of each revocation.
func appendPage(data []byte, page *lease.Page) []byte {
	if page == nil || page.Age >= maxPageAge {
		return append(data, 0)
	}
	milliseconds := (max(page.Age, 0) + time.Millisecond - 1).Milliseconds()
	for _, value := range [...]uint64{uint64(len(page.Revocations) + 1), page.Cursor, page.MinEpoch, uint64(milliseconds)} {
		data = binary.AppendUvarint(data, value)
	}
	for _, revocation := range page.Revocations {
		data = binary.AppendUvarint(binary.AppendUvarint(data, revocation.BlobKey), revocation.Epoch)
	}
	return data
}

// readPage is the inverse of appendPage. isSent is false after an error.
func (r *varintReader) readPage() (page lease.Page, isSent bool) {
	count := r.readValue()
	if count == 0 {
		return page, false
	} else if count-1 > lease.MaxRevocationCount {
		r.data, r.err = nil, errInvalidEncoding
		return page, false
	}
	page.Cursor, page.MinEpoch = r.readValue(), r.readValue()
	page.Age = time.Duration(min(r.readValue(), uint64(maxPageAge.Milliseconds()))) * time.Millisecond
	for ; count > 1 && r.err == nil; count-- {
		page.Revocations = append(page.Revocations, lease.Revocation{BlobKey: r.readValue(), Epoch: r.readValue()})
	}
	return page, r.err == nil
}
