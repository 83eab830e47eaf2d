package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A patch matches source text, so any edit of the product can invalidate it.
func TestEveryMutationApplies(t *testing.T) {
	for name, patches := range mutations {
		require.NoError(t, overlay{}.applyPatches("../../..", patches), name)
	}
}
