package builtin

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// Applications derive the keys of advisory locks from these, and may share them with a PostgreSQL server.
func (t *table) addHashFunctions() {
	t.addScalar("hashtext", func(_ *Call, a []Value) (Value, error) {
		return query.NewInteger(int64(int32(hashBytes(a[0].Bytes(), 0)))), nil
	})
	t.addScalar("hashtextextended", func(_ *Call, a []Value) (Value, error) {
		return query.NewInteger(int64(hashBytes(a[0].Bytes(), uint64(a[1].Integer())))), nil
	})
	t.addScalar("satisfies_hash_partition", satisfiesHashPartition)
}

// CanHashPartition reports whether a key of dataType selects the same hash partition as in PostgreSQL.
func CanHashPartition(dataType *types.Type) bool {
	return slices.Contains([]*types.Type{types.Int2, types.Int4, types.Int8, types.Text, types.Varchar, types.UUID}, dataType)
}

// AnyHashTableOID is the only table that satisfies_hash_partition accepts. It stands for one with a single key.
const AnyHashTableOID = types.FirstUserOID - 1

func satisfiesHashPartition(c *Call, a []Value) (Value, error) {
	const seed, combiningTerm = 0x7a5b22367996dcfd, 0x49a0f4dd15e5a8e3
	if len(a) != 4 || a[0].Integer() != int64(AnyHashTableOID) || !CanHashPartition(c.Types[3]) {
		return Value{}, newRefusal("satisfies_hash_partition is not supported outside of the bound of a partition")
	}
	modulus, remainder, key := a[1].Integer(), a[2].Integer(), a[3]
	switch {
	case slices.ContainsFunc(a[:3], isNull):
		return newBool(false)
	case remainder < 0 || remainder >= modulus:
		return Value{}, newParameterError("remainder for hash partition must be at least zero and less than modulus")
	case isNull(key):
		return newBool(remainder == 0)
	case key.Kind() == query.KindInteger: // The high half is 0 for a value that fits 32 bits.
		number := key.Integer()
		key = query.NewBlob(binary.LittleEndian.AppendUint32(c.getBuffer(), uint32(number^number>>32^number>>63)))
	}
	return newBool((hashBytes(key.Bytes(), seed)+combiningTerm)%uint64(modulus) == uint64(remainder))
}

// hashBytes is Bob Jenkins's lookup3, with the initial state and last block of PostgreSQL on a little-endian processor.
func hashBytes(content []byte, seed uint64) uint64 {
	const blockBytes = 12
	initial := 0x9e3779b9 + 3923095 + uint32(len(content))
	state := [3]uint32{initial, initial, initial}
	mix := func() {
		for step, rotation := range [...]int{4, 6, 8, 16, 19, 4} {
			target, next, source := step%3, (step+1)%3, (step+2)%3
			state[target] = (state[target] - state[source]) ^ bits.RotateLeft32(state[source], rotation)
			state[source] += state[next]
		}
	}
	addBlock := func(block []byte) {
		for index := range state {
			state[index] += binary.LittleEndian.Uint32(block[4*index:])
		}
	}
	if seed != 0 {
		state[0], state[1] = state[0]+uint32(seed>>32), state[1]+uint32(seed)
		mix()
	}
	for ; len(content) >= blockBytes; content = content[blockBytes:] {
		addBlock(content)
		mix()
	}
	var last [blockBytes]byte // Its ninth byte stays 0.
	copy(last[9:], content[copy(last[:8], content):])
	addBlock(last[:])
	for step, rotation := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		target, source := (step+2)%3, (step+1)%3
		state[target] = (state[target] ^ state[source]) - bits.RotateLeft32(state[source], rotation)
	}
	return uint64(state[1])<<32 | uint64(state[2])
}
