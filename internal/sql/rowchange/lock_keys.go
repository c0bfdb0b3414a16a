package rowchange

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
)

// The keys of locks are hashes. Two equal values must have equal hashes, whereas a collision causes only a wait.

const oddMultiplier = 0x9e3779b97f4a7c15

func mixBits(bits uint64) uint64 {
	bits *= oddMultiplier
	return bits ^ bits>>32
}

func hashValue(value query.Value) uint64 {
	switch value.Kind() {
	case query.KindInteger:
		return uint64(value.Integer())
	case query.KindReal:
		if number := value.Real(); number == math.Trunc(number) && math.Abs(number) <= 1<<62 {
			return uint64(int64(number))
		}
		return math.Float64bits(value.Real())
	default:
		return xxh3.Hash(value.Bytes())
	}
}

// ExtendRowKey adds the next value of a row's key to the key of its lock, which starts as Table.NameHash.
func ExtendRowKey(key rowlock.Key, value query.Value) rowlock.Key {
	return key&rowlock.TableMask | rowlock.Key(mixBits(uint64(key)^hashValue(value)))&^rowlock.TableMask
}

// GetRowLockKey returns the key of the lock of an updated or deleted row.
func (c *Change) GetRowLockKey() rowlock.Key {
	key := rowlock.Key(c.Table.NameHash)
	for index := range c.CountKeyValues() {
		key = ExtendRowKey(key, c.GetKeyValue(Old, index))
	}
	return key
}

// GetLockKey returns the key of the lock of the whole table.
func (t *Table) GetLockKey() rowlock.Key { return rowlock.Key(t.NameHash) }

// hashUnderCollation omits a text under a collation that it does not know.
func hashUnderCollation(value query.Value, collation string) uint64 {
	switch text := value.Bytes(); {
	case value.Kind() != query.KindText || collation == "BINARY":
		return hashValue(value)
	case collation == "RTRIM":
		return xxh3.Hash(bytes.TrimRight(text, " "))
	case collation == "NOCASE":
		text, _, _ = bytes.Cut(text, []byte{0})
		return xxh3.Hash(bytes.ToLower(text))
	default:
		return 0
	}
}

// hashValues returns false if a value is NULL, which equals no other. The bits in rowlock.TableMask depend only on k. They
// differ from those of the table's rows, so that the priority of a write to those does not delay their children.
func (k *UniqueKey) hashValues(getValue func(position int) query.Value) (hash uint64, hasValue bool) {
	for position, collation := range k.collations {
		value, column := getValue(position), position
		if value.Kind() == query.KindNull {
			return 0, false
		}
		if !k.IsComputed() {
			column = k.Columns[position]
		}
		hash += mixBits(mixBits(k.seed+uint64(column)+1) ^ hashUnderCollation(value, collation))
	}
	return ^k.seed&uint64(rowlock.TableMask) | hash&^uint64(rowlock.TableMask), true
}

// GetLockKey returns the key of the lock of values, which belong to the columns of a key that is not computed.
func (k *UniqueKey) GetLockKey(values []query.Value) (_ rowlock.Key, hasValue bool) {
	hash, hasValue := k.hashValues(func(position int) query.Value { return values[position] })
	return rowlock.Key(hash), hasValue
}

type affinity uint8

const (
	affinityNone affinity = iota
	affinityText
	affinityNumeric
)

func findAffinity(declaredType string) affinity {
	switch name := strings.ToUpper(declaredType); {
	case strings.Contains(name, "INT"):
		return affinityNumeric
	case strings.Contains(name, "CHAR") || strings.Contains(name, "CLOB") || strings.Contains(name, "TEXT"):
		return affinityText
	case name == "" || name == "ANY" || strings.Contains(name, "BLOB"):
		return affinityNone
	default:
		return affinityNumeric
	}
}

func (a affinity) convertValue(value query.Value) query.Value {
	switch kind := value.Kind(); {
	case a == affinityText && kind == query.KindInteger:
		return query.NewText(strconv.FormatInt(value.Integer(), 10))
	case a == affinityText && kind == query.KindReal:
		text := strconv.FormatFloat(value.Real(), 'g', -1, 64)
		if !strings.ContainsAny(text, ".e") {
			text += ".0"
		}
		return query.NewText(text)
	case a == affinityNumeric && kind == query.KindText:
		text := strings.TrimSpace(string(value.Bytes()))
		if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
			return query.NewInteger(integer)
		}
		if number, err := strconv.ParseFloat(text, 64); err == nil && !strings.ContainsAny(text, "nNxX_") {
			return query.NewReal(number)
		}
	}
	return value
}

func (c *Change) getColumn(layout *Layout, side Side, column int) query.Value {
	if column == layout.RowidColumn {
		return query.NewInteger(c.GetRowid(side))
	}
	return c.GetValue(side, column)
}

func isSameValue(left, right query.Value) bool {
	return left.Kind() == right.Kind() && left.Integer() == right.Integer() && bytes.Equal(left.Bytes(), right.Bytes())
}

// changesColumns is true for any insertion or deletion.
func (c *Change) changesColumns(layout *Layout, columns []int) bool {
	return c.Operation != sqlite.ActionUpdate || slices.ContainsFunc(columns, func(column int) bool {
		return !isSameValue(c.getColumn(layout, Old, column), c.getColumn(layout, New, column))
	})
}

// VisitUniqueValues passes to visit the lock of each value of a unique key that the row has on side. With
// selectsChanged it omits those that change leaves in place, and a generated rowid, which is reserved.
func (r *Recorder) VisitUniqueValues(change *Change, side Side, selectsChanged bool, visit func(rowlock.Key)) error {
	layout, err := r.GetLayout(change.Table)
	if err != nil || !change.HasSide(side) {
		return err
	}
	// As in PostgreSQL, a change of any key to which a foreign key could refer counts as a change of all.
	changesAllKeys := selectsChanged && side == Old && slices.ContainsFunc(layout.UniqueKeys, func(key UniqueKey) bool {
		return !key.IsComputed() && change.changesColumns(layout, key.Columns)
	})
	for index := 0; err == nil && index < len(layout.UniqueKeys); index++ {
		key := &layout.UniqueKeys[index]
		if selectsChanged && !changesAllKeys && (side == Old && !key.IsComputed() || index == 0 && change.source.HasGeneratedRowid() || !change.changesColumns(layout, key.Columns)) {
			continue
		}
		var hash uint64
		var hasValue bool
		if key.IsComputed() {
			hash, hasValue, err = r.hashComputedValues(key, func(column int) query.Value { return change.getColumn(layout, side, column) })
		} else {
			hash, hasValue = key.hashValues(func(position int) query.Value { return change.getColumn(layout, side, key.Columns[position]) })
		}
		if hasValue {
			visit(rowlock.Key(hash))
		}
	}
	return err
}

// VisitParentValues passes to visit the lock of each value of a unique key to which change makes the row refer.
func (r *Recorder) VisitParentValues(change *Change, visit func(rowlock.Key)) error {
	return r.visitParentValues(change, New, visit)
}

func (r *Recorder) visitParentValues(change *Change, side Side, visit func(rowlock.Key)) error {
	layout, err := r.GetLayout(change.Table)
	if err != nil || !change.HasSide(side) {
		return err
	}
	for _, key := range layout.foreignKeys {
		if !change.changesColumns(layout, key.columns) {
			continue
		}
		if lockKey, hasValue := key.getLockKey(func(position int) query.Value { return change.getColumn(layout, side, key.columns[position]) }); hasValue {
			visit(lockKey)
		}
	}
	return nil
}
