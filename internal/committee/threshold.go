package committee

import "slices"

// HasDecodeThreshold reports whether f + 1 slots of one partition match.
func (c *Committee) HasDecodeThreshold(matches func(Slot) bool) bool {
	return slices.ContainsFunc(c.SelectSlots(matches), func(shards ShardSet) bool { return shards.Count() >= c.Params.GetDecodeThreshold() })
}
