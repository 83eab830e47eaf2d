package committee

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/bits"
	"slices"
)

type digest = [sha256.Size]byte

const (
	leafPrefix   = 0
	parentPrefix = 1
)

// ownerTree is a Merkle tree with one leaf per partition, over the signing keys of its owners.
// Node i has the children 2i and 2i+1, and the root is node 1. Unused leaves are zero.
type ownerTree []digest

// partitionOwners is the content of one leaf.
type partitionOwners struct {
	_ struct{} `cbor:",toarray"`
	// Keys holds the signing key of each owner once, in the order of their first shards.
	Keys []ed25519.PublicKey
	// KeyIndexes holds the index in Keys for each shard.
	KeyIndexes []byte
}

func (c *Committee) getPartitionOwners(partition int) partitionOwners {
	var owners partitionOwners
	var memberIndexes []uint16
	for _, memberIndex := range c.getOwnerIndexes(partition) {
		keyIndex := slices.Index(memberIndexes, memberIndex)
		if keyIndex < 0 {
			keyIndex = len(memberIndexes)
			memberIndexes = append(memberIndexes, memberIndex)
			owners.Keys = append(owners.Keys, c.Members[memberIndex].SigningKey)
		}
		owners.KeyIndexes = append(owners.KeyIndexes, byte(keyIndex))
	}
	return owners
}

// hashLeaf is injective only among values with the same number of shards and full-size keys.
func (o partitionOwners) hashLeaf() digest {
	content := append([]byte{leafPrefix}, o.KeyIndexes...)
	for _, key := range o.Keys {
		content = append(content, key...)
	}
	return sha256.Sum256(content)
}

func (c *Committee) buildOwnerTree() ownerTree {
	leafCount := 1 << getTreeDepth(c.Params.PartitionCount)
	tree := make(ownerTree, 2*leafCount)
	for partition := range c.Params.PartitionCount {
		tree[leafCount+partition] = c.getPartitionOwners(partition).hashLeaf()
	}
	for index := leafCount - 1; index >= 1; index-- {
		tree[index] = hashParent(tree[2*index], tree[2*index+1])
	}
	return tree
}

func (t ownerTree) getRoot() digest { return t[1] }

// getPath returns the siblings from the leaf of partition up to the root.
func (t ownerTree) getPath(partition int) []digest {
	var path []digest
	for index := len(t)/2 + partition; index > 1; index /= 2 {
		path = append(path, t[index^1])
	}
	return path
}

func computeRoot(leaf digest, partition int, path []digest) digest {
	for level, sibling := range path {
		if partition>>level&1 == 0 {
			leaf = hashParent(leaf, sibling)
		} else {
			leaf = hashParent(sibling, leaf)
		}
	}
	return leaf
}

func hashParent(left, right digest) digest {
	return sha256.Sum256(slices.Concat([]byte{parentPrefix}, left[:], right[:]))
}

func getTreeDepth(partitionCount int) int { return bits.Len(uint(partitionCount - 1)) }
