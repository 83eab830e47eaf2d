// Package merkle hashes a partition's records in a trie over their positions, and finds the records that
// one index lacks of another by comparing the two tries. It does no I/O of its own.
package merkle

import (
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// MaxLeafRecords is the most records that are hashed together. A prefix with more has children.
	MaxLeafRecords = 64
	loadPageSize   = 1024
)

// The first byte of a hash's input.
const (
	leafDomain = iota
	branchDomain
)

// Source returns, in order, the first limit records of prefix whose position is above after, which may be nil.
type Source func(prefix Prefix, after *blob.Position, limit int) ([]blob.Record, error)

// Node describes the records of one prefix. It depends only on those records.
type Node struct {
	// Hash is zero if Count is.
	Hash  blob.Hash
	Count int
	// If Count exceeds MaxLeafRecords, Prefix is the longest that the records share, and Children has the
	// hash of each prefix that is one digit longer.
	Prefix   Prefix
	Children []blob.Hash
}

// Trie caches the nodes of one set of records. The zero value has cached none. It is not safe for concurrent use.
type Trie struct{ root subtree }

type subtree struct {
	hash blob.Hash
	// branch is nil in a leaf. Otherwise every record of the subtree has its prefix.
	branch *branch
	count  int32
	// isCurrent means that hash and count are those of the source's records.
	isCurrent bool
}

type branch struct {
	prefix   Prefix
	children [ChildCount]subtree
}

// InvalidatePosition must be called when the record at position is added, replaced or removed.
func (t *Trie) InvalidatePosition(position blob.Position) {
	for tree := &t.root; ; tree = &tree.branch.children[getPositionDigit(&position, len(tree.branch.prefix))] {
		tree.isCurrent = false
		if tree.branch == nil || !tree.branch.prefix.containsPosition(&position) {
			tree.branch = nil
			return
		}
	}
}

// GetNode returns the node of prefix, which must be valid. It reads only the leaves that have changed.
func (t *Trie) GetNode(source Source, prefix Prefix) (Node, error) {
	tree, treePrefix := &t.root, Prefix("")
	for {
		if tree.branch == nil || prefix.includesPrefix(tree.branch.prefix) {
			if err := tree.refreshHash(source, treePrefix); err != nil {
				return Node{}, err
			}
		}
		switch {
		case tree.branch == nil && tree.count > 0 && prefix != treePrefix:
			var part subtree
			err := part.refreshHash(source, prefix)
			return part.getNode(), err
		case tree.branch == nil || prefix.includesPrefix(tree.branch.prefix):
			return tree.getNode(), nil
		case !tree.branch.prefix.includesPrefix(prefix):
			return Node{}, nil
		}
		length := len(tree.branch.prefix)
		tree, treePrefix = &tree.branch.children[prefix.getDigit(length)], prefix[:length+1]
	}
}

func (t *subtree) getNode() Node {
	node := Node{Hash: t.hash, Count: int(t.count)}
	if t.branch != nil {
		node.Prefix, node.Children = t.branch.prefix, make([]blob.Hash, ChildCount)
		for digit := range node.Children {
			node.Children[digit] = t.branch.children[digit].hash
		}
	}
	return node
}

// refreshHash makes the subtree of prefix current.
func (t *subtree) refreshHash(source Source, prefix Prefix) error {
	if t.isCurrent {
		return nil
	}
	if parent := t.branch; parent != nil {
		for digit := range parent.children {
			if err := parent.children[digit].refreshHash(source, parent.prefix.getChild(digit)); err != nil {
				return err
			}
		}
		if joined := joinChildren(parent); joined.count > MaxLeafRecords {
			*t = joined
			return nil
		}
	}
	loader := subtreeLoader{source: source, prefix: prefix}
	loaded := loader.loadSubtree(prefix)
	if loader.err == nil {
		*t = loaded
	}
	return loader.err
}

// joinChildren returns the subtree with the current children of parent. An only child takes the place of its parent.
func joinChildren(parent *branch) subtree {
	joined := subtree{branch: parent, isCurrent: true}
	input := append(make([]byte, 0, 1+ChildCount*blob.HashSize), branchDomain)
	for _, child := range &parent.children {
		joined.count, input = joined.count+child.count, append(input, child.hash[:]...)
	}
	for _, child := range &parent.children {
		if child.count == joined.count {
			return child
		}
	}
	joined.hash = blob.Sum(input)
	return joined
}

// subtreeLoader builds the subtree of prefix in one pass over its records.
type subtreeLoader struct {
	source Source
	prefix Prefix

	records     []blob.Record // read and not yet hashed
	after       *blob.Position
	isExhausted bool
	input       []byte
	err         error
}

// loadSubtree consumes the next records, which have prefix or a later one.
func (l *subtreeLoader) loadSubtree(prefix Prefix) subtree {
	l.readRecords()
	count := 0
	for ; count < min(len(l.records), MaxLeafRecords+1); count++ {
		if position := l.records[count].GetPosition(); !prefix.containsPosition(&position) {
			break
		}
	}
	if count > MaxLeafRecords {
		parent := &branch{prefix: prefix}
		for digit := range parent.children {
			parent.children[digit] = l.loadSubtree(prefix.getChild(digit))
		}
		return joinChildren(parent)
	}
	leaf := subtree{count: int32(count), isCurrent: true}
	l.input = append(l.input[:0], leafDomain)
	for index := range count {
		l.input, _ = l.records[index].AppendBinary(l.input) // cannot fail
	}
	if l.records = l.records[count:]; count > 0 {
		leaf.hash = blob.Sum(l.input)
	}
	return leaf
}

// readRecords buffers more than MaxLeafRecords records, or all that remain.
func (l *subtreeLoader) readRecords() {
	if l.isExhausted || len(l.records) > MaxLeafRecords {
		return
	}
	limit := loadPageSize
	if l.after == nil {
		limit = MaxLeafRecords + 1 // Most subtrees that change are leaves.
	}
	var page []blob.Record
	page, l.err = l.source(l.prefix, l.after, limit)
	l.records, l.isExhausted = append(l.records, page...), len(page) < limit || l.err != nil
	if !l.isExhausted {
		l.after = new(page[limit-1].GetPosition())
	}
}
