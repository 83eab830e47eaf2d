package history

import (
	"net/http"
	"slices"
	"time"
)

// PolicyDelay is how long a gateway or an edge may ignore a block or a revocation.
const PolicyDelay = 10 * time.Second

// isDenied reports whether the request was refused for its token or for a block, and so had no effect.
func (o *Operation) isDenied() bool {
	return o.Status == http.StatusUnauthorized || o.Status == http.StatusUnavailableForLegalReasons
}

// isSubjectTo reports whether command names the credential of o, or the blob or site that o reads.
func (o *Operation) isSubjectTo(command *Operation) bool {
	if command.Kind == Revoke {
		return o.Credential == command.Credential
	}
	return o.Kind.IsRead() && (o.BlobID == command.BlobID || o.SiteID == command.BlobID)
}

// explainsDenial reports whether o has the status of a command that began before o ended, even one that failed.
func (e Environment) explainsDenial(o *Operation) bool {
	statuses := map[Kind]int{Block: http.StatusUnavailableForLegalReasons, Revoke: http.StatusUnauthorized}
	return slices.ContainsFunc(e.Commands, func(command *Operation) bool {
		return o.Status == statuses[command.Kind] && o.isSubjectTo(command) && command.Start.Before(o.End)
	})
}

// checkCommands requires that o fails if it began over PolicyDelay after a command that forbids it. A stall of the
// gateway is no excuse.
func (v *Verdict) checkCommands(o *Operation, m Model) {
	for _, command := range v.environment.Commands {
		if !command.HasSucceeded() || !o.isSubjectTo(command) || o.Start.Before(command.End) {
			continue
		}
		rule := ServedAfterBlock
		if command.Kind == Revoke {
			// An invalid token in the header still reads a public blob.
			if rule = AcceptedAfterRevoke; o.Kind.IsRead() && o.SiteID == "" && m.mayBeReadable(anonymousRead, newReadWindow(o)) {
				continue
			}
		}
		delay := o.Start.Sub(command.End)
		if o.hasSuccessStatus() {
			v.LongestWithdrawal = max(v.LongestWithdrawal, delay)
		}
		if delay > PolicyDelay {
			v.WithdrawnRequestCount++
			v.reportIf(o.hasSuccessStatus(), rule, o, command)
		}
	}
}
