package translate

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// DefinitionIndex holds the definitions of one schema by table. It is immutable and safe for concurrent use.
type DefinitionIndex struct {
	// definitions holds the rows of FormatDefinitionQuery, by the result of foldASCIICase for the table's name.
	definitions map[string][]string
	// childDefinitions holds the tables that may have a foreign key action on a table, by its lowercase name.
	childDefinitions map[string][]string
}

// LoadIndex reads all definitions in one scan.
func (s SchemaReader) LoadIndex() (*DefinitionIndex, error) {
	const listDefinitionsSQL = "SELECT sql, tbl_name, type = 'table' AND sql LIKE '%REFERENCES%ON%' FROM main.sqlite_schema WHERE sql IS NOT NULL"
	index := &DefinitionIndex{definitions: map[string][]string{}, childDefinitions: map[string][]string{}}
	err := s.ForEachRow(listDefinitionsSQL, func(row []query.Value) error {
		definition, table := string(row[0].Bytes()), foldASCIICase(string(row[1].Bytes()))
		index.definitions[table] = slices.Clip(append(index.definitions[table], definition))
		if row[2].Integer() == 1 {
			index.addChildDefinition(definition)
		}
		return nil
	})
	return index, err
}

func (d *DefinitionIndex) addChildDefinition(definition string) {
	var parents []string
	scanner := syntax.NewScanner(definition)
	for token := scanner.Next(); token.Kind != syntax.KindEnd; token = scanner.Next() {
		if token.Is("REFERENCES") {
			parents = append(parents, strings.ToLower(scanner.Next().Unquote()))
		}
	}
	slices.Sort(parents)
	for _, parent := range slices.Compact(parents) {
		d.childDefinitions[parent] = append(d.childDefinitions[parent], definition)
	}
}

// foldASCIICase returns equal results for the names that are equal under SQLite's collation NOCASE.
func foldASCIICase(name string) string {
	folded := []byte(name)
	for index, character := range folded {
		if 'A' <= character && character <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	return string(folded)
}
