package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestBlockRefusesIDsTogetherWithList(t *testing.T) {
	command := blockCommand{IDs: []blob.ID{{1}}, ShouldList: true}
	require.ErrorContains(t, command.Run(t.Context(), &globals{}), "either blob IDs to block, or --list")
}
