package antientropy

import (
	"bytes"
	"crypto/subtle"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// In format 1, a node of 81d8f49 asks for buckets instead of trie nodes. Without an answer, no handover to it would finish
// during a rolling upgrade. A bucket is the IDs of a partition that have one second byte.
const bucketCount = 256

// listBuckets returns a page of the records of the buckets whose XOR digests differ from peerDigests, which may be empty.
func (s *Syncer) listBuckets(request wire.ListRequest, peerDigests []byte, page *wire.RecordPage) error {
	if size := len(peerDigests); size == 0 {
		peerDigests = make([]byte, bucketCount*store.DigestSize)
	} else if size != bucketCount*store.DigestSize {
		return fmt.Errorf("bucket digests have %d bytes, expected 0 or %d", size, bucketCount*store.DigestSize)
	}
	lock := s.GetPartitionReadLock(request.Partition)
	lock.Lock()
	defer lock.Unlock()
	page.IsSynced = s.Store.IsSynced(request.Partition)
	bucket, after := 0, (*blob.Position)(nil)
	if request.After != nil {
		bucket, after = int(request.After[1]), &blob.Position{ID: *request.After, Key: request.AfterKey}
	}
	for ; bucket < bucketCount; bucket, after = bucket+1, nil {
		entries, digest, err := s.readBucket(request.Partition, byte(bucket))
		if err != nil {
			return err
		} else if digest == store.Digest(peerDigests[bucket*store.DigestSize:]) {
			continue
		}
		for _, entry := range entries {
			hasRoom, err := s.Store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
				if after == nil || blob.ComparePositions(record.GetPosition(), *after) > 0 {
					page.Records = append(page.Records, record)
				}
				return len(page.Records) < wire.MaxPageRecords
			})
			if !hasRoom || err != nil {
				return err
			}
		}
	}
	page.IsLast = true
	return nil
}

// readBucket returns the entries of a bucket in ID order, and their XOR digest.
func (s *Syncer) readBucket(partition int, bucket byte) (entries []store.Entry, digest store.Digest, err error) {
	last := blob.ID(bytes.Repeat([]byte{0xff}, len(blob.ID{})))
	for firstByte := 0; firstByte < 256 && err == nil; firstByte++ {
		first := blob.ID{byte(firstByte), bucket}
		if copy(last[:], first[:2]); s.Params.GetPartition(first) != partition {
			continue
		}
		err = s.Store.ScanEntryRange(partition, first, last, func(entry store.Entry) bool {
			entries = append(entries, entry)
			subtle.XORBytes(digest[:], digest[:], new(entry.GetDigest())[:])
			return true
		})
	}
	return entries, digest, err
}
