package models

import (
	"strings"
	"testing"
)

func TestHistoryRules(t *testing.T) {
	for variant, expectedViolation := range map[Variant]string{
		FinalRules: "", LossKeepsEra: OverriddenWrite, RestoreKeepsEra: OverriddenWrite, OnlyCurrentEraCounts: OverriddenWrite,
		OnlyLatestSkipCounts: OverriddenWrite, RankLeavesItsEra: OverriddenWrite,
	} {
		t.Run(string(variant), func(t *testing.T) {
			t.Parallel()
			result := SearchStates(HistoryModel{Variant: variant, MaxEra: 5, MaxLossCount: 3})
			t.Logf("%s: %d states, %d steps\n%s", t.Name(), result.StateCount, len(result.Schedule), strings.Join(result.Schedule, "\n"))
			if result.Violation != expectedViolation {
				t.Errorf("violation is %q, expected %q", result.Violation, expectedViolation)
			}
			if !result.Actions["return disk"] {
				t.Error(`action "return disk" was never enabled`)
			}
		})
	}
}
