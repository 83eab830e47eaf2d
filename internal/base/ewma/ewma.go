// Package ewma holds the exponentially weighted moving averages that all packages share: one that is weighted by
// sample, and one that decays with time.
package ewma

import (
	"math"
	"sync/atomic"
	"time"
)

// UpdateMean returns the moving average that follows mean, in which sample has weight, from 0 to 1.
func UpdateMean[T ~int64 | ~float64](mean, sample T, weight float64) T {
	return mean + T(float64(sample-mean)*weight)
}

// AtomicDuration is a moving average in nanoseconds that is safe for concurrent use. It may lose concurrent samples.
type AtomicDuration struct{ atomic.Int64 }

// AddSample applies UpdateMean with a weight of 1/8.
func (d *AtomicDuration) AddSample(sample time.Duration) {
	d.Store(UpdateMean(d.Load(), int64(sample), 1.0/8))
}

// GetMean returns the average.
func (d *AtomicDuration) GetMean() time.Duration { return time.Duration(d.Load()) }

// minMagnitude is the absolute value below which a DecayingValue reads 0, which saves the call to math.Exp.
const minMagnitude = 1e-6

// DecayingValue is a number that falls to 1/e of its value in each timeConstant. The zero value is 0. It is not safe
// for concurrent use.
type DecayingValue struct {
	value      float64
	updateTime time.Time
}

// GetValue returns the value at now, or at the last update if that is later.
func (v DecayingValue) GetValue(now time.Time, timeConstant time.Duration) float64 {
	if math.Abs(v.value) < minMagnitude {
		return 0
	}
	return v.value * math.Exp(-float64(max(now.Sub(v.updateTime), 0))/float64(timeConstant))
}

// SetValue replaces the value, and returns it.
func (v *DecayingValue) SetValue(now time.Time, value float64) float64 {
	if v.value = value; now.After(v.updateTime) {
		v.updateTime = now
	}
	return value
}

// AddTerm adds term, and returns the sum. Terms at a constant rate per second converge to rate * timeConstant.
func (v *DecayingValue) AddTerm(now time.Time, timeConstant time.Duration, term float64) float64 {
	return v.SetValue(now, v.GetValue(now, timeConstant)+term)
}

// AddSample applies UpdateMean, and returns the mean. Without samples, the mean decays to 0.
func (v *DecayingValue) AddSample(now time.Time, timeConstant time.Duration, sample, weight float64) float64 {
	return v.SetValue(now, UpdateMean(v.GetValue(now, timeConstant), sample, weight))
}
