package route_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/route"
)

// The browser client's tests have the same values. Released clients depend on them.
func TestOwnersNeverChange(t *testing.T) {
	seeds, owners := []route.Seed{route.NewSeed("g0"), route.NewSeed("g1"), route.NewSeed("g2")}, ""
	for number := range 24 {
		var id [32]byte
		for index := range id {
			id[index] = byte(255 - number*index)
		}
		owners += fmt.Sprint(route.NewKey(id, number%3).FindOwner(seeds))
	}
	require.Equal(t, "002121220120101002021200", owners)
}
