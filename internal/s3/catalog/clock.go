package catalog

import (
	"context"
	"errors"
	"time"
)

// All instances share the clock of the catalog's machine, so it orders and dates writes. A deletion needs the agreement of the
// instance's clock, so that one wrong clock erases nothing. SQLite has the instance's clock, so a gateway's is the second one there.

const (
	// clockStepTolerance exceeds the resolution of SQLite's clock.
	clockStepTolerance = 10 * time.Millisecond
	// clockDriftDivisor bounds the relative drift of two clocks, while NTP slews both.
	clockDriftDivisor = 500
	// gatewayClockTolerance exceeds the resolution and the usual age of a response's Date header.
	gatewayClockTolerance = time.Minute
)

var errMissingState = errors.New("the table catalog_state is empty")

// clockReading is a time of another machine's clock, and the monotonic time at which this instance received it.
type clockReading struct{ remoteTime, receivedAt time.Time }

func (r *clockReading) getTime() time.Time { return r.remoteTime.Add(time.Since(r.receivedAt)) }

// getClockExpression returns the SQL for the catalog's clock in Unix microseconds.
func (c *Catalog) getClockExpression() string {
	if c.isPostgres {
		return "CAST(extract(epoch FROM clock_timestamp()) * 1000000 AS BIGINT)"
	}
	return "CAST(unixepoch('subsec') * 1000000 AS BIGINT)"
}

func (c *Catalog) storeClockReading(microseconds int64) {
	c.clock.Store(&clockReading{time.UnixMicro(microseconds), time.Now()})
}

// loadClock takes the first reading. A reading connection would wait for the synchronous replicas after a recovery.
func (c *Catalog) loadClock(ctx context.Context) error {
	var microseconds int64
	err := c.writer.QueryRowContext(ctx, "SELECT "+c.getClockExpression()).Scan(&microseconds)
	if err == nil {
		c.storeClockReading(microseconds)
	}
	return err
}

// UpdateClock takes a new reading, as Open and RecordArrival do.
func (c *Catalog) UpdateClock(ctx context.Context) error {
	microseconds, err := queryRow[number](ctx, c, errMissingState, "SELECT "+c.getClockExpression())
	if err == nil {
		c.storeClockReading(int64(*microseconds))
	}
	return err
}

// GetTime returns the catalog's time, from the last reading.
func (c *Catalog) GetTime() time.Time {
	if reading := c.clock.Load(); c.isPostgres && reading != nil {
		return reading.getTime()
	}
	return time.Now()
}

// RecordGatewayTime takes the Date of a gateway's response that has just arrived.
func (c *Catalog) RecordGatewayTime(date time.Time) {
	c.gatewayClock.Store(&clockReading{date, time.Now()})
}

// getRemoteTime returns the time of the clock that checks the instance's. It adds tolerance to a gateway's.
func (c *Catalog) getRemoteTime(tolerance time.Duration) time.Time {
	if reading := c.gatewayClock.Load(); !c.isPostgres && reading != nil {
		return reading.getTime().Add(tolerance)
	}
	return c.GetTime()
}

// GetEarliestTime returns the earlier of the remote and the instance's time, with which a deadline is compared.
func (c *Catalog) GetEarliestTime() time.Time {
	return time.UnixMicro(min(c.getRemoteTime(gatewayClockTolerance).UnixMicro(), time.Now().UnixMicro()))
}

// GetLatestTime returns the later of the remote and the instance's time, from which a lifetime is counted.
func (c *Catalog) GetLatestTime() time.Time {
	return time.UnixMicro(max(c.getRemoteTime(-gatewayClockTolerance).UnixMicro(), time.Now().UnixMicro()))
}

// Arrival describes the start of a request.
type Arrival struct {
	// Sequence exceeds that of every write that had committed, and is at least Time in Unix microseconds.
	Sequence int64
	// Time is from the catalog's clock.
	Time time.Time
}

// sequenceBounds are the lower bounds of a new sequence.
type sequenceBounds struct{ minimum, lastCommitted, offset, clockMicroseconds int64 }

func (b *sequenceBounds) getColumns() []any {
	return []any{&b.minimum, &b.lastCommitted, &b.offset, &b.clockMicroseconds}
}

// RecordArrival issues the sequence of a request that begins now. It writes only after the catalog's clock has stepped back. It
// then raises the offset, since the instances would otherwise count up from the last sequence independently.
func (c *Catalog) RecordArrival(ctx context.Context) (Arrival, error) {
	for {
		lastIssued := c.getLastSequence()
		bounds, err := queryRow[sequenceBounds](ctx, c, errMissingState,
			"SELECT min_sequence, "+selectLastSequence+", sequence_offset, "+c.getClockExpression()+" FROM catalog_state")
		if err != nil {
			return Arrival{}, err
		}
		c.storeClockReading(bounds.clockMicroseconds)
		lowerBound := max(bounds.minimum, bounds.lastCommitted+1)
		requiredOffset := max(lowerBound, lastIssued) - bounds.clockMicroseconds
		if requiredOffset <= bounds.offset+clockStepTolerance.Microseconds() {
			return Arrival{c.issueSequence(max(lowerBound, bounds.clockMicroseconds+bounds.offset)), time.UnixMicro(bounds.clockMicroseconds)}, nil
		}
		if err := c.runStatement(ctx, "UPDATE catalog_state SET sequence_offset = $1 WHERE sequence_offset < $1", requiredOffset); err != nil {
			return Arrival{}, err
		}
	}
}

func (c *Catalog) getLastSequence() int64 {
	c.sequenceMutex.Lock()
	defer c.sequenceMutex.Unlock()
	return c.lastSequence
}

func (c *Catalog) issueSequence(lowerBound int64) int64 {
	c.sequenceMutex.Lock()
	defer c.sequenceMutex.Unlock()
	c.lastSequence = max(c.lastSequence+1, lowerBound)
	return c.lastSequence
}

// getMinClock returns the Unix microseconds that the catalog's clock has reached, unless it has stepped back since the arrival of
// o. A later request may then have got a lower sequence, since no commit needs to have shown the step.
func (o Order) getMinClock() int64 {
	if o.ReceivedAt.IsZero() {
		return 0
	}
	elapsed := time.Since(o.ReceivedAt)
	return o.arrivedAt.Add(elapsed - elapsed/clockDriftDivisor - clockStepTolerance).UnixMicro()
}
