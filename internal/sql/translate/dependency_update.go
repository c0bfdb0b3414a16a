package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// DependencyUpdate maintains the dependency comments of views and triggers across one schema change. A definition
// from before release 0.5.0 receives them, as they were before the change. RENAME rewrites both a view and its
// copies, so their digests follow it. The update also undoes the rewriting of the name excluded; see listExcludedQualifiers.
type DependencyUpdate struct {
	schema SchemaReader
	// edits holds the changes to each definition.
	edits map[definitionKey][]tokenEdit
	// viewComments maps the name of a view to its valid comment before a RENAME.
	viewComments map[string]string
}

type definitionKey struct{ objectType, name string }

// tokenEdit is text that follows or replaces a token, whose number RENAME does not change.
type tokenEdit struct {
	isReplacement bool
	tokenNumber   int
	text          string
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

// classifyChange reports whether sql drops a table, a view or a part of a table. renamedTable is set by RENAME
// of that table or of one of its columns.
func classifyChange(sql string) (isDrop bool, renamedTable syntax.Token) {
	scanner := syntax.NewScanner(sql)
	if verb, object := scanner.Next(), scanner.Next(); !verb.Is("ALTER") {
		return verb.Is("DROP") && object.IsAny("TABLE", "VIEW"), syntax.Token{}
	}
	name, action := scanner.Next(), scanner.Next()
	if action.Is(".") {
		name, action = scanner.Next(), scanner.Next()
	}
	if action.Is("RENAME") {
		return false, name
	}
	return action.IsAny("DROP", "ALTER"), syntax.Token{}
}

// listExcludedQualifiers returns the edits that restore each "excluded." in text. When the target of a trigger's
// upsert is renamed, SQLite replaces that qualifier too, so the upsert would read the existing row instead.
func listExcludedQualifiers(text string, renamedTable syntax.Token) (edits []tokenEdit) {
	const name = "excluded"
	if strings.EqualFold(renamedTable.Unquote(), name) || !strings.Contains(strings.ToLower(text), name) {
		return nil
	}
	tokens := syntax.Tokenize(text)
	for number, token := range tokens[:len(tokens)-1] {
		if strings.EqualFold(token.Unquote(), name) && tokens[number+1].Is(".") {
			edits = append(edits, tokenEdit{isReplacement: true, tokenNumber: number, text: token.Text})
		}
	}
	return edits
}

// PrepareDependencyUpdate must precede sql, one schema change.
func (s SchemaReader) PrepareDependencyUpdate(sql string) (DependencyUpdate, error) {
	isDrop, renamedTable := classifyChange(sql)
	isRename := renamedTable.Kind != syntax.KindEnd
	if !isDrop && !isRename {
		return DependencyUpdate{}, nil
	}
	definitions, err := s.listDefinitions()
	if err != nil {
		return DependencyUpdate{}, err
	}
	update := DependencyUpdate{s, map[definitionKey][]tokenEdit{}, map[string]string{}}
	inference := dependencyInference{translator: translator{translation: &translation{catalog: s.newCatalog()}}, definitions: definitions}
	err = catchError(func() {
		for _, definition := range definitions {
			comments := definition.text
			for _, edit := range inference.inferComments(definition) {
				update.edits[definition.definitionKey] = append(update.edits[definition.definitionKey], edit)
				comments += edit.text
			}
			if !isRename {
				continue
			}
			if edits := listExcludedQualifiers(definition.text, renamedTable); edits != nil {
				update.edits[definition.definitionKey] = append(update.edits[definition.definitionKey], edits...)
			}
			for name := range listViewDependencies(comments) {
				update.viewComments[name] = formatViewComment(name, inference.findRelation(name))
			}
		}
	})
	return update, cmp.Or(inference.catalogError, err)
}

// FormatStatements must follow the schema change. It returns the updates of sqlite_schema, or "" if there are none.
func (u DependencyUpdate) FormatStatements() (string, error) {
	if len(u.edits) == 0 && len(u.viewComments) == 0 {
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
		if text := replacer.Replace(applyTokenEdits(definition.text, u.edits[definition.definitionKey])); text != definition.text {
			statements = append(statements, "UPDATE main.sqlite_schema SET sql = "+syntax.QuoteString(text)+
				" WHERE type = "+syntax.QuoteString(definition.objectType)+" AND name = "+syntax.QuoteString(definition.name))
		}
	}
	return strings.Join(statements, "; "), err
}

func applyTokenEdits(text string, edits []tokenEdit) string {
	if edits == nil {
		return text
	}
	slices.SortStableFunc(edits, func(left, right tokenEdit) int { return cmp.Compare(left.tokenNumber, right.tokenNumber) })
	var result strings.Builder
	tokens, copiedEnd := syntax.Tokenize(text), 0
	for _, edit := range edits {
		token := tokens[edit.tokenNumber]
		if edit.isReplacement {
			result.WriteString(text[copiedEnd:token.Offset] + edit.text)
		} else {
			result.WriteString(text[copiedEnd:token.EndOffset()] + " " + edit.text)
		}
		copiedEnd = token.EndOffset()
	}
	return result.String() + text[copiedEnd:]
}
