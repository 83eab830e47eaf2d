package codec

import "fmt"

// MaxMessageElementCount limits the elements of all arrays and maps of one message together.
const MaxMessageElementCount = 2 * MaxElementCount

// Major types of CBOR, and the first values of the additional information that mean a separate argument, and none (RFC 8949, 3).
const (
	majorBytes, majorText, majorArray, majorMap = 2, 3, 4, 5
	firstArgumentCode, firstReservedCode        = 24, 28
)

// UnmarshalMessage is Unmarshal for a message of a peer whose type nests arrays or maps. An element of one byte can decode
// to a large struct, so MaxElementCount alone would let such a message allocate hundreds of times its size.
func UnmarshalMessage(data []byte, target any) error {
	// Each element has a byte, and the decoder allocates nothing for truncated data.
	if _, isFixed := target.(fixedDecoder); !isFixed && len(data) > MaxMessageElementCount && hasMoreElements(data, MaxMessageElementCount) {
		return fmt.Errorf("decode %T: the arrays and maps have over %d elements", target, MaxMessageElementCount)
	}
	return Unmarshal(data, target)
}

// hasMoreElements reports whether the lengths of the arrays and maps of data exceed maxCount in total. It stops at
// malformed data or an indefinite length, both of which the decoder refuses.
func hasMoreElements(data []byte, maxCount uint64) bool {
	for len(data) > 0 {
		majorType, argument, headSize := data[0]>>5, uint64(data[0]&0x1f), 1
		if argument >= firstArgumentCode {
			if headSize += 1 << (argument - firstArgumentCode); argument >= firstReservedCode || headSize > len(data) {
				return false
			}
			argument = 0
			for _, digit := range data[1:headSize] {
				argument = argument<<8 | uint64(digit)
			}
		}
		switch data = data[headSize:]; majorType {
		case majorBytes, majorText:
			data = data[min(argument, uint64(len(data))):]
		case majorArray, majorMap:
			if argument > maxCount {
				return true
			}
			maxCount -= argument
		}
	}
	return false
}
