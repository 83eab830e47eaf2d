package erasure

// Arithmetic in GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1, the field of klauspost/reedsolomon. Addition is XOR.
const (
	fieldPolynomial = 0x11d
	groupOrder      = 255 // of the multiplicative group, which 2 generates
)

var powers, logarithms = buildFieldTables()

func buildFieldTables() (powers [groupOrder]byte, logarithms [256]int) {
	element := 1
	for exponent := range powers {
		powers[exponent], logarithms[element] = byte(element), exponent
		if element <<= 1; element > 0xff {
			element ^= fieldPolynomial
		}
	}
	return powers, logarithms
}

// appendLagrangeRows appends, for each target point, the len(sources) coefficients that map a polynomial's values at
// the distinct source points to its value at the target. The closed form takes O(k^2) steps where a matrix inversion
// takes O(k^3), so nothing needs a cache.
func appendLagrangeRows(rows []byte, sources, targets []int) []byte {
	var logWeights [256]int
	for i, source := range sources {
		logWeights[i] = sumLogDistances(source, sources) % groupOrder
	}
	for _, target := range targets {
		logProduct, start := sumLogDistances(target, sources), len(rows)
		sourceIndex := -1
		for i, source := range sources {
			if source == target {
				sourceIndex = i
			}
			rows = append(rows, powers[(logProduct-logarithms[target^source]+groupOrder-logWeights[i])%groupOrder])
		}
		if sourceIndex >= 0 {
			clear(rows[start:])
			rows[start+sourceIndex] = 1
		}
	}
	return rows
}

// sumLogDistances returns the logarithm of the product of point - source over all sources other than point.
func sumLogDistances(point int, sources []int) (sum int) {
	for _, source := range sources {
		sum += logarithms[byte(point^source)] // logarithms[0] is 0
	}
	return sum
}
