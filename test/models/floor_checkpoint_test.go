package models

import (
	"strings"
	"testing"
)

func TestFloorCheckpointRules(t *testing.T) {
	for variant, expectedViolation := range map[Variant]string{
		FinalRules: "", NoUsageRecord: AcceptedOutdatedCatalog, CheckpointNamesNoEra: AcceptedOutdatedCatalog,
		UnstoredCheckpointIsNamed: AcceptedOutdatedCatalog,
	} {
		t.Run(string(variant), func(t *testing.T) {
			result := SearchStates(CheckpointModel{Variant: variant, MaxEra: 5})
			t.Logf("%d states, %d steps\n%s", result.StateCount, len(result.Schedule), strings.Join(result.Schedule, "\n"))
			if result.Violation != expectedViolation {
				t.Errorf("violation is %q, expected %q", result.Violation, expectedViolation)
			}
			for _, action := range []string{"name successor", "end checkpoint", "drop tombstone", "restore"} {
				if expectedViolation == "" && !result.Actions[action] {
					t.Errorf("action %q was never enabled", action)
				}
			}
		})
	}
}
