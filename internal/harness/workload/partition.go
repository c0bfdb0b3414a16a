package workload

import "fmt"

// Partition selects the keys of one of several clients that load a database at the same time. Only that
// client reads and writes them, so its ledger checks them completely. The zero value selects all keys.
type Partition struct{ index, otherCount int64 }

// Count returns the number of clients.
func (p Partition) Count() int { return int(p.otherCount + 1) }

// IsFirst reports whether p is that of the first or the only client.
func (p Partition) IsFirst() bool { return p.index == 0 }

// MarshalText returns the form that UnmarshalText accepts.
func (p Partition) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d/%d", p.index+1, p.Count()), nil
}

// UnmarshalText accepts a client's number and the number of clients, such as 1/2.
func (p *Partition) UnmarshalText(text []byte) error {
	var number, count int64
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &number, &count); err != nil || number < 1 || number > count || count > MaximumSourceCount {
		return fmt.Errorf("client %q is not NUMBER/COUNT with 1 <= NUMBER <= COUNT <= %d", text, MaximumSourceCount)
	}
	*p = Partition{number - 1, count - 1}
	return nil
}

// keyRange holds the keys from first to last.
type keyRange struct{ first, last int64 }

func (r keyRange) contains(key int64) bool { return key >= r.first && key <= r.last }
func (r keyRange) countKeys() int64        { return r.last - r.first + 1 }

// selectKeys returns the share of p among the keys from 1 to keyCount.
func (p Partition) selectKeys(keyCount int64) keyRange {
	return keyRange{keyCount*p.index/(p.otherCount+1) + 1, keyCount * (p.index + 1) / (p.otherCount + 1)}
}
