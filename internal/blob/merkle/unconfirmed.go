package merkle

import (
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// FindUnconfirmedPrefixes returns prefixes of partition outside which a peer has every record of local. sendQueries returns
// that peer's reply. It descends only into local branches, so the peer cannot prolong it.
func FindUnconfirmedPrefixes(local Index, partition int, sendQueries func([]Query) (Reply, error)) (unconfirmed []Prefix, _ error) {
	var (
		queries []Query
		nodes   []Node // by index in queries
	)
	addPrefix := func(prefix Prefix) error {
		node, err := local.GetNode(partition, prefix)
		if node.Count > MaxLeafRecords {
			// No node with records has the zero hash, so the peer sends its branch even if that is equal.
			queries, nodes = append(queries, Query{Partition: partition, Prefix: prefix, Hash: &blob.Hash{}}), append(nodes, node)
		} else if node.Count > 0 {
			unconfirmed = append(unconfirmed, prefix)
		}
		return err
	}
	if err := addPrefix(""); err != nil {
		return nil, err
	}
	for len(queries) > 0 {
		sentCount := min(len(queries), MaxQueryCount)
		reply, err := sendQueries(queries[:sentCount])
		if err != nil {
			return nil, err
		} else if reply.AnswerCount < 1 || reply.AnswerCount > sentCount {
			return nil, fmt.Errorf("%w: %d answers for %d queries", ErrInvalidReply, reply.AnswerCount, sentCount)
		}
		for queryIndex, node := range nodes[:reply.AnswerCount] {
			index := slices.IndexFunc(reply.Branches, func(branch Branch) bool {
				return branch.QueryIndex == queryIndex && branch.Prefix == node.Prefix && len(branch.Children) == ChildCount
			})
			if index < 0 {
				unconfirmed = append(unconfirmed, queries[queryIndex].Prefix)
				continue
			}
			for digit, hash := range node.Children {
				if hash == reply.Branches[index].Children[digit] {
					continue
				}
				if err := addPrefix(node.Prefix.getChild(digit)); err != nil {
					return nil, err
				}
			}
		}
		queries, nodes = queries[reply.AnswerCount:], nodes[reply.AnswerCount:]
	}
	return unconfirmed, nil
}

// MergePrefixes returns the sorted prefixes that no other of prefixes includes.
func MergePrefixes(prefixes []Prefix) (merged []Prefix) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(merged) == 0 || !merged[len(merged)-1].includesPrefix(prefix) {
			merged = append(merged, prefix)
		}
	}
	return merged
}
