package wire

import (
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// IntentHandler learns that intent may keep the votes of a quorum from deciding the lookup blocked. It must not block.
type IntentHandler func(blocked LookupRequest, intent blob.Record)

// SetIntentHandler makes every later Lookup report to handler.
func (c *Client) SetIntentHandler(handler IntentHandler) { c.intentHandler.Store(&handler) }

// reportOpenIntents follows a vote that has left tally undecided.
func (c *Client) reportOpenIntents(tally *Tally) {
	if handler := c.intentHandler.Load(); handler != nil && !tally.abstaining.IsEmpty() && tally.HasQuorum() {
		for _, intent := range tally.ListOpenIntents() {
			(*handler)(tally.request, intent)
		}
	}
}

// ListOpenIntents returns the distinct, validly signed intents of the ballots. It omits those of retired keys, which may be
// forged, while at most f shards abstain.
func (t *Tally) ListOpenIntents() (intents []blob.Record) {
	hasHonestShard := t.abstaining.Count() >= t.Committee.Params.GetDecodeThreshold()
	for _, ballot := range t.Ballots {
		intent := ballot.OpenIntent
		if intent != nil && intent.ID == t.request.ID && intent.Purpose == blob.PurposeIntent && !slices.Contains(intents, *intent) &&
			(hasHonestShard || !t.Committee.IsWriterKeyRetired(intent.WriterKey)) && !IsRankForged(t.Committee, *intent) && t.IsAuthentic(intent) {
			intents = append(intents, *intent)
		}
	}
	return intents
}
