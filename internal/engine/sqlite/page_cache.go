package sqlite

// wrapPageCache meters page accesses, and skips the truncations that cannot remove a page.
//
// SQLite truncates its cache to the database size at each commit, and scans the whole cache if it
// has seen a greater page number. Balancing a b-tree briefly renumbers a page to 262,145, so in a
// database below 1 GiB nearly every commit pays for that scan. See journal/writer-speed.md.
func (c *Conn) wrapPageCache(table functionTable) {
	var maxPageNumber uint32
	wrapFunction(table, "pcache1Fetch", func(fetch func(_, _, _ int32) int32) func(_, _, _ int32) int32 {
		return func(cache, number, mayCreate int32) int32 {
			if mayCreate != 0 {
				maxPageNumber = max(maxPageNumber, uint32(number))
			}
			c.chargeWork(workPerPageAccess)
			return fetch(cache, number, mayCreate)
		}
	})
	wrapFunction(table, "pcache1Truncate", func(truncate func(_, _ int32)) func(_, _ int32) {
		return func(cache, firstRemovedNumber int32) {
			if uint32(firstRemovedNumber) <= maxPageNumber {
				truncate(cache, firstRemovedNumber)
			}
		}
	})
}
