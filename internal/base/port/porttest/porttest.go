// Package porttest reserves ports for tests.
package porttest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port"
)

// ReserveAddress returns a free address on host, which stays reserved until the test ends.
func ReserveAddress(t *testing.T, host string) string {
	t.Helper()
	reservation, err := port.Reserve(host)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reservation.Close()) })
	return reservation.Address
}
