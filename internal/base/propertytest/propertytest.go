// Package propertytest gives the rapid tests of each package that imports it a fixed seed. The flag -rapid.seed and the
// variable RAPID_SEED override it, and 0 selects a random one.
package propertytest

import (
	"flag"
	"os"

	_ "pgregory.net/rapid" // Registers the flag.
)

const defaultSeed = "1"

func init() {
	if _, isSet := os.LookupEnv("RAPID_SEED"); isSet {
		return
	}
	if err := flag.Set("rapid.seed", defaultSeed); err != nil {
		panic(err)
	}
}
