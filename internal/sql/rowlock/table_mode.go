package rowlock

// TableMode is a mode of PostgreSQL's LOCK TABLE, with its number there.
type TableMode int32

// The modes, from the weakest.
const (
	TableAccessShare TableMode = iota + 1
	TableRowShare
	TableRowExclusive
	TableShareUpdateExclusive
	TableShare
	TableShareRowExclusive
	TableExclusive
	TableAccessExclusive
)

// A table has four locks, whose keys differ from that of the table by these masks. Most statements need only one: a write
// shares writerMask, and a locking clause shares rowLockerMask.
const writerMask, rowLockerMask, maintenanceMask, accessMask Key = 0, 0x2545f491, 0x4f6cdd1d, 0x1b873593

// requestsByTableMode yields exactly PostgreSQL's conflicts between the modes. Each key is a mask.
var requestsByTableMode = [...][]Request{
	TableAccessShare:          {{accessMask, ModeCommutative}},
	TableRowShare:             {{rowLockerMask, ModeCommutative}},
	TableRowExclusive:         {{writerMask, ModeCommutative}},
	TableShareUpdateExclusive: {{writerMask, ModeCommutative}, {maintenanceMask, ModeExclusive}},
	TableShare:                {{writerMask, ModeShared}},
	TableShareRowExclusive:    {{writerMask, ModeExclusive}},
	TableExclusive:            {{writerMask, ModeExclusive}, {rowLockerMask, ModeExclusive}},
	TableAccessExclusive:      {{writerMask, ModeExclusive}, {rowLockerMask, ModeExclusive}, {accessMask, ModeExclusive}},
}

// AppendTableRequests appends the locks that stand for mode on the table with key.
func AppendTableRequests(requests []Request, key Key, mode TableMode) []Request {
	for _, request := range requestsByTableMode[mode] {
		requests = append(requests, Request{key ^ request.Key, request.Mode})
	}
	return requests
}

// GetRowShareRequest returns the only lock of TableRowShare on the table with key.
func GetRowShareRequest(key Key) Request { return Request{key ^ rowLockerMask, ModeCommutative} }

// ListEscalatedRequests takes the key of the request of TableRowShare or TableRowExclusive, and returns those of
// TableExclusive, which cover every row of that table.
func ListEscalatedRequests(key Key) []Request { return AppendTableRequests(nil, key, TableExclusive) }
