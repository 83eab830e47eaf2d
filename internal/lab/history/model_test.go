package history

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// parseHistory reads operations of the form "[@SECOND] KIND OWNER[/NAME] STATUS [OPTION...]", separated
// by semicolons. The owner "-" has no token. An operation starts 2 s after the previous one by default.
func parseHistory(t *testing.T, text string) (operations []*Operation) {
	parseNumber := func(text string) int {
		number, err := strconv.Atoi(text)
		require.NoError(t, err)
		return number
	}
	second := -2
	for line := range strings.SplitSeq(text, ";") {
		fields := strings.Fields(line)
		if second += 2; fields[0][0] == '@' {
			second, fields = parseNumber(fields[0][1:]), fields[1:]
		}
		o := newOperation(Kind(fields[0]), int64(second), parseNumber(fields[2]))
		o.Owner, o.Reference, _ = strings.Cut(strings.TrimPrefix(fields[1], "-"), "/")
		o.Format, o.HasFormat3, o.CacheControl = 2, true, "private, no-store"
		for _, option := range fields[3:] {
			switch name, value, _ := strings.Cut(option, "="); name {
			case "private":
				o.IsPrivate = true
			case "omitted":
				o.OmitsVisibility = true
			case "cacheable":
				o.CacheControl = "public, max-age=60"
			case "format":
				o.Format = parseNumber(value)
			case "ttl":
				setTTL(time.Duration(parseNumber(value)) * time.Second)(o)
			case "end":
				o.End = time.Unix(int64(parseNumber(value)), 0)
			case "credential":
				o.Credential = value
			case "claim":
				o.Claim = Claim(value)
			case "site":
				o.Claim, o.SiteID = ClaimsSite, value
			case "state":
				o.ReferenceState = value
			case "unsent":
				o.IsUnsent = true
			case "permanent":
				o.Certificate.ExpiresAt = nil
			default:
				require.Fail(t, "unknown option", option)
			}
		}
		operations = append(operations, o)
	}
	return operations
}

func TestCheckAppliesTheRulesOfReferences(t *testing.T) {
	for history, expected := range map[string]Rule{
		// Ownership.
		"put a 201; put b 201; delete a 204; get - 404":                      FalseNotFound,
		"put a/x 201; put a/y 201; delete a/x 204; get - 404":                FalseNotFound,
		"put a 201; put b 201; delete a 204; delete b 204; @90 get - 200":    ServedAfterDelete,
		"put a 201; delete b 404; @90 get - 200":                             "",
		"put a 201; extend b 404; certify b 404; publish b 404":              "",
		"put a 201; extend b 200":                                            RevivedReference,
		"put a 201; delete a 204; certify a 200":                             RevivedReference,
		"put a 201 ttl=5; @20 extend a 200 ttl=5":                            RevivedReference,
		"put a 201; put b 201 ttl=5":                                         "",
		"put a 201; put b 201 ttl=5 permanent":                               RemovedExpiry,
		"put a 201; put b 201 ttl=5; delete a 204; @90 get - 200":            ServedAfterDelete,
		"put a 201; put b 201; delete_all c 204; get - 404":                  "",
		"put a 201; put b 503; delete_all c 204; @90 get b 200":              ServedAfterDelete,
		"put a 201; delete_all c 404":                                        FalseNotFound,
		"delete_all c 503; put a 201; get - 404":                             FalseNotFound,
		"put a 503; delete a 404; @90 get - 200":                             ServedAfterDelete,
		"put a 503 format=1; delete a 404 format=1; @90 get - 200":           "",
		"put a 201; add_reference b 201; delete a 204; @90 revalidate - 404": FalseNotFound,
		"put a 201; get - 404 end=9; put b 201; delete a 204":                FalseNotFound,
		"put a 201; get - 404 end=9; delete a 204; put b 201":                "",
		// Visibility.
		"put a 201 private; get a 200; get b 404; head - 404":                "",
		"put a 201 private; get a 404":                                       FalseNotFound,
		"put a 201 private; get b 200":                                       ServedPrivate,
		"put a 201 private; head - 200":                                      ServedPrivate,
		"put a 201 private; revalidate - 304":                                ServedPrivate,
		"put a 201 private; get a 200 cacheable":                             CacheablePrivate,
		"put a 201 private; extend a 200; get - 404":                         "",
		"put a 201 private; extend a 200; get - 200":                         ServedPrivate,
		"put a 201 private; add_reference b 201 private":                     ServedPrivate,
		"put a 201 private; add_reference b 503; get b 200":                  ServedPrivate,
		"put a 201 private; add_reference a/x 503; get b 200":                "",
		"put a 201 private; add_reference a/x 404":                           FalseNotFound,
		"put a 201 private; publish a 200; get - 404":                        FalseNotFound,
		"put a 201 private; publish a 503; get - 404; get - 200 cacheable":   "",
		"put a 201 private; put a 409 end=7; extend a 200; @300 get - 200":   ServedPrivate,
		"put a 201 private; extend a 503; @100 put a 409; @300 get - 200":    ServedPrivate,
		"put a 201 ttl=9; extend a 404 end=7; delete a 204; @30 get - 200":   ServedAfterExpiry,
		"put a 201 ttl=9; delete a 204; extend a 404; @30 get - 200":         ServedAfterExpiry,
		"put a 201 private; publish b 503; get - 200":                        ServedPrivate,
		"put a 201 private; put a 409; get - 200":                            ServedPrivate,
		"put a 201 private; put a 201":                                       ChangedVisibility,
		"put a 201; put a 201 private":                                       ChangedVisibility,
		"put a 201 private; publish a 503; put a 201":                        "",
		"put a/x 201 private; put a 201 omitted":                             MissingConflict,
		"put a/x 201 private; add_reference a 201 omitted":                   MissingConflict,
		"put a/x 201 private; put b 503; put a 201 omitted":                  "",
		"put a/x 201 private; put a 503 private; put a 201 omitted":          "",
		"put a/x 201 private; delete a/x 503; put a 201 omitted":             "",
		"put a/x 201 private; put a 409 omitted":                             "",
		"put a/x 201 private; put a 201 private; put a 409 omitted":          FalseConflict,
		"put a/x 201 private; put a 201; put a 409 omitted":                  FalseConflict,
		"put a/x 201; put a 409 omitted":                                     FalseConflict,
		"put b/x 201 private; put a 409 omitted":                             FalseConflict,
		"put a/x 201 private; delete a/x 204; put a 409 omitted":             FalseConflict,
		"put a 201 private; put b 409":                                       FalseConflict,
		"put a 201 private; delete a 204; put a 409":                         FalseConflict,
		"put a 503; put a 409 private":                                       "",
		"put a 503; put a 201 private; @90 get - 200":                        ServedPrivate,
		"put a 201 ttl=3; @10 put a 201 private; get - 200":                  ServedPrivate,
		"put a 201; put b 201 private; delete a 204; get - 200":              "",
		"put a 201; put b 201 private; delete a 204; @90 get a 200":          ServedPrivate,
		"put a 201; put b 201 private; delete a 204; @90 get b 200":          "",
		"put a 201 ttl=9; extend a 200 ttl=99; @50 get - 404":                FalseNotFound,
		"put a 201 private; put b 201 private; delete a 204; @90 head a 200": ServedPrivate,
		"put a 201 private; put a 201 omitted; get - 404":                    "",
		"put a 201 private; put a 201 omitted; get - 200":                    ServedPrivate,
		"put a 201 private; put a 409 omitted":                               FalseConflict,
		"put a 201 private; put b 201 omitted; get - 404":                    FalseNotFound,
		"put a 201 private; publish a 404 end=9; delete a 204; get - 200":    ServedPrivate,
		"put a 201 private; delete a 204; publish a 404; get - 200":          ServedPrivate,
		"put a 201 private; publish b 404 end=9; delete a 204; get - 200":    ServedPrivate,
		// The format 1 reference.
		"put a 201 format=1; delete b 204; @90 get - 200":                      ServedAfterDelete,
		"put a 201 format=1; delete b 404":                                     FalseNotFound,
		"put a 201 format=1; delete b/x 404; get - 404":                        FalseNotFound,
		"put a 201 format=1; put b 201; delete b 204; delete b 204; get - 404": FalseNotFound,
		"put a 201 format=1; put b 503; delete b 204; get - 404":               "",
		"put a 201 format=0; delete b 204; get - 404":                          "",
		"put a 201 format=0; delete b/x 404; get - 404":                        FalseNotFound,
	} {
		t.Run(history, func(t *testing.T) { requireViolation(t, expected, parseHistory(t, history)) })
	}
}

func TestRefusedWriteHasNoEffectEvenInARace(t *testing.T) {
	for _, history := range []string{
		"put a 201 ttl=9; add_reference a 404 end=7; delete a 204; @30 get - 200",
		"put a 201 ttl=9; add_reference a 404 end=7; delete b 404; @30 get - 200",
		"put a 201 ttl=9; delete a 204; add_reference a 404; @30 get - 200",
		"put a 201 private; add_reference b 404 end=7; delete b 404; @30 get b 200",
		"put a 409 private end=9; publish a 200",
		"put a 409 private end=9; extend a 200",
	} {
		operations := parseHistory(t, history)
		require.NotEmpty(t, NewModel(operations).CheckOperation(operations[len(operations)-1], nil), history)
	}
}
