package merkle

import (
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// ChildCount is the number of values of one digit of a position.
	ChildCount    = 16
	idDigitCount  = 2 * len(blob.ID{})
	maxDigitCount = idDigitCount + 2*len(blob.RecordKey{})
	digitValues   = "0123456789abcdef"
)

// Prefix names the positions whose ID and key, in lower-case hexadecimal digits, start with it.
type Prefix string

// IsValid reports whether p has only hexadecimal digits, and no more than a position.
func (p Prefix) IsValid() bool {
	return len(p) <= maxDigitCount && strings.Trim(string(p), digitValues) == ""
}

// GetBounds returns the first and the last position of p, which must be valid.
func (p Prefix) GetBounds() (first, last blob.Position) {
	var low, high [maxDigitCount / 2]byte
	for index := range maxDigitCount {
		lowDigit, highDigit := 0, ChildCount-1
		if index < len(p) {
			lowDigit, highDigit = p.getDigit(index), p.getDigit(index)
		}
		low[index/2], high[index/2] = low[index/2]<<4|byte(lowDigit), high[index/2]<<4|byte(highDigit)
	}
	return blob.Position{ID: blob.ID(low[:]), Key: blob.RecordKey(low[idDigitCount/2:])},
		blob.Position{ID: blob.ID(high[:]), Key: blob.RecordKey(high[idDigitCount/2:])}
}

func (p Prefix) getDigit(index int) int { return strings.IndexByte(digitValues, p[index]) }

func (p Prefix) getChild(digit int) Prefix { return p + Prefix(digitValues[digit:digit+1]) }

func (p Prefix) includesPrefix(other Prefix) bool { return strings.HasPrefix(string(other), string(p)) }

func (p Prefix) containsPosition(position *blob.Position) bool {
	for index := range len(p) {
		if p[index] != digitValues[getPositionDigit(position, index)] {
			return false
		}
	}
	return true
}

func getPositionDigit(position *blob.Position, index int) int {
	digits := position.ID[:]
	if index >= idDigitCount {
		digits, index = position.Key[:], index-idDigitCount
	}
	return int(digits[index/2] >> (4 - 4*(index%2)) & 0xf)
}
