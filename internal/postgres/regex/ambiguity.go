package regex

import (
	"regexp/syntax"
	"slices"
	"strings"
)

// reverseAlternatives leaves an alternation with groups unchanged, because those are numbered by their positions.
func reverseAlternatives(tree *syntax.Regexp) {
	if tree.Op == syntax.OpAlternate && tree.MaxCap() == 0 {
		slices.Reverse(tree.Sub)
	}
	for _, child := range tree.Sub {
		reverseAlternatives(child)
	}
}

func isRepetition(tree *syntax.Regexp) bool {
	return tree.Op == syntax.OpStar || tree.Op == syntax.OpPlus || tree.Op == syntax.OpQuest || tree.Op == syntax.OpRepeat
}

func containsNode(tree *syntax.Regexp, matches func(*syntax.Regexp) bool) bool {
	return matches(tree) || slices.ContainsFunc(tree.Sub, func(child *syntax.Regexp) bool { return containsNode(child, matches) })
}

// hasUncertainGroup finds the groups for which PostgreSQL's rules differ from those of Perl, which Go follows.
func hasUncertainGroup(tree *syntax.Regexp) bool {
	isReluctant := func(node *syntax.Regexp) bool { return isRepetition(node) && node.Flags&syntax.NonGreedy != 0 }
	isGreedy := func(node *syntax.Regexp) bool {
		return node.Op == syntax.OpAlternate || isRepetition(node) && !isReluctant(node)
	}
	return containsNode(tree, func(node *syntax.Regexp) bool {
		if node.Op == syntax.OpCapture && node.Name == "" {
			return containsNode(node, isReluctant) && containsNode(node, isGreedy)
		}
		switch {
		case node.MaxCap() == 0:
		case node.Op == syntax.OpAlternate: // reverseAlternatives cannot test it.
			return node != tree && measureFixedLength(node) < 0
		case node.Op == syntax.OpQuest:
			return measureFixedLength(node.Sub[0]) == 0
		case isRepetition(node):
			return measureFixedLength(node.Sub[0]) <= 0 || node.Sub[0].MaxCap() != node.Sub[0].Cap
		}
		return false
	})
}

// measureFixedLength returns the count of characters in every match of tree, or -1.
func measureFixedLength(tree *syntax.Regexp) (length int) {
	switch tree.Op {
	case syntax.OpLiteral:
		return len(tree.Rune)
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return 1
	}
	if tree.Name != "" && !strings.HasPrefix(tree.Name, groupReference) {
		return 0
	}
	if tree.Name != "" || isRepetition(tree) && (tree.Op != syntax.OpRepeat || tree.Min != tree.Max) {
		return -1
	}
	for index, child := range tree.Sub {
		switch childLength := measureFixedLength(child); {
		case childLength < 0, tree.Op == syntax.OpAlternate && index > 0 && childLength != length:
			return -1
		case tree.Op == syntax.OpConcat:
			length += childLength
		default:
			length = childLength * max(tree.Min, 1)
		}
	}
	return length
}

func isEmptyGroup(node *syntax.Regexp) bool {
	return node.Op == syntax.OpCapture && node.Name == "" && measureFixedLength(node) == 0
}
