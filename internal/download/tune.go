package download

import (
	"os"
	"strconv"
)

func tune(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("TUNE_"+name), 64); err == nil {
		return parsed
	}
	return value
}

var tuneFirst = tune("FIRST", 3)
var tuneReport = tune("REPORT", 1)
var tuneWake = tune("WAKE", 0)
var tuneSlowed = tune("SLOWED", 0.5)
var tuneFloor = tune("FLOOR", 1)
