package models

import (
	"strings"
	"testing"
)

func TestMarkerRules(t *testing.T) {
	for variant, expectedViolation := range map[Variant]string{
		FinalRules: "", CollectorFollowsCommittee: Revival, AdmissionFollowsCommittee: Revival,
	} {
		t.Run(string(variant), func(t *testing.T) {
			result := SearchStates(MarkerModel{Variant: variant, MaxEra: 6})
			t.Logf("%s: %d states, %d steps", t.Name(), result.StateCount, len(result.Schedule))
			if result.Violation != expectedViolation {
				t.Errorf("violation is %q, expected %q:\n%s", result.Violation, expectedViolation, strings.Join(result.Schedule, "\n"))
			}
			if !result.Actions["drop tombstone"] {
				t.Error(`action "drop tombstone" was never enabled`)
			}
		})
	}
}
