package history

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckAppliesTheScopesOfSignedTokens(t *testing.T) {
	const withdrawn = "put a/x 201 private; put a/s3/k 201 private; delete a/x 204; "
	for history, expected := range map[string]Rule{
		withdrawn + "@50 get a 200 claim=none":                    "",
		withdrawn + "@90 get a 200 claim=none":                    ServedPrivate,
		withdrawn + "@90 get a 404 claim=none; @200 get a 200":    "",
		withdrawn + "@90 get a 404 claim=blob":                    FalseNotFound,
		"put a/x 201 private; get a 404 claim=none":               FalseNotFound,
		"put a/s3/retained/k 201 private; get a 200 claim=blob":   ServedPrivate,
		"put a/s3/k 201; get a 404 claim=none":                    FalseNotFound,
		"put a/site/s 201 private; get a 404 site=s":              FalseNotFound,
		"put a/site/s 201 private; get a 200 site=t":              ServedPrivate,
		"put a/site/s 201 private; get b 200 site=s":              ServedPrivate,
		"put a/site/s 201 private; get a 200 site=s cacheable":    CacheablePrivate,
		"put a/x 201; put a/y 201 private; @90 get a 404 site=s":  FalseNotFound,
		"put a/x 201 private; put a/site/s 503; get a 200 site=s": "",
	} {
		t.Run(history, func(t *testing.T) { requireViolation(t, expected, parseHistory(t, history)) })
	}
}

// findRule returns the only rule that history violates, or the empty one. Its commands become those of e.
func findRule(t *testing.T, e Environment, history string) Rule {
	var operations []*Operation
	for _, o := range parseHistory(t, history) {
		if o.Kind == Block || o.Kind == Revoke {
			e.Commands = append(e.Commands, o)
		} else {
			operations = append(operations, o)
		}
	}
	violations := e.Check(operations).Violations
	require.LessOrEqual(t, len(violations), 1, history)
	return append(violations, Violation{})[0].Rule
}

func TestCheckAppliesBlocksAndRevocations(t *testing.T) {
	const blocked, revoked = "put a 201; @9 block - 200; ", "put a 201 private; @9 revoke - 200 credential=c; "
	for history, expected := range map[string]Rule{
		blocked + "@20 get - 200":                                          "",
		blocked + "@21 get - 200":                                          ServedAfterBlock,
		blocked + "@21 revalidate a 304":                                   ServedAfterBlock,
		blocked + "@9 get - 451; @21 get - 503; get - 451":                 "",
		blocked + "@5 get - 451":                                           UnexpectedStatus,
		blocked + "@21 get - 404":                                          FalseNotFound,
		blocked + "@21 get - 401":                                          UnexpectedStatus,
		"put a 201; block - 0; @90 get - 200; get - 451":                   "",
		revoked + "@20 get a 200 credential=c":                             "",
		revoked + "@21 get a 200 credential=c":                             AcceptedAfterRevoke,
		revoked + "@21 get a 200 credential=c claim=blob":                  AcceptedAfterRevoke,
		revoked + "@21 delete a 204 credential=c":                          AcceptedAfterRevoke,
		revoked + "@21 get a 401 credential=c; get a 200":                  "",
		revoked + "@21 get a 401":                                          UnexpectedStatus,
		revoked + "@21 delete a 401 credential=c; get a 404":               FalseNotFound,
		"put a 201; revoke - 200 credential=c; @90 get a 200 credential=c": "",
	} {
		require.Equal(t, expected, findRule(t, Environment{}, history), history)
	}
}

func TestFailedDeletionExcusesOnlyWhatItCanCause(t *testing.T) {
	const failed = "put a 201; delete a 503; "
	for history, test := range map[string]struct {
		retention time.Duration
		expected  Rule
	}{
		failed + "get - 404; @90 get - 404; delete a 204": {},
		failed + "get - 404; @90 get - 200":               {expected: ServedAfterNotFound},
		failed + "get - 404; @92 get - 200":               {retention: time.Minute, expected: ServedAfterNotFound},
		failed + "get - 404; put a 201; @90 get - 200":    {},
		failed + "@90 delete a 404":                       {expected: ForgottenReference},
		failed + "@91 delete a 404":                       {retention: time.Minute},
		failed + "delete a/x 404; delete b 404":           {},
		failed + "certify a 404 state=ended":              {},
		failed + "certify a 404 state=absent":             {expected: ForgottenReference},
		"put a 201; delete a 0 unsent; get - 404":         {expected: FalseNotFound},
		"put a 0 unsent; get - 200":                       {expected: ServedAfterExpiry},
	} {
		e := Environment{Retention: cmp.Or(test.retention, time.Hour), HasFinalDeletions: true}
		require.Equal(t, test.expected, findRule(t, e, history), history)
	}
}
