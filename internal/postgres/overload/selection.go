package overload

import (
	"slices"

	"quorate/internal/postgres/types"
)

// Candidate is an overload with the parameter types that correspond to the arguments of one call.
type Candidate[T any] struct {
	Overload   T
	Parameters []*types.Type
}

func acceptsArguments(parameters, arguments []*types.Type) bool {
	isPolymorphic := false
	for index, parameter := range parameters {
		if parameter.IsPolymorphic() {
			isPolymorphic = true
		} else if !CanCoerce(arguments[index], parameter) {
			return false
		}
	}
	if isPolymorphic {
		_, isConsistent := Bind(arguments, parameters)
		return isConsistent
	}
	return true
}

// keepBest returns the candidates with the most parameters that match.
func keepBest[T any](candidates []Candidate[T], arguments []*types.Type, matches func(parameter, argument *types.Type) bool) (best []Candidate[T]) {
	bestCount := -1
	for _, candidate := range candidates {
		count := 0
		for index, argument := range arguments {
			if argument != types.Unknown && matches(candidate.Parameters[index], argument.GetBase()) {
				count++
			}
		}
		if count > bestCount {
			best, bestCount = best[:0], count
		}
		if count == bestCount {
			best = append(best, candidate)
		}
	}
	return best
}

// SelectCandidates returns the best matches for arguments. The call is ambiguous if there is more than one. It may
// reorder and overwrite candidates.
func SelectCandidates[T any](candidates []Candidate[T], arguments []*types.Type) []Candidate[T] {
	candidates = slices.DeleteFunc(candidates, func(c Candidate[T]) bool { return !acceptsArguments(c.Parameters, arguments) })
	candidates = keepBest(candidates, arguments, func(parameter, argument *types.Type) bool { return parameter == argument })
	candidates = keepBest(candidates, arguments, func(parameter, argument *types.Type) bool {
		return parameter == argument || parameter.IsPreferred && parameter.Category == argument.Category
	})
	if len(candidates) <= 1 || !slices.Contains(arguments, types.Unknown) {
		return candidates
	}
	if candidates = selectByCategory(candidates, arguments); len(candidates) > 1 {
		return selectByKnownType(candidates, arguments)
	}
	return candidates
}

// selectByCategory assigns a category to each unknown argument, with a bias towards strings.
func selectByCategory[T any](candidates []Candidate[T], arguments []*types.Type) []Candidate[T] {
	remaining := slices.Clone(candidates)
	for index, argument := range arguments {
		if argument != types.Unknown {
			continue
		}
		hasParameter := func(matches func(*types.Type) bool) bool {
			return slices.ContainsFunc(candidates, func(c Candidate[T]) bool { return matches(c.Parameters[index]) })
		}
		category := candidates[0].Parameters[index].Category
		if hasParameter(func(t *types.Type) bool { return t.Category == types.CategoryString }) {
			category = types.CategoryString
		} else if hasParameter(func(t *types.Type) bool { return t.Category != category }) {
			return candidates
		}
		hasPreferred := hasParameter(func(t *types.Type) bool { return t.Category == category && t.IsPreferred })
		remaining = slices.DeleteFunc(remaining, func(c Candidate[T]) bool {
			return c.Parameters[index].Category != category || hasPreferred && !c.Parameters[index].IsPreferred
		})
	}
	if len(remaining) == 0 {
		return candidates
	}
	return remaining
}

// selectByKnownType assumes that the unknown arguments have the type of all the others.
func selectByKnownType[T any](candidates []Candidate[T], arguments []*types.Type) []Candidate[T] {
	var known *types.Type
	for _, argument := range arguments {
		if argument == types.Unknown {
			continue
		}
		if known != nil && known.OID != argument.GetBase().OID {
			return candidates
		}
		known = argument.GetBase()
	}
	if known == nil {
		return candidates
	}
	assumed := slices.Repeat([]*types.Type{known}, len(arguments))
	remaining := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate[T]) bool { return !acceptsArguments(c.Parameters, assumed) })
	if len(remaining) == 1 {
		return remaining
	}
	return candidates
}
