package main

import (
	"fmt"
	"os"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

type mergeCommand struct {
	reportFlags

	Files []string `arg:"" type:"existingfile" help:"The result.bin of each host."`
}

func (c *mergeCommand) Run() error {
	var merged *measure.Result
	for _, path := range c.Files {
		result, err := readResult(path)
		if err == nil && merged != nil {
			result, err = merged, merged.Merge(result)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		merged = result
	}
	return c.publishReport(merged)
}

func readResult(path string) (*measure.Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return measure.ReadResult(file)
}
