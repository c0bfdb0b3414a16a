package builtin

import (
	_ "embed" // For signatures.tsv.
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"quorate/internal/postgres/types"
)

// signatureTable holds facts from the catalog of PostgreSQL 18. Stored schemas name these OIDs, and PostgreSQL
// renumbers those above 10,000 between releases, so a line must never change.
//
//go:generate psql -Xq -f signatures.sql -o signatures.tsv
//go:embed signatures.tsv
var signatureTable string

// extensionTable lists the objects of extensions in the same format. FindFunctions and FindOperators have them as "EXTENSION.NAME".
//
//go:generate psql -Xq -f extensions.sql -o extensions.tsv
//go:embed extensions.tsv
var extensionTable string

type table struct {
	functionsByOID     [types.FirstUserOID]*Function
	functions          []*Function
	functionsByName    map[string][]*Function
	operators          []*Operator
	operatorsByName    map[string][]*Operator
	extensionOperators []*Operator
	casts              []*Cast
	castsByTypes       map[[2]types.OID]*Cast
}

// The table is built on its first use, so that a program without a PostgreSQL database does not pay for it.
var (
	sharedTable *table
	tableOnce   sync.Once
	extensions  []func(*table)
)

func getTable() *table {
	tableOnce.Do(func() {
		t := parseTable()
		t.implementAll()
		for _, extend := range extensions {
			extend(t)
		}
		sharedTable = t
	})
	return sharedTable
}

// Implement supplies a scalar function that needs the catalog or the session. pattern is a name, for all of its
// overloads, or a signature such as "setval(regclass,int8)". Only an init function may call it.
func Implement(pattern string, scalar Scalar) {
	addExtension(func(t *table) { t.addScalar(pattern, scalar) })
}

// ImplementRows is Implement for a set-returning function.
func ImplementRows(pattern string, openRows func(c *Call, arguments []Value) (RowSource, error)) {
	addExtension(func(t *table) { t.addRows(pattern, openRows) })
}

func addExtension(extend func(*table)) {
	if sharedTable != nil { // Another package's initialization has used the table.
		extend(sharedTable)
	}
	extensions = append(extensions, extend)
}

// FindFunctions returns the overloads of a function of pg_catalog. The caller must not change the slice.
func FindFunctions(name string) []*Function { return getTable().functionsByName[name] }

// FindFunction returns the function with the given OID, or nil.
func FindFunction(oid types.OID) *Function {
	if oid >= types.FirstUserOID {
		return nil
	}
	return getTable().functionsByOID[oid]
}

// FindOperators returns the overloads of an operator. The caller must not change the slice.
func FindOperators(name string) []*Operator { return getTable().operatorsByName[name] }

// FindCast returns the row of pg_cast for two different types, or nil. As in PostgreSQL, casts to and from string
// types, and between arrays, exist without one.
func FindCast(source, target *types.Type) *Cast {
	return getTable().castsByTypes[[2]types.OID{source.OID, target.OID}]
}

// ListFunctions returns the functions of pg_catalog in the order of their OIDs.
func ListFunctions() []*Function { return getTable().functions }

// ListOperators returns the operators in the order of their OIDs.
func ListOperators() []*Operator { return getTable().operators }

// ListCasts returns the casts in the order of their OIDs.
func ListCasts() []*Cast { return getTable().casts }

func parseOID(text string) types.OID {
	oid, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		panic(fmt.Sprintf("signatures.tsv: %v", err))
	}
	return types.OID(oid)
}

func parseType(text string) *types.Type { return types.FindByOID(parseOID(text)) }

func parseTable() *table {
	t := &table{functionsByName: map[string][]*Function{}, operatorsByName: map[string][]*Operator{}, castsByTypes: map[[2]types.OID]*Cast{}}
	for line := range strings.Lines(signatureTable + extensionTable) {
		switch fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t"); fields[0] {
		case "F":
			f := parseFunction(fields[1:])
			t.functionsByOID[f.OID], t.functionsByName[f.Name] = f, append(t.functionsByName[f.Name], f)
			if f.Extension, f.Name = splitExtension(f.Name); f.Extension == "" {
				t.functions = append(t.functions, f)
			}
		case "O":
			o := &Operator{OID: parseOID(fields[1]), Name: fields[2], Left: parseType(fields[3]), Right: parseType(fields[4]), Result: parseType(fields[5]),
				Function: t.functionsByOID[parseOID(fields[6])], Commutator: parseOID(fields[7]), Negator: parseOID(fields[8])}
			t.operatorsByName[o.Name] = append(t.operatorsByName[o.Name], o)
			if o.Extension, o.Name = splitExtension(o.Name); o.Extension == "" {
				t.operators = append(t.operators, o)
			} else {
				t.extensionOperators = append(t.extensionOperators, o)
			}
		case "C":
			c := &Cast{OID: parseOID(fields[1]), Source: parseType(fields[2]), Target: parseType(fields[3]),
				Function: t.functionsByOID[parseOID(fields[4])], Context: CastContext(fields[5][0]), UsesText: fields[6] == "i"}
			if c.Source != c.Target { // The others apply a modifier.
				t.castsByTypes[[2]types.OID{c.Source.OID, c.Target.OID}] = c
				if c.Source.Extension == "" && c.Target.Extension == "" {
					t.casts = append(t.casts, c)
				}
			}
		}
	}
	return t
}

func splitExtension(qualifiedName string) (extension, name string) {
	if extension, name, isQualified := strings.Cut(qualifiedName, "."); isQualified {
		return extension, name
	}
	return "", qualifiedName
}

func parseFunction(fields []string) *Function {
	f := &Function{OID: parseOID(fields[0]), Name: fields[1], Volatility: Volatility(fields[3][0]), IsStrict: fields[4] == "t",
		Result: parseType(fields[6]), Variadic: parseType(fields[8]), ArgumentNames: strings.Fields(fields[9])}
	switch {
	case fields[2] == "w":
		f.Kind = KindWindow
	case fields[12] == "n":
		f.Kind = KindAggregate
	case fields[12] != "":
		f.Kind = KindOrderedSet
	case fields[5] == "t":
		f.Kind = KindSetReturning
	}
	for oid := range strings.FieldsSeq(fields[7]) {
		argumentType := parseType(oid)
		f.ArgumentTypes = append(f.ArgumentTypes, argumentType)
		f.NeedsTypes = f.NeedsTypes || argumentType.Kind == types.KindPseudo && argumentType != types.Cstring
	}
	for column := range strings.FieldsSeq(fields[10]) {
		name, oid, _ := strings.Cut(column, ":")
		f.Columns = append(f.Columns, types.Field{Name: name, Type: parseType(oid), Modifier: types.NoModifier})
	}
	if fields[11] != "" {
		for constant := range strings.SplitSeq(fields[11], ", ") {
			text, _, _ := strings.Cut(constant, "::")
			f.Defaults = append(f.Defaults, strings.Trim(text, "'"))
		}
	}
	return f
}

// matchFunctions returns the functions that patterns name. They are separated by spaces, and each must match. A pattern
// that starts with punctuation names an operator, as in "+(date,int4)".
func (t *table) matchFunctions(patterns string) (matches []*Function) {
	for pattern := range strings.FieldsSeq(patterns) {
		name, signature, hasSignature := strings.Cut(strings.TrimSuffix(pattern, ")"), "(")
		typeNames, previousCount := strings.FieldsFunc(signature, func(separator rune) bool { return separator == ',' }), len(matches)
		candidates := t.functionsByName[name]
		for _, operator := range t.operatorsByName[name] {
			candidates = append(candidates, operator.Function)
		}
		for _, f := range candidates {
			if !hasSignature || slices.EqualFunc(f.ArgumentTypes, typeNames, func(t *types.Type, name string) bool { return t.Name == name }) {
				matches = append(matches, f)
			}
		}
		if len(matches) == previousCount {
			panic(fmt.Sprintf("no built-in function matches %q", pattern))
		}
	}
	return matches
}

// addAggregate implements aggregates that skip NULL.
func (t *table) addAggregate(patterns string, create func(f *Function) Accumulator) {
	for _, f := range t.matchFunctions(patterns) {
		f.IsStrict, f.NewAccumulator = true, func() Accumulator { return create(f) }
	}
}

func (t *table) addScalar(patterns string, scalar Scalar) {
	for _, f := range t.matchFunctions(patterns) {
		f.Scalar = scalar
	}
}

func (t *table) addRows(patterns string, openRows func(c *Call, arguments []Value) (RowSource, error)) {
	for _, f := range t.matchFunctions(patterns) {
		f.OpenRows = openRows
	}
}

func (t *table) implementAll() {
	t.addHelpers()
	t.addComparisons()
	t.addIntegerFunctions()
	t.addFloatFunctions()
	t.addNumericFunctions()
	t.addStatistics()
	t.addOrderedSets()
	t.addTextFunctions()
	t.addTextFormatting()
	t.addByteFunctions()
	t.addPatternMatching()
	t.addRegularExpressions()
	t.addTimeArithmetic()
	t.addTimeConversions()
	t.addTimeFields()
	t.addArrayFunctions()
	t.addArraySubscripts()
	t.addSeries()
	t.addRandomFunctions()
	t.addTemplates()
	t.addExtensionFunctions()
	t.addHashFunctions()
	t.addCasts()
	t.addJSONAccess()
	t.addJSONBuilders()
	t.addJSONEditing()
	t.addNetworkFunctions()
	t.addNetworkArithmetic()
	t.addMoneyFunctions()
	t.addDegreeFunctions()
	t.addPasswordFunctions()
	t.addTextConversions()
	t.addTextSearch()
	t.addJSONPaths()
	t.addRangeFunctions()
	t.addHstoreFunctions()
	t.addCitextFunctions()
	t.addLtreeFunctions()
	t.addScalar("xml(text)", func(c *Call, a []Value) (Value, error) { return types.XML.ParseText(&c.Context, a[0].Bytes()) })
	t.addSimilarityFunctions()
	t.classifyMemoryUse()
}
