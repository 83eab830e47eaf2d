package refsync

// The model test runs single steps of the background work.
var (
	ClaimGarbage  = (*Collector).claimGarbage
	DeleteGarbage = (*Collector).deleteGarbage
	MoveGarbage   = (*Collector).moveGarbage
	MigrateBatch  = (*Migrator).migrateBatch
)
