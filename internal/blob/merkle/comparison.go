package merkle

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// MaxQueryCount is the most queries in one request.
	MaxQueryCount = 256
	// A reply ends with the answer that brings it to replyRecordCount records, each branch counting as
	// branchRecordCount. One answer has at most replyRecordCount.
	replyRecordCount  = 1024
	branchRecordCount = 3
	// fingerprintSize is the length of the prefix of its signature by which a query names a record.
	fingerprintSize = 8
)

// ErrInvalidReply marks a reply that no correct index gives.
var ErrInvalidReply = errors.New("invalid reply")

// Index is the records of several partitions.
type Index interface {
	GetNode(partition int, prefix Prefix) (Node, error)
	// ListRecords is the Source of partition.
	ListRecords(partition int, prefix Prefix, after *blob.Position, limit int) ([]blob.Record, error)
	GetRecordCount(partition int) int
}

// Query asks for the records of a prefix that the sender lacks.
type Query struct {
	_         struct{} `cbor:",toarray"`
	Partition int
	Prefix    Prefix
	// Hash is that of the sender's records, or nil if it has none.
	Hash *blob.Hash
	// Fingerprints names the sender's records, unless it has more than MaxLeafRecords.
	Fingerprints []byte
}

// Branch answers the query with index QueryIndex, if its prefix has too many records to list.
type Branch struct {
	_          struct{} `cbor:",toarray"`
	QueryIndex int
	Prefix     Prefix
	Children   []blob.Hash
}

// Reply answers the first AnswerCount queries of a request.
type Reply struct {
	AnswerCount int
	Records     []blob.Record
	Branches    []Branch
}

// AnswerQueries answers at least one of queries, whose partitions must exist.
func AnswerQueries(index Index, queries []Query) (reply Reply, err error) {
	for reply.AnswerCount < len(queries) && len(reply.Records)+branchRecordCount*len(reply.Branches) < replyRecordCount {
		if err := reply.addAnswer(index, queries[reply.AnswerCount]); err != nil {
			return Reply{}, err
		}
		reply.AnswerCount++
	}
	return reply, nil
}

func (r *Reply) addAnswer(index Index, query Query) error {
	if !query.Prefix.IsValid() || len(query.Fingerprints) > MaxLeafRecords*fingerprintSize {
		return fmt.Errorf(
			"query has the invalid prefix %.100q, or %d fingerprint bytes",
			query.Prefix,
			len(query.Fingerprints),
		)
	}
	limit := MaxLeafRecords
	if query.Hash == nil {
		limit = replyRecordCount
	}
	for {
		node, err := index.GetNode(query.Partition, query.Prefix)
		if err != nil || node.Count == 0 || query.Hash != nil && node.Hash == *query.Hash {
			return err
		}
		if node.Count > limit {
			r.Branches = append(
				r.Branches,
				Branch{QueryIndex: r.AnswerCount, Prefix: node.Prefix, Children: node.Children},
			)
			return nil
		}
		// If the prefix has outgrown the limit since GetNode, it now has a branch.
		records, err := index.ListRecords(query.Partition, query.Prefix, nil, limit+1)
		if err != nil || len(records) <= limit {
			r.Records = append(r.Records, slices.DeleteFunc(records, query.namesRecord)...)
			return err
		}
	}
}

func (q Query) namesRecord(record blob.Record) bool {
	for fingerprint := range slices.Chunk(q.Fingerprints, fingerprintSize) {
		if bytes.Equal(fingerprint, record.Signature[:fingerprintSize]) {
			return true
		}
	}
	return false
}

// Comparison descends into the prefixes in which a peer's index differs from the local one. Its user sends the
// result of GetQueries, merges the records of the reply and calls AddReply, until there is no query. The local
// index then has every record that the peer had at the start, or one that replaces it.
type Comparison struct {
	local Index
	// pending is a stack, which makes the descent depth first and in order of position.
	pending []pendingPrefix
	queried []pendingPrefix
	// branchCounts is, by partition, the branches that the peer has sent.
	branchCounts map[int]int
}

type pendingPrefix struct {
	query Query
	// peerHash is zero if it is unknown.
	peerHash blob.Hash
	// wasQueried means that query is complete, and that an earlier reply ended before it.
	wasQueried bool
}

// NewComparison compares partitions of local with those of one peer.
func NewComparison(local Index, partitions ...int) *Comparison {
	c := &Comparison{local: local, branchCounts: map[int]int{}}
	for _, partition := range slices.Backward(partitions) {
		c.pending = append(c.pending, pendingPrefix{query: Query{Partition: partition}})
	}
	return c
}

// NewPrefixComparison compares the records of one prefix of partition.
func NewPrefixComparison(local Index, partition int, prefix Prefix) *Comparison {
	c := NewComparison(local, partition)
	c.pending[0].query.Prefix = prefix
	return c
}

// GetQueries returns the next request, which is empty when the comparison is complete.
func (c *Comparison) GetQueries() (queries []Query, _ error) {
	for len(c.pending) > 0 && len(queries) < MaxQueryCount {
		next := c.pending[len(c.pending)-1]
		if c.pending = c.pending[:len(c.pending)-1]; !next.wasQueried {
			if isEqual, err := c.describeLocalRecords(&next); err != nil {
				return nil, err
			} else if isEqual {
				continue
			}
		}
		next.wasQueried = true
		queries, c.queried = append(queries, next.query), append(c.queried, next)
	}
	return queries, nil
}

// describeLocalRecords completes the query of pending, unless the local records are those of the peer.
func (c *Comparison) describeLocalRecords(pending *pendingPrefix) (isEqual bool, _ error) {
	query := &pending.query
	node, err := c.local.GetNode(query.Partition, query.Prefix)
	if err != nil || node.Count == 0 || node.Hash == pending.peerHash {
		return node.Count > 0, err
	}
	if query.Hash = &node.Hash; node.Count > MaxLeafRecords {
		return false, nil
	}
	records, err := c.local.ListRecords(query.Partition, query.Prefix, nil, MaxLeafRecords)
	for index := range records {
		query.Fingerprints = append(query.Fingerprints, records[index].Signature[:fingerprintSize]...)
	}
	return false, err
}

// AddReply takes the reply to the last queries.
func (c *Comparison) AddReply(reply Reply) error {
	if reply.AnswerCount < 1 || reply.AnswerCount > len(c.queried) || len(reply.Branches) > reply.AnswerCount {
		return fmt.Errorf("%w: %d answers and %d branches for %d queries",
			ErrInvalidReply, reply.AnswerCount, len(reply.Branches), len(c.queried))
	}
	for _, unanswered := range slices.Backward(c.queried[reply.AnswerCount:]) {
		c.pending = append(c.pending, unanswered)
	}
	for _, branch := range slices.Backward(reply.Branches) {
		if err := c.addBranch(c.queried[:reply.AnswerCount], branch); err != nil {
			return err
		}
	}
	c.queried = c.queried[:0]
	return nil
}

func (c *Comparison) addBranch(answered []pendingPrefix, branch Branch) error {
	if branch.QueryIndex < 0 || branch.QueryIndex >= len(answered) || len(branch.Children) != ChildCount ||
		!(branch.Prefix + "0").IsValid() || !answered[branch.QueryIndex].query.Prefix.includesPrefix(branch.Prefix) {
		return fmt.Errorf("%w: branch %.100q of query %d", ErrInvalidReply, branch.Prefix, branch.QueryIndex)
	}
	// A trie has fewer branches than records, and only those on the paths to the current queries precede theirs.
	// Without this limit, a peer could make up branches forever.
	partition := answered[branch.QueryIndex].query.Partition
	if c.branchCounts[partition]++; c.branchCounts[partition] > MaxQueryCount*maxDigitCount+c.local.GetRecordCount(
		partition,
	) {
		return fmt.Errorf(
			"%w: partition %d has %d branches without records",
			ErrInvalidReply,
			partition,
			c.branchCounts[partition],
		)
	}
	for digit, hash := range slices.Backward(branch.Children) {
		if hash != (blob.Hash{}) {
			query := Query{Partition: partition, Prefix: branch.Prefix.getChild(digit)}
			c.pending = append(c.pending, pendingPrefix{query: query, peerHash: hash})
		}
	}
	return nil
}
