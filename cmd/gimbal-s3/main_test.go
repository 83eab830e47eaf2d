package main

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestVersionIsACommand(t *testing.T) {
	var commands commandLine
	command, err := kong.Must(&commands, kong.Vars{"version": "gimbal-s3 test"}).Parse([]string{"version"})
	require.NoError(t, err)
	require.NoError(t, command.Run())
}
