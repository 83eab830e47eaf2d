package committee

// Formats of a cluster's records, messages and stores.
const (
	// ReferenceFormat is the first format with owned, named and private references.
	ReferenceFormat = 2
	// AccessFormat is the first format whose policy may hold more than tokens and blocked IDs, such as admins and edges.
	AccessFormat = 3
	// LatestFormat is the highest format that this program supports.
	LatestFormat = 3
)

// GetFormat returns the format that a process activates by adopting c. From then on it refuses
// peers and committees of a lower format. It returns 1 if c is nil.
func (c *Committee) GetFormat() int {
	if c == nil {
		return 1
	}
	return c.Format
}

// GetConfirmedFormat returns the highest format that 2f + 1 shards of every partition had activated
// when c was signed. Gateways write records of this format. It returns 1 if c is nil.
func (c *Committee) GetConfirmedFormat() int {
	if c == nil {
		return 1
	}
	return c.ConfirmedFormat
}
