package gateway

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

// maxRangeCount bounds the stripes that one multipart response holds. A Range header with more
// ranges is ignored, as RFC 9110 section 14.2 permits.
const maxRangeCount = 32

// positionBits lets the end of every range fit in an int64.
const positionBits = 62

func formatContentRange(part fetch.Range, size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", part.Offset, part.Offset+part.Length-1, size)
}

// parseRange parses a Range header. A range may extend beyond the blob, and a negative offset counts from its end. There
// is none for a header that must be ignored: an empty one, another unit than bytes, or more than maxRangeCount ranges.
func parseRange(header string) (specs []fetch.Range, isValid bool) {
	unit, list, _ := strings.Cut(header, "=")
	if !strings.EqualFold(unit, "bytes") {
		return nil, true
	}
	for element := range strings.SplitSeq(list, ",") {
		firstText, lastText, hasSeparator := strings.Cut(strings.Trim(element, " \t"), "-")
		// ParseUint returns 0 for an empty position, and saturates a large one.
		first, _ := strconv.ParseUint(firstText, 10, positionBits)
		last, _ := strconv.ParseUint(lastText, 10, positionBits)
		if lastText == "" {
			last = 1 << positionBits
		}
		switch digits := firstText + lastText; {
		case digits == "" && !hasSeparator:
		case digits == "" || !hasSeparator || strings.Trim(digits, "0123456789") != "" || first > last:
			return nil, false
		case len(specs) == maxRangeCount:
			return nil, true
		case firstText == "":
			specs = append(specs, fetch.Range{Offset: -int64(last), Length: int64(last)})
		default:
			specs = append(specs, fetch.Range{Offset: int64(first), Length: int64(last - first + 1)})
		}
	}
	return specs, len(specs) > 0
}

// resolveRanges returns the ranges to send for a blob of the given size, or none if specs is
// unsatisfiable. isPartial is false if the response is the whole blob with status 200: without
// specs, for an empty blob, and if overlapping ranges add up to more than the blob.
func resolveRanges(specs []fetch.Range, size int64) (ranges []fetch.Range, isPartial bool) {
	var totalLength int64
	for _, spec := range specs {
		if spec.Offset < 0 {
			spec.Offset = max(size+spec.Offset, 0)
		}
		if spec.Length = min(spec.Length, size-spec.Offset); spec.Length > 0 {
			ranges, totalLength = append(ranges, spec), totalLength+spec.Length
		}
	}
	if len(specs) == 0 || size == 0 || totalLength > size {
		return []fetch.Range{{Length: size}}, false
	}
	return ranges, true
}

// predictRange returns the bytes that the response starts with if the blob is large enough. Its length is 0 if they
// depend on the size.
func predictRange(specs []fetch.Range) fetch.Range {
	switch {
	case len(specs) == 0:
		return fetch.Range{Length: blob.MaxSize}
	case len(specs) > 1 || specs[0].Offset < 0 || specs[0].Offset >= blob.MaxSize:
		return fetch.Range{}
	}
	return fetch.Range{Offset: specs[0].Offset, Length: min(specs[0].Length, blob.MaxSize-specs[0].Offset)}
}
