package workload

import (
	"fmt"
	"strconv"
	"strings"
)

// Row content is a function of the key and the seed. Each function has a Go form, which checks
// answers, and a SQL form, which loads data. The SQL form is valid in SQLite and PostgreSQL, so it
// uses only integer arithmetic that cannot overflow 64 bits.

const hashModulus = 1<<31 - 1

var hashMultipliers = [...]int64{1103515245, 1664525013, 742938285, 950706376, 1226874159, 1343714438, 630360016}

// rowHashes are the pseudo-random numbers from which one row's fields are taken.
type rowHashes [len(hashMultipliers) - 1]uint32

// computeHash returns hash number index of input, which must be below 2^32.
func computeHash(index int, input, seed int64) uint32 {
	left, right := input*hashMultipliers[index]+seed, input*hashMultipliers[index+1]+seed
	return uint32(left % hashModulus * (right % hashModulus) % hashModulus)
}

func formatHashSQL(index int, input string, seed int64) string {
	return fmt.Sprintf("(%[1]s * %[2]d + %[4]d) %% %[5]d * ((%[1]s * %[3]d + %[4]d) %% %[5]d) %% %[5]d AS h%[6]d",
		input, hashMultipliers[index], hashMultipliers[index+1], seed, hashModulus, index)
}

// field is a word or a number that some digits of one hash select.
type field struct {
	// prefix precedes the field in the details text.
	prefix    string
	hashIndex int
	divisor   uint32
	// words are the choices. If it is nil, the choices are count numbers from minimum upward.
	words          []string
	minimum, count uint32
}

func (f *field) appendValue(buffer []byte, hashes *rowHashes) []byte {
	selector := hashes[f.hashIndex] / f.divisor
	if f.words == nil {
		return strconv.AppendUint(buffer, uint64(f.minimum+selector%f.count), 10)
	}
	return append(buffer, f.words[selector%uint32(len(f.words))]...)
}

func (f *field) formatSQL() string {
	if f.words == nil {
		return fmt.Sprintf("%d + h%d / %d %% %d", f.minimum, f.hashIndex, f.divisor, f.count)
	}
	var sql strings.Builder
	fmt.Fprintf(&sql, "CASE h%d / %d %% %d", f.hashIndex, f.divisor, len(f.words))
	for index, word := range f.words {
		fmt.Fprintf(&sql, " WHEN %d THEN '%s'", index, word)
	}
	return sql.String() + " END"
}

// No word contains a character that SQL or JSON escapes.
var ports = []string{
	"Rotterdam", "Singapore", "Hamburg", "Shanghai", "Antwerp", "Busan", "Los Angeles", "Jebel Ali",
	"Santos", "Valencia", "Felixstowe", "Colombo", "Savannah", "Durban", "Vancouver", "Melbourne",
}

var (
	originField      = field{hashIndex: 0, divisor: 1, words: ports}
	destinationField = field{hashIndex: 0, divisor: 16, words: ports}
	weightField      = field{hashIndex: 0, divisor: 256, minimum: 1000, count: 8_000_000}

	eventLocationField = field{hashIndex: 0, divisor: 1, words: ports}
	eventStatusField   = field{hashIndex: 0, divisor: 16, count: 100}
)

var detailsFields = []field{
	{prefix: "Container ", hashIndex: 1, divisor: 1, words: []string{"ATLU", "BRVU", "CNTU", "HRZU", "MRDU", "NVGU", "PCFU", "TRDU"}},
	{hashIndex: 1, divisor: 8, minimum: 1_000_000, count: 9_000_000},
	{prefix: ", seal ", hashIndex: 2, divisor: 1, minimum: 100_000, count: 900_000},
	{prefix: "; ", hashIndex: 2, divisor: 900_000, minimum: 2, count: 400},
	{prefix: " ", hashIndex: 3, divisor: 1, words: []string{"pallets", "cartons", "crates", "drums"}},
	{prefix: " of ", hashIndex: 3, divisor: 4, words: []string{
		"frozen seafood", "machine parts", "cotton textiles", "roasted coffee", "ceramic tiles", "lithium batteries",
		"office furniture", "solar panels", "printing paper", "olive oil", "copper wire", "medical supplies",
		"bicycle frames", "polymer resin", "canned fruit", "brake assemblies",
	}},
	{prefix: "; consignee ", hashIndex: 3, divisor: 64, words: []string{
		"Northern", "Atlantic", "Meridian", "Harbour", "Summit", "Pacific", "Continental", "Delta",
		"Eastgate", "Lakeside", "Pioneer", "Coastal", "Highland", "Union", "Orient", "Central",
	}},
	{prefix: " ", hashIndex: 3, divisor: 1024, words: []string{
		"Trading GmbH", "Imports Ltd", "Logistics BV", "Wholesale Inc", "Industries SA", "Supply Co", "Retail Pty", "Distribution AG",
	}},
	{prefix: "; terms ", hashIndex: 3, divisor: 8192, words: []string{"FOB", "CIF", "DAP", "EXW"}},
	{prefix: "; booking ", hashIndex: 4, divisor: 1, minimum: 100_000_000, count: 900_000_000},
	{prefix: "; tariff code ", hashIndex: 5, divisor: 1, minimum: 1000, count: 8700},
	{prefix: "; declared value USD ", hashIndex: 5, divisor: 8700, minimum: 500, count: 200_000},
	{prefix: "; ", hashIndex: 3, divisor: 32768, words: []string{
		"keep dry and away from heat", "do not stack above two tiers", "notify broker before arrival", "inspect seal at each transfer",
		"deliver on weekdays only", "fragile, handle with care", "hold for customs clearance", "forklift required at delivery",
	}},
}

func appendDetails(buffer []byte, hashes *rowHashes) []byte {
	for index := range detailsFields {
		field := &detailsFields[index]
		buffer = field.appendValue(append(buffer, field.prefix...), hashes)
	}
	return buffer
}

func formatDetailsSQL() string {
	var arguments []string
	for _, field := range detailsFields {
		arguments = append(arguments, "'"+field.prefix+"'", field.formatSQL())
	}
	return "concat(" + strings.Join(arguments, ", ") + ")"
}
