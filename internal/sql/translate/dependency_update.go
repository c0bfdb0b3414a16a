package translate

import (
	"cmp"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// DependencyUpdate maintains the dependency comments of views and triggers across one schema change. A definition
// from before release 0.5.0 receives them, as they were before the change. RENAME rewrites both a view and its
// copies, so their digests follow it.
type DependencyUpdate struct {
	schema SchemaReader
	// insertions holds the new comments of each definition.
	insertions map[definitionKey][]commentInsertion
	// viewComments maps the name of a view to its valid comment before a RENAME.
	viewComments map[string]string
}

type definitionKey struct{ objectType, name string }

// commentInsertion is text that follows a token, whose number RENAME does not change.
type commentInsertion struct {
	tokenNumber int
	text        string
}

// schemaCatalog is a Catalog of the relations as they are stored. It is valid until the schema changes.
type schemaCatalog struct {
	schema    SchemaReader
	relations map[string]*Relation
}

func (s SchemaReader) newCatalog() schemaCatalog { return schemaCatalog{s, map[string]*Relation{}} }

// GetRelation omits a relation whose columns SQLite cannot report, so that it prevents no schema change.
func (c schemaCatalog) GetRelation(name string) (*Relation, error) {
	if relation, found := c.relations[name]; found {
		return relation, nil
	}
	loaded, err := c.schema.LoadRelation(name)
	if err != nil && query.GetClass(err) != query.ClassSQL {
		return nil, err
	}
	c.relations[name] = loaded.Relation
	return loaded.Relation, nil
}

type storedDefinition struct {
	definitionKey
	text string
}

func (s SchemaReader) listDefinitions() (definitions []storedDefinition, _ error) {
	err := s.ForEachRow("SELECT type, name, sql FROM main.sqlite_schema WHERE type IN ('view', 'trigger')", func(row []query.Value) error {
		definitions = append(definitions, storedDefinition{definitionKey{string(row[0].Bytes()), string(row[1].Bytes())}, string(row[2].Bytes())})
		return nil
	})
	return definitions, err
}

// classifyChange reports whether sql drops a table, a view or a part of a table, and whether it renames one.
func classifyChange(sql string) (isDrop, isRename bool) {
	scanner := syntax.NewScanner(sql)
	if verb, object := scanner.Next(), scanner.Next(); !verb.Is("ALTER") {
		return verb.Is("DROP") && object.IsAny("TABLE", "VIEW"), false
	}
	scanner.Next()
	action := scanner.Next()
	if action.Is(".") {
		scanner.Next()
		action = scanner.Next()
	}
	return action.IsAny("DROP", "ALTER"), action.Is("RENAME")
}

// PrepareDependencyUpdate must precede sql, one schema change.
func (s SchemaReader) PrepareDependencyUpdate(sql string) (DependencyUpdate, error) {
	isDrop, isRename := classifyChange(sql)
	if !isDrop && !isRename {
		return DependencyUpdate{}, nil
	}
	definitions, err := s.listDefinitions()
	if err != nil {
		return DependencyUpdate{}, err
	}
	update := DependencyUpdate{s, map[definitionKey][]commentInsertion{}, map[string]string{}}
	inference := dependencyInference{translator: translator{translation: &translation{catalog: s.newCatalog()}}, definitions: definitions}
	err = catchError(func() {
		for _, definition := range definitions {
			comments := definition.text
			for _, insertion := range inference.inferComments(definition) {
				update.insertions[definition.definitionKey] = append(update.insertions[definition.definitionKey], insertion)
				comments += insertion.text
			}
			for name := range listViewDependencies(comments) {
				if isRename {
					update.viewComments[name] = formatViewComment(name, inference.findRelation(name))
				}
			}
		}
	})
	return update, cmp.Or(inference.catalogError, err)
}

// FormatStatements must follow the schema change. It returns the updates of sqlite_schema, or "" if there are none.
func (u DependencyUpdate) FormatStatements() (string, error) {
	if len(u.insertions) == 0 && len(u.viewComments) == 0 {
		return "", nil
	}
	catalog := u.schema.newCatalog()
	var replacements, statements []string
	for name, comment := range u.viewComments {
		view, err := catalog.GetRelation(name)
		if err != nil {
			return "", err
		}
		replacements = append(replacements, comment, formatViewComment(name, view))
	}
	replacer := strings.NewReplacer(replacements...)
	definitions, err := u.schema.listDefinitions()
	for _, definition := range definitions {
		if text := replacer.Replace(insertComments(definition.text, u.insertions[definition.definitionKey])); text != definition.text {
			statements = append(statements, "UPDATE main.sqlite_schema SET sql = "+syntax.QuoteString(text)+
				" WHERE type = "+syntax.QuoteString(definition.objectType)+" AND name = "+syntax.QuoteString(definition.name))
		}
	}
	return strings.Join(statements, "; "), err
}

// insertComments requires insertions in the order of their tokens.
func insertComments(text string, insertions []commentInsertion) string {
	if insertions == nil {
		return text
	}
	var result strings.Builder
	tokens, copiedEnd := syntax.Tokenize(text), 0
	for _, insertion := range insertions {
		end := tokens[min(insertion.tokenNumber, len(tokens)-1)].EndOffset()
		result.WriteString(text[copiedEnd:end] + " " + insertion.text)
		copiedEnd = end
	}
	return result.String() + text[copiedEnd:]
}
