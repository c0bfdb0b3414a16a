package builtin

import (
	"math"
	"slices"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func splitLabels(path Value) []string {
	if len(path.Bytes()) == 0 {
		return nil
	}
	return strings.Split(aliasText(path), types.LabelSeparator)
}

func joinLabels(labels []string) (Value, error) {
	return query.NewText(strings.Join(labels, types.LabelSeparator)), types.CheckLabelCount(len(labels))
}

func isAncestor(ancestor, path Value) (Value, error) {
	rest, hasPrefix := strings.CutPrefix(aliasText(path), aliasText(ancestor))
	return newBool(hasPrefix && (rest == "" || len(ancestor.Bytes()) == 0 || strings.HasPrefix(rest, types.LabelSeparator)))
}

func sliceLabels(labels []string, start, end int32) (Value, error) {
	if start < 0 || end < 0 || int(start) >= len(labels) || start > end {
		return Value{}, newParameterError("invalid positions")
	}
	return joinLabels(labels[start:min(int(end), len(labels))])
}

func takeSubpath(_ *Call, a []Value) (Value, error) {
	labels, start, length := splitLabels(a[0]), int32(a[1].Integer()), int32(getOptional(a, 2, query.NewInteger(0)).Integer())
	count := int32(len(labels))
	for range 2 { // PostgreSQL wraps a negative offset twice.
		if start < 0 {
			start += count
		}
	}
	switch {
	case length < 0:
		return sliceLabels(labels, start, count+length)
	case len(a) == 2:
		return sliceLabels(labels, start, types.MaxLabelCount)
	}
	return sliceLabels(labels, start, start+length)
}

func findSubpath(c *Call, a []Value) (Value, error) {
	labels, sought, start := splitLabels(a[0]), splitLabels(a[1]), int(getOptional(a, 2, query.NewInteger(0)).Integer())
	if start == math.MinInt32 { // Its negation overflows in PostgreSQL.
		return newCount(-1)
	} else if start < 0 {
		start = max(len(labels)+start, 0)
	}
	for index := start; len(sought) > 0 && index+len(sought) <= len(labels); index++ {
		if slices.Equal(labels[index:index+len(sought)], sought) {
			return newCount(index)
		} else if err := c.checkProgress(0); err != nil {
			return Value{}, err
		}
	}
	return newCount(-1)
}

// findCommonAncestor implements lca, whose result is shorter than each of paths.
func findCommonAncestor(_ *Call, paths []Value) (Value, error) {
	common := splitLabels(paths[0])
	for _, path := range paths {
		labels, length := splitLabels(path), 0
		if labels == nil {
			return Value{}, nil
		}
		for length < min(len(common), len(labels)-1) && common[length] == labels[length] {
			length++
		}
		common = common[:length]
	}
	return joinLabels(common)
}

// matchesLabel takes an element of types.QueryLevel.Alternatives.
func matchesLabel(alternative, label string) bool {
	pattern := strings.TrimRight(alternative, "%@*")
	flags := alternative[len(pattern):]
	if strings.Contains(flags, "@") {
		pattern, label = strings.ToLower(pattern), strings.ToLower(label)
	}
	patterns, words := []string{pattern}, []string{label}
	if isSeparator := func(character rune) bool { return character == '_' }; strings.Contains(flags, "%") {
		patterns, words = strings.FieldsFunc(pattern, isSeparator), strings.FieldsFunc(label, isSeparator)
	}
	return !slices.ContainsFunc(patterns, func(pattern string) bool {
		return !slices.ContainsFunc(words, func(word string) bool {
			return word == pattern || strings.Contains(flags, "*") && strings.HasPrefix(word, pattern)
		})
	})
}

// matchPath computes, level by level, the numbers of labels that the levels so far can match.
func matchPath(c *Call, path, pattern Value) (Value, error) {
	levels, err := types.ParseLevels(aliasText(pattern))
	labels := splitLabels(path)
	isReached, next := make([]bool, len(labels)+1), make([]bool, len(labels)+1)
	isReached[0] = true
	for index := 0; index < len(levels) && err == nil; index++ {
		level, runStart, lastStart := &levels[index], 0, -1
		for end := range next {
			if end > 0 && level.Alternatives != nil &&
				slices.ContainsFunc(level.Alternatives, func(alternative string) bool { return matchesLabel(alternative, labels[end-1]) }) == level.IsNegated {
				runStart = end
			}
			if start := end - level.MinCount; start >= 0 && isReached[start] {
				lastStart = start
			}
			next[end] = lastStart >= runStart && end-lastStart <= level.MaxCount
		}
		if isReached, next = next, isReached; len(labels) > 100 {
			err = c.checkProgress(0)
		}
	}
	return types.NewBool(isReached[len(labels)]), err
}

func (t *table) addLtreeFunctions() {
	concatenate := func(left, right Value) (Value, error) {
		return joinLabels(append(splitLabels(left), splitLabels(right)...))
	}
	for textIndex, name := range []string{"ltree.ltree_textadd", "ltree.ltree_addtext"} {
		t.addScalar(name, func(c *Call, a []Value) (_ Value, err error) {
			paths := [2]Value{a[0], a[1]}
			if paths[textIndex], err = types.Ltree.ParseText(&c.Context, a[textIndex].Bytes()); err != nil {
				return Value{}, err
			}
			return concatenate(paths[0], paths[1])
		})
	}
	t.addScalar("ltree.ltree_addltree", func(_ *Call, a []Value) (Value, error) { return concatenate(a[0], a[1]) })
	t.addScalar("ltree.ltree_isparent", func(_ *Call, a []Value) (Value, error) { return isAncestor(a[0], a[1]) })
	t.addScalar("ltree.ltree_risparent", func(_ *Call, a []Value) (Value, error) { return isAncestor(a[1], a[0]) })
	t.addScalar("ltree.ltq_regex", func(c *Call, a []Value) (Value, error) { return matchPath(c, a[0], a[1]) })
	t.addScalar("ltree.ltq_rregex", func(c *Call, a []Value) (Value, error) { return matchPath(c, a[1], a[0]) })
	t.addScalar("ltree.nlevel", func(_ *Call, a []Value) (Value, error) { return newCount(len(splitLabels(a[0]))) })
	t.addScalar("ltree.subpath", takeSubpath)
	t.addScalar("ltree.index", findSubpath)
	t.addScalar("ltree.subltree", func(_ *Call, a []Value) (Value, error) {
		return sliceLabels(splitLabels(a[0]), int32(a[1].Integer()), int32(a[2].Integer()))
	})
	t.addScalar("ltree.text2ltree", func(c *Call, a []Value) (Value, error) { return types.Ltree.ParseText(&c.Context, a[0].Bytes()) })
	t.addScalar("ltree.ltree2text", func(_ *Call, a []Value) (Value, error) {
		return query.NewText(strings.Join(splitLabels(a[0]), ".")), nil
	})
	for _, f := range t.matchFunctions("ltree.lca") {
		if f.ArgumentTypes[0] == types.Ltree {
			f.Scalar = findCommonAncestor
		}
	}
}
