package models

import (
	"fmt"
	"testing"
)

func TestDenialRules(t *testing.T) {
	for model, expectedViolation := range map[DenialModel]string{
		{Variant: FinalRules, ChecksRevival: true}:                "",
		{Variant: FinalRules, HasLiar: true}:                      "",
		{Variant: FinalRules, HasLiar: true, ChecksRevival: true}: Revival,
		{Variant: AnyPairClearsMark, ChecksRevival: true}:         Revival,
		{Variant: OneHolderClearsMark, ChecksRevival: true}:       Revival,
		{Variant: NewOwnerStartsUnmarked, ChecksRevival: true}:    Revival,
		{Variant: OnlyPairlessIsMarked, ChecksRevival: true}:      Revival,
		{Variant: NewOwnerStartsMarked, HasLiar: true}:            LostWrite,
	} {
		t.Run(fmt.Sprintf("%s,liar=%t,revival=%t", model.Variant, model.HasLiar, model.ChecksRevival), func(t *testing.T) {
			t.Parallel()
			checkResult(t, SearchStates(model), expectedViolation)
		})
	}
}
