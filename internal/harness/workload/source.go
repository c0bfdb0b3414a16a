package workload

import "math/rand/v2"

// The rated load, in requests per second.
const (
	RatedWriteRate = 8_000
	RatedReadRate  = 60_000
	RatedRate      = RatedWriteRate + RatedReadRate
)

// Mix selects the share and the style of writes, and the distribution of keys.
type Mix struct {
	WriteFraction float64
	// IsUniform selects uniform keys instead of scrambled Zipfian ones.
	IsUniform bool
	Style     WriteStyle
}

// Mixes are the standard mixes by name.
var Mixes = map[string]Mix{
	"mixed":          {WriteFraction: float64(RatedWriteRate) / RatedRate},
	"reads":          {},
	"writes":         {WriteFraction: 1},
	"uniform-writes": {WriteFraction: 1, IsUniform: true},

	"interactive-mixed":          {WriteFraction: float64(RatedWriteRate) / RatedRate, Style: StyleInteractive},
	"interactive-writes":         {WriteFraction: 1, Style: StyleInteractive},
	"interactive-uniform-writes": {WriteFraction: 1, IsUniform: true, Style: StyleInteractive},
	"read-modify-write":          {WriteFraction: 1, Style: StyleReadModifyWrite},
}

// GetShare returns the fraction of requests that are of the given kind.
func (m Mix) GetShare(kind Kind) float64 {
	share := [KindCount]float64{ReadShipment: 0.7, ReadEvents: 0.2, ReadBalance: 0.1, TrackShipment: 0.7, BillAccount: 0.3}[kind]
	if kind.IsWrite() {
		return share * m.WriteFraction
	}
	return share * (1 - m.WriteFraction)
}

// Source draws the operations of one thread. It is not safe for concurrent use.
type Source struct {
	ledger                    *Ledger
	index                     int
	mix                       Mix
	random                    *rand.Rand
	shipmentKeys, accountKeys keyDistribution
}

// NewSource returns a source of operations. Sources that are in use at the same time must have
// distinct indexes below MaximumSourceCount. Sources with the same seed have the same hot keys.
func (l *Ledger) NewSource(index int, mix Mix, seed uint64) *Source {
	return &Source{
		ledger: l, index: index, mix: mix, random: rand.New(rand.NewPCG(seed, uint64(index)+1)),
		shipmentKeys: newKeyDistribution(l.dataset.ShipmentCount, mix.IsUniform, seed),
		accountKeys:  newKeyDistribution(l.dataset.AccountCount(), mix.IsUniform, seed),
	}
}

// DrawKind draws the kind of the next operation.
func (s *Source) DrawKind() Kind {
	for {
		fraction := s.random.Float64()
		for kind := range KindCount {
			if fraction -= s.mix.GetShare(kind); fraction < 0 {
				return kind
			}
		}
	}
}

// IssueOperation draws a key and records the operation in the ledger. The caller must call it
// before it sends the request.
func (s *Source) IssueOperation(kind Kind) Operation {
	keys, ownKeys := &s.shipmentKeys, s.ledger.tables[0].keys
	if kind.UsesAccount() {
		keys, ownKeys = &s.accountKeys, s.ledger.tables[1].keys
	}
	for { // All partitions draw from one distribution, so that together they keep its skew.
		if key := keys.drawKey(s.random); ownKeys.contains(key) {
			return s.ledger.issueOperation(s.index, kind, key)
		}
	}
}
