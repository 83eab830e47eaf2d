package models

import (
	"fmt"
	"strings"
	"testing"
)

func TestFailedUploadRules(t *testing.T) {
	for model, expectedViolation := range map[FailedUploadModel]string{
		{Variant: FinalRules}:                             "",
		{Variant: FinalRules, HasLiar: true}:              "",
		{Variant: UnreservedUpload}:                       Revival,
		{Variant: PairlessShardCounts}:                    Revival,
		{Variant: IgnoredPublicRecord, HasLiar: true}:     Revival,
		{Variant: SmallUnreferencedQuorum, HasLiar: true}: LostWrite,
		{Variant: UnreservedTombstone, HasLiar: true}:     LostWrite,
	} {
		t.Run(fmt.Sprintf("%s,liar=%t", model.Variant, model.HasLiar), func(t *testing.T) {
			t.Parallel()
			if testing.Short() && !model.HasLiar {
				t.Skip("the search takes over 2 s")
			}
			result := SearchStates(model)
			t.Logf("%d states, %d steps", result.StateCount, len(result.Schedule))
			if result.Violation != expectedViolation {
				t.Errorf("violation is %q, expected %q:\n%s", result.Violation, expectedViolation, strings.Join(result.Schedule, "\n"))
			}
			for _, action := range []string{"certify write", "collect pair", "sign tombstone", "store private pairs"} {
				if expectedViolation == "" && !result.Actions[action] {
					t.Errorf("action %q was never enabled", action)
				}
			}
		})
	}
}
