package bench

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/vanterra/gimbal/internal/lab/measure"
)

const (
	calibrationDuration  = 4 * time.Second
	maxCalibrationCount  = 8
	calibrationTolerance = 0.03
	// maxCalibrationStep bounds the factor between two rates.
	maxCalibrationStep = 3
	// calibrationExponent makes up for the CPU time per read, which falls as the rate rises.
	calibrationExponent = 1.25
)

// calibrateBackground searches for the rate of the background that takes scenario.Background.CoreLoad of the cores, so
// that the scenario means the same on any machine and with any build.
func (b *bench) calibrateBackground(ctx context.Context) error {
	s := b.scenario
	if s.Background.CoreLoad == 0 {
		return nil
	}
	b.waitForRepair(ctx)
	if err := b.prepareEndpoints(ctx, true); err != nil {
		return err
	}
	// The workload and the runs share s.
	defer func(duration time.Duration) { s.Duration = duration }(s.Duration)
	s.Duration = calibrationDuration
	for range maxCalibrationCount {
		requests, err := b.workload.BuildSchedule(false, b.share)
		if err != nil {
			return err
		}
		run, err := b.performRun(ctx, &runPlan{name: "calibration", requests: requests, retries: s.Retries, isUncached: true})
		if err != nil {
			return err
		}
		total := run.Sum(func(int) bool { return true })
		if total.Counters[measure.WrongAnswers] > 0 {
			return errors.New("the calibration of background.core_load got a wrong answer")
		}
		coreLoad := total.Counters[measure.ServerCPUSeconds] / s.Duration.Seconds() / float64(len(b.cores))
		b.Logger.Info("calibrating", "requests_per_second", b.workload.GetBackgroundRate(), "core_load", coreLoad)
		if math.Abs(coreLoad-s.Background.CoreLoad) <= calibrationTolerance {
			break
		}
		b.workload.BackgroundFactor *= min(math.Pow(s.Background.CoreLoad/coreLoad, calibrationExponent), maxCalibrationStep)
	}
	return nil
}
