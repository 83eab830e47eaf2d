package gateway

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

// The query parameters of writes.
const (
	parameterTTL        = "ttl"
	parameterReference  = "reference"
	parameterVisibility = "visibility"
	parameterAll        = "all"
	parameterOwner      = "owner"
)

var errFormatNotActivated = &apiError{http.StatusConflict, "format_not_activated",
	"named and private references need format 2, which the cluster activates once every process is upgraded"}

// writeQuery is what the token and the query of a write ask for.
type writeQuery struct {
	upload.Target
	upload.Terms
	hasTTL bool
	// signed is the last record that the write has sent to the nodes, or the zero record.
	signed *blob.Record
}

// parseWriteQuery accepts each of allowed once, and no other parameter: a ttl or visibility that is dropped by mistake
// would store a blob forever, or publish it. It leaves Target.ID to the caller.
func (g *Gateway) parseWriteQuery(w *responseWriter, r *http.Request, allowed ...string) (query writeQuery, err error) {
	sender := &w.caller
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return query, newMalformedError("invalid query: %v", err)
	}
	for name, occurrences := range values {
		if !slices.Contains(allowed, name) {
			return query, newMalformedError("unknown parameter %q, expected only %s", name, strings.Join(allowed, ", "))
		}
		if len(occurrences) > 1 {
			return query, newMalformedError("the parameter %s occurs %d times, expected once", name, len(occurrences))
		}
	}
	if query.hasTTL = values.Has(parameterTTL); query.hasTTL {
		if query.TTL, err = blob.ParseTTL(values.Get(parameterTTL)); err != nil {
			return query, newMalformedError("%v", err)
		}
	}
	switch visibility := values.Get(parameterVisibility); {
	case visibility == blob.KindPublic.String():
		query.Kind = new(blob.KindPublic)
	case visibility == blob.KindPrivate.String():
		query.Kind = new(blob.KindPrivate)
	case values.Has(parameterVisibility):
		return query, newMalformedError("visibility is %q, expected public or private", visibility)
	}
	query.Reference = blob.Reference{Owner: sender.Owner, Name: values.Get(parameterReference)}
	if err := checkServiceReference(sender.Token, query.Reference); err != nil {
		return query, err
	}
	if sender.signed != nil && query.Reference.IsS3() {
		return query, errSignedReference
	}
	if query.ExcludesLegacy = sender.signed != nil; values.Has(parameterOwner) {
		query.Reference.Owner, query.ExcludesLegacy = values.Get(parameterOwner), true
	}
	if query.Reference == blob.AllReferences {
		return query, newMalformedError("reference %q has no owner", query.Reference.Name)
	}
	if err := query.Reference.Validate(); err != nil {
		return query, newMalformedError("%v", err)
	}
	hasRight := right(hasAnyRight) // The route has required the others.
	switch all := values.Get(parameterAll); {
	case all == "true" && !values.Has(parameterReference) && !values.Has(parameterOwner):
		query.Reference, hasRight = blob.AllReferences, canDeleteAll
	case all != "false" && values.Has(parameterAll):
		return query, newMalformedError("all is %q, expected false, or true without a reference or an owner", all)
	case values.Has(parameterOwner):
		hasRight = canDeleteAll
	case r.Method == http.MethodDelete:
		hasRight = canDelete
	}
	if !hasRight(sender) {
		return query, errForbidden
	}
	query.signed = new(blob.Record)
	query.OnSigned = func(record blob.Record) {
		*query.signed = record
		g.logRecord("write_intent", w, r, record, "pending") // The process may be killed before recordWrite.
	}
	if err := g.setCallerChecks(&query.Target, r); err != nil {
		return query, err
	}
	// The token may be revoked while a body arrives.
	query.CheckAccess = func() error { return g.checkRevocation(sender) }
	if query.Reference.Name != "" || values.Has(parameterOwner) || query.Kind != nil && *query.Kind == blob.KindPrivate {
		return query, g.checkReferencesEnabled()
	}
	return query, nil
}

func (g *Gateway) checkReferencesEnabled() error {
	switch {
	case g.areReferencesEnabled():
		return nil
	case g.config.GetCommittee() == nil:
		return errNoCommittee
	}
	return errFormatNotActivated
}
