package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type edit func(*Operation)

// newOperation returns an operation of one second, with a correct body or certificate.
func newOperation(kind Kind, startSecond int64, status int, edits ...edit) *Operation {
	o := &Operation{Kind: kind, BlobID: "a", BlobSize: 9, Start: time.Unix(startSecond, 0), End: time.Unix(startSecond+1, 0), Status: status, RetryAfter: "1"}
	if o.HasSucceeded() && kind == Get {
		o.Body = &Body{Length: 9, ExpectedLength: 9, Hash: "h", ExpectedHash: "h"}
	} else if o.HasSucceeded() && !kind.IsRead() && !kind.IsDeletion() {
		o.Certificate = &Certificate{BlobID: "a", Size: 9}
	}
	for _, apply := range edits {
		apply(o)
	}
	return o
}

func setTTL(ttl time.Duration) edit {
	return func(o *Operation) { o.TTL, o.Certificate.ExpiresAt = ttl, new(o.Start.Add(ttl)) }
}

// setDelay makes the response arrive all at once after delaySeconds, which include stallSeconds.
func setDelay(delaySeconds, stallSeconds float64) edit {
	return func(o *Operation) {
		o.LongestWait, o.StallDuration = time.Duration(delaySeconds*float64(time.Second)), time.Duration(stallSeconds*float64(time.Second))
		o.End = o.Start.Add(o.LongestWait)
	}
}

func TestCheckReportsExactlyTheViolatedRule(t *testing.T) {
	type operations = []*Operation
	put, shortPut, deletion := newOperation(Put, 0, 201), newOperation(Put, 0, 201, setTTL(10*time.Second)), newOperation(Delete, 10, 204)
	truncateBody := func(o *Operation) { o.Body.Length-- }
	corruptBody := func(o *Operation) { o.Body.Hash = "x" }
	resetConnection := func(o *Operation) { o.Error = "reset" }
	setTimeout := func(o *Operation) { o.IsTimeout, o.End = true, o.Start.Add(30*time.Second) }
	setOwner := func(o *Operation) { o.Owner = "bob" }
	setOverloaded := func(o *Operation) { o.Code = "overloaded" }
	setLastAttempt := func(o *Operation) { o.IsLastAttempt = true }
	for name, test := range map[string]struct {
		history  operations
		expected Rule
	}{
		"correct read":                  {operations{put, newOperation(Get, 5, 200)}, ""},
		"wrong byte":                    {operations{put, newOperation(Get, 5, 200, corruptBody)}, WrongBytes},
		"wrong byte before a reset":     {operations{put, newOperation(Get, 5, 200, corruptBody, resetConnection)}, WrongBytes},
		"short body":                    {operations{put, newOperation(Get, 5, 200, truncateBody)}, ShortBody},
		"short body with a reset":       {operations{put, newOperation(Get, 5, 200, truncateBody, resetConnection)}, ""},
		"404 after a certificate":       {operations{put, newOperation(Get, 5, 404)}, FalseNotFound},
		"404 for an extension":          {operations{put, newOperation(Extend, 5, 404)}, FalseNotFound},
		"404 during the upload":         {operations{put, newOperation(Get, 0, 404)}, ""},
		"404 after a deletion":          {operations{put, deletion, newOperation(Get, 12, 404)}, ""},
		"404 before a deletion":         {operations{put, deletion, newOperation(Get, 5, 404)}, FalseNotFound},
		"404 after a second upload":     {operations{put, deletion, newOperation(Put, 12, 201), newOperation(Get, 15, 404)}, FalseNotFound},
		"404 after unknown deletion":    {operations{put, newOperation(Delete, 2, 0), newOperation(Get, 50, 404)}, ""},
		"404 after a later upload":      {operations{newOperation(Delete, -9, 0), put, newOperation(Get, 5, 404)}, FalseNotFound},
		"unknown upload, then deletion": {operations{newOperation(Put, 0, 503), deletion, newOperation(Get, 72, 200)}, ServedAfterDelete},
		"404 before expiry":             {operations{shortPut, newOperation(Get, 5, 404)}, FalseNotFound},
		"404 after expiry":              {operations{shortPut, newOperation(Get, 10, 404)}, ""},
		"content after expiry":          {operations{shortPut, newOperation(Get, 12, 200)}, ServedAfterExpiry},
		"content 0.5 s after expiry":    {operations{newOperation(Put, 0, 201, setTTL(9500*time.Millisecond)), newOperation(Get, 10, 200)}, ServedAfterExpiry},
		"unknown extension":             {operations{shortPut, newOperation(Extend, 5, 503), newOperation(Get, 12, 200)}, ""},
		"unknown extension after a 404": {operations{shortPut, newOperation(Extend, 5, 503), newOperation(Get, 12, 404), newOperation(Get, 74, 200)}, ServedAfterNotFound},
		"unknown addition after a 404":  {operations{put, newOperation(AddReference, 5, 503, setOwner), deletion, newOperation(Get, 12, 404), newOperation(Get, 74, 200)}, ServedAfterNotFound},
		"upload after a 404":            {operations{newOperation(Put, 0, 503), newOperation(Get, 12, 404), newOperation(Get, 74, 200)}, ""},
		"404 during a deletion":         {operations{put, newOperation(Delete, 10, 503), newOperation(Get, 12, 404), newOperation(Get, 74, 200)}, ""},
		"content 50 s after delete":     {operations{put, deletion, newOperation(Get, 61, 200)}, ""},
		"content 61 s after delete":     {operations{put, deletion, newOperation(Get, 72, 200)}, ServedAfterDelete},
		"unknown upload":                {operations{put, deletion, newOperation(Put, 20, 0, setTimeout), newOperation(Get, 72, 200)}, ""},
		"refusal":                       {operations{put, newOperation(Get, 5, 503)}, ""},
		"refusal of last attempt":       {operations{put, newOperation(Get, 5, 503, setLastAttempt)}, Unreadable},
		"refusal of last upload":        {operations{newOperation(Put, 5, 503, setLastAttempt)}, Unwritable},
		"overload after 1 s":            {operations{newOperation(Get, 5, 503, setOverloaded)}, ""},
		"overload after 1.2 s":          {operations{newOperation(Get, 5, 503, setOverloaded, setDelay(1.2, 0))}, SlowRefusal},
		"overload after a stall":        {operations{newOperation(Get, 5, 503, setOverloaded, setDelay(4, 3))}, ""},
		"refusal after 3 s":             {operations{newOperation(Get, 5, 503, setDelay(3, 0))}, SlowRefusal},
		"refusal after 1.05 s":          {operations{newOperation(Get, 5, 503, setDelay(1.05, 0))}, SlowRefusal},
		"no byte for 12 s":              {operations{put, newOperation(Get, 5, 200, setDelay(12, 0))}, Hang},
		"no byte during a stall":        {operations{put, newOperation(Get, 5, 200, setDelay(12, 4))}, ""},
		"no Retry-After":                {operations{newOperation(Put, 5, 503, func(o *Operation) { o.RetryAfter = "" })}, MissingRetryAfter},
		"read timeout":                  {operations{newOperation(Get, 5, 0, setTimeout)}, Hang},
		"status 500":                    {operations{newOperation(Get, 5, 500)}, UnexpectedStatus},
		"bad signature":                 {operations{newOperation(Put, 0, 201, func(o *Operation) { o.Certificate.Error = "signature" })}, InvalidCertificate},
		"certificate of other blob":     {operations{newOperation(Put, 0, 201, func(o *Operation) { o.Certificate.BlobID = "b" })}, InvalidCertificate},
		"expiry before the TTL":         {operations{newOperation(Put, 0, 201, setTTL(time.Second), func(o *Operation) { o.TTL = time.Hour })}, InvalidCertificate},
		"shortened life":                {operations{put, newOperation(Put, 5, 201, setTTL(time.Hour))}, ShortenedLife},
	} {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, test.expected, test.history)
		})
	}
}

// requireViolation requires exactly one violation of the expected rule, or none if that is empty.
func requireViolation(t *testing.T, expected Rule, history []*Operation) {
	violations := Check(history).Violations
	if expected == "" {
		require.Empty(t, violations)
		return
	}
	require.Len(t, violations, 1)
	require.Equal(t, expected, violations[0].Rule)
}
