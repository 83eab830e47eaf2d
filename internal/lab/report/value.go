package report

import (
	"math"
	"strconv"
	"time"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

// Value is a measurement. NaN means that it was not measured, and is null in JSON. +Inf is the
// latency of a failed read or the time of an unfinished handover, and is the string "inf".
type Value float64

var notMeasured = Value(math.NaN())

func (v Value) isMeasured() bool { return !math.IsNaN(float64(v)) }

// String returns the value with about three significant digits.
func (v Value) String() string {
	magnitude := math.Abs(float64(v))
	switch {
	case !v.isMeasured():
		return "-"
	case math.IsInf(magnitude, 0):
		return "inf"
	case magnitude >= 100 || magnitude == math.Trunc(magnitude):
		return strconv.FormatFloat(float64(v), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(v), 'g', 3, 64)
}

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) {
	switch {
	case !v.isMeasured():
		return []byte("null"), nil
	case math.IsInf(float64(v), 0):
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(v)*1e6)/1e6, 'f', -1, 64), nil
}

// divide returns a quotient, which is not measured if the divisor is zero or infinite.
func divide[T int64 | float64 | Value](dividend, divisor T) Value {
	if divisor == 0 || math.IsInf(float64(divisor), 0) {
		return notMeasured
	}
	return Value(dividend) / Value(divisor)
}

func getSeconds(duration time.Duration) Value {
	if duration == measure.Infinite {
		return Value(math.Inf(1))
	}
	return Value(duration.Seconds())
}

// getElapsed returns the seconds from start to end, which may be measure.Infinite.
func getElapsed(start, end time.Duration) Value { return getSeconds(end) - getSeconds(start) }
