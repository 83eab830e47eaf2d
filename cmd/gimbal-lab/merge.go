package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

type mergeCommand struct {
	reportFlags

	Files []string `arg:"" help:"The result.bin of each host and seed."`
}

func (c *mergeCommand) Run() error {
	var merged []*measure.Result
	for _, path := range c.Files {
		result, err := readResult(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		index := slices.IndexFunc(merged, func(other *measure.Result) bool { return other.Seed == result.Seed })
		if index < 0 {
			merged = append(merged, result)
		} else if err := merged[index].Merge(result); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	slices.SortFunc(merged, func(a, b *measure.Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return c.publishResults(merged)
}

func readResult(path string) (*measure.Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return measure.ReadResult(file)
}
