package translate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// dependencyInference derives the dependencies of the definitions that releases 0.3.0 and 0.4.0 translated. These
// worked after many changes of a type, so it records fewer facts than a new definition does.
type dependencyInference struct {
	translator
	definitions []storedDefinition
	// viewCopies holds the expansion of each untranslated view. It is nil until a subquery needs it.
	viewCopies []viewCopy
}

// lacksDependencies reports whether d may be a translation without dependency comments. A trigger without
// any trace of one needs none, because it means what its text says, and each write audits that.
func (d storedDefinition) lacksDependencies() bool {
	if strings.Contains(d.text, columnDependencyPrefix) || strings.Contains(d.text, viewDependencyPrefix) {
		return false
	}
	return strings.Contains(d.text, viewTypesPrefix) ||
		d.objectType == "trigger" && (strings.Contains(d.text, function.Prefix) || strings.Contains(d.text, " AS `"))
}

func (i *dependencyInference) inferComments(definition storedDefinition) (edits []tokenEdit) {
	if !definition.lacksDependencies() {
		return nil
	}
	index, err := indexDefinition(definition.text, i.catalog)
	if i.catalogError = cmp.Or(i.catalogError, err); err != nil {
		return nil
	}
	tokens := syntax.Tokenize(definition.text)
	insertComment := func(offset int, text string) {
		next, _ := slices.BinarySearchFunc(tokens, offset, func(token syntax.Token, offset int) int { return cmp.Compare(token.Offset, offset) })
		if edit := (tokenEdit{tokenNumber: next - 1, text: text}); !slices.Contains(edits, edit) {
			edits = append(edits, edit)
		}
	}
	if comment := inferColumnComment(index, definition.objectType == "view"); comment != "" {
		insertComment(index.name.EndOffset(), comment)
	}
	for _, subquery := range index.subqueries {
		for _, view := range subquery.findOriginals(i.getViewCopies()) {
			insertComment(subquery.offset, formatViewComment(view.name, i.findRelation(view.name)))
		}
	}
	return edits
}

func (i *dependencyInference) getViewCopies() []viewCopy {
	if i.viewCopies != nil {
		return i.viewCopies
	}
	i.viewCopies = []viewCopy{}
	for _, definition := range i.definitions {
		if definition.objectType != "view" {
			continue
		}
		if view := i.findRelation(definition.name); view != nil && view.foreignView != nil {
			i.viewCopies = append(i.viewCopies, i.computeViewCopy(view))
		}
	}
	return i.viewCopies
}

func inferColumnComment(index *definitionIndex, isView bool) string {
	comment, isAdded := newDependencyComment(index, index.name.EndOffset()), map[reference]bool{}
	for _, use := range index.references {
		if use.source.relation == nil || isAdded[use.reference] || !isView && !index.isConverted[use.field.definition] {
			continue
		}
		if representation := use.source.relation.formatRepresentation(use.field); representation != "" {
			isAdded[use.reference] = true
			comment.addReference(use, propertyRepresentation, representation)
		}
	}
	for _, used := range index.dependencies {
		if used.property == propertyNotNull || used.property == propertyPrimaryKey ||
			used.property == propertyType && index.isSummed[used.column] && (isView || index.isConverted[used.column]) &&
				parseColumnType(used.column, used.table.text).Kind == types.Integer {
			comment.addDependency(used)
		}
	}
	return comment.formatText()
}

// formatRepresentation returns the value of propertyRepresentation for a column of r, or "" if it has no known
// type. It reads the stored definition, which AdaptToSQLiteDialect does not change.
func (r *Relation) formatRepresentation(column *field) string {
	var columnType valueType
	if column.definition != nil {
		columnType = parseColumnType(column.definition, r.text)
	} else if r.view != nil {
		if stored := newView(r.view, r.text).findField(column.name); stored != nil {
			columnType = stored.valueType
		}
	}
	return formatRepresentation(columnType)
}

func formatRepresentation(columnType valueType) string {
	name := strings.ReplaceAll(columnType.Kind.String(), " ", "")
	switch {
	case columnType.Kind == types.Any:
		return ""
	case columnType.Kind == types.Numeric && columnType.form == formStored:
		return fmt.Sprintf("%s(%d)", name, columnType.Scale)
	case columnType.isPadded:
		return formatPaddedType(columnType.Type)
	case columnType.Type == types.Float4:
		return "float4"
	default:
		return name
	}
}
