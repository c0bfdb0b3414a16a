package lower

import (
	"slices"
	"sync"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/query"
)

const (
	maxGuardCount   = 64
	maxVariantCount = 16
)

// variantKey has a bit for each guard that is true, and the results of the probes.
type variantKey struct {
	guardBits uint64
	decided   decisions
}

// variantCache holds the plans of a statement for the values of its guards, which package optimize defines.
type variantCache struct {
	mutex sync.Mutex
	plans map[variantKey]*Plan
}

// newOracle returns an oracle that answers from guardValues. If that is nil, it records the guards in p instead.
func (p *Plan) newOracle(guardValues []query.Value) optimize.Oracle {
	count := 0
	return func(guard ir.Expr) (query.Value, bool) {
		compute := compileEvaluation(guard)
		if compute == nil || count == maxGuardCount {
			return query.Value{}, false
		}
		if count++; guardValues != nil {
			return guardValues[count-1], true
		}
		p.guards = append(p.guards, compute)
		return query.Value{}, false
	}
}

// Specializer is what Plan.Specialize needs of its caller.
type Specializer interface {
	// Analyze returns a new IR of the statement, or nil.
	Analyze() *ir.Statement
	// RunProbe reports whether the only value of a query of SQLite is true.
	RunProbe(sql string, parameters []query.Value) (bool, error)
}

// HasVariants reports whether Specialize may return another plan.
func (p *Plan) HasVariants() bool { return p.variants != nil }

// Specialize returns the best plan for inputs, which has the same results as p. The choice depends only on inputs and
// the data. An error of a guard or of a probe selects none, since the statement itself may not evaluate its cause.
func (p *Plan) Specialize(inputs *Inputs, host Specializer) *Plan {
	values, err := appendValues(make([]query.Value, 0, len(p.guards)), p.guards, inputs)
	if err != nil {
		return p
	}
	variant, key := p, variantKey{}
	for _, value := range values {
		key.guardBits = key.guardBits<<1 | uint64(value.Integer()&1)
	}
	if p.guards != nil {
		variant = p.loadVariant(key, values, host)
	}
	if variant == p && p.guards != nil { // The variant for these guards would have other choices.
		return p
	}
	for index := range variant.choices {
		if key.decided[index], err = variant.choices[index].decide(inputs, host); err != nil {
			return variant
		}
	}
	if key.decided == (decisions{}) {
		return variant
	}
	return p.loadVariant(key, values, host)
}

// loadVariant returns p if the variant would suit fewer texts than p does.
func (p *Plan) loadVariant(key variantKey, guardValues []query.Value, host Specializer) *Plan {
	cache := p.variants
	cache.mutex.Lock()
	variant := cache.plans[key]
	if cache.mutex.Unlock(); variant != nil {
		return variant
	}
	statement := host.Analyze()
	if statement == nil {
		return p
	}
	variant, err := lowerVariant(statement, guardValues, key.decided)
	if err != nil || slices.ContainsFunc(statement.Literals, func(literal ir.Literal) bool {
		return literal.IsPinned && !slices.Contains(p.PinnedLiterals, literal.Index)
	}) {
		variant = p
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if len(cache.plans) == maxVariantCount {
		clear(cache.plans)
	}
	cache.plans[key] = variant
	return variant
}
