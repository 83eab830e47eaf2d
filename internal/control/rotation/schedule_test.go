package rotation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control/rotation"
)

func getTime(minutes int) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(minutes) * time.Minute)
}

func TestScheduleKeepsItsPhase(t *testing.T) {
	schedule := rotation.Schedule{}.Update(getTime(5), getTime(0), time.Hour)
	for name, test := range map[string]struct {
		actual          rotation.Schedule
		expectedMinutes int
	}{
		"first rotation":             {schedule, 60},
		"on time":                    {schedule.RecordRotation(getTime(60), time.Hour, true), 120},
		"slightly early":             {schedule.RecordRotation(getTime(59), time.Hour, true), 120},
		"after an outage":            {schedule.RecordRotation(getTime(200), time.Hour, true), 240},
		"just before the next":       {schedule.RecordRotation(getTime(119), time.Hour, true), 180},
		"by an operator":             {schedule.RecordRotation(getTime(55), time.Hour, false), 60},
		"by an operator with notice": {schedule.RecordRotation(getTime(65), time.Hour, false), 120},
		"clock set back":             {schedule.Update(getTime(-1000), getTime(0), time.Hour), -960},
		"shorter interval":           {schedule.Update(getTime(5), getTime(0), 10*time.Minute), 10},
	} {
		require.Equal(t, getTime(test.expectedMinutes), test.actual.NextTime, name)
	}
}

func TestDeadlines(t *testing.T) {
	schedule := rotation.Schedule{NextTime: getTime(120)}
	for name, test := range map[string]struct {
		handover        rotation.Handover
		expectedMinutes int
	}{
		"scheduled": {rotation.Handover{IsScheduled: true, IsUnfinished: true, PreviousDeadline: getTime(60)}, 120},
		"no moves":  {rotation.Handover{PreviousDeadline: getTime(120)}, 120},
		"overrun":   {rotation.Handover{IsUnfinished: true, HasNewMoves: true, PreviousDeadline: getTime(60)}, 60},
		"new moves": {rotation.Handover{HasNewMoves: true, PreviousDeadline: getTime(120)}, 160},
	} {
		require.Equal(t, getTime(test.expectedMinutes), schedule.GetDeadline(getTime(100), time.Hour, test.handover), name)
	}
}
