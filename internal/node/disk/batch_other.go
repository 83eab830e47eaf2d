//go:build !linux || !(amd64 || arm64)

package disk

func submitReads([]Read) int { return 0 }
