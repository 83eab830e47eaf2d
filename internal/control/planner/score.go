package planner

import "cmp"

// score orders candidates lexicographically; the lowest is the best.
type score [4]int

func (s score) compare(other score) int {
	return cmp.Or(s[0]-other[0], s[1]-other[1], s[2]-other[2], s[3]-other[3])
}

// findBest returns the first eligible candidate with the lowest score.
func findBest[T any](candidates []T, getScore func(T) (score, bool)) (best T, found bool) {
	var bestScore score
	for _, candidate := range candidates {
		if current, isEligible := getScore(candidate); isEligible && (!found || current.compare(bestScore) < 0) {
			best, bestScore, found = candidate, current, true
		}
	}
	return best, found
}

// countTrue returns 1 if condition holds, else 0.
func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
