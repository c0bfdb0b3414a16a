package reader

import "context"

const (
	// warmReaderBytes holds a session with a full page cache.
	warmReaderBytes = 5 << 20
	// Warm readers may take one in budgetBytesPerWarmByte of the sessions' memory.
	budgetBytesPerWarmByte = 8
)

// WarmReaders gives up to readerCount readers the latest schema and the memory of their caches. It ignores
// errors, which a query meets again if they matter.
func (p *Pool) WarmReaders(ctx context.Context, readerCount int) {
	budget := p.database.SessionMemory
	for _, r := range p.readers[:min(readerCount, len(p.readers), int(budget.LimitBytes()/budgetBytesPerWarmByte/warmReaderBytes))] {
		if budget.IsScarce() || !r.isInUse.CompareAndSwap(false, true) {
			continue
		}
		if r.start(ctx, nil) == nil && r.connection.Session.PopulateMemory(warmReaderBytes) == nil {
			_, _, _ = r.connection.Session.Describe("SELECT name FROM sqlite_schema")
		}
		r.finish()
	}
}
