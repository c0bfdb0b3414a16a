package deparse

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// FormatTriggerCondition prints the WHEN condition of a trigger, whose columns need the names of their rows.
func (o Options) FormatTriggerCondition(condition ir.Expr) (Result, error) {
	p := o.newPrinter()
	p.qualifiesColumns = true
	p.printExpression(condition, false)
	return p.finish()
}

// printFunctionName adds the schema of a user's function unless that is the first match in the search path.
func (p *printer) printFunctionName(function *builtin.Function) {
	routine := p.Scope.FindRoutineByOID(function.OID)
	if routine == nil {
		p.printExtensionSchema(function)
		p.writeName(function.Name)
		return
	}
	p.addReference(routine.OID, 0)
	if len(builtin.FindFunctions(routine.Name)) > 0 || !slices.Contains(p.Scope.ResolveRoutines("", routine.Name), routine) {
		p.writeName(p.Scope.FindSchemaByOID(routine.Schema).Name)
		p.write(".")
	}
	p.writeName(routine.Name)
}

// printExtensionSchema prints nothing unless function belongs to an extension outside of the search path.
func (p *printer) printExtensionSchema(function *builtin.Function) {
	for _, extension := range p.Scope.ListExtensions() {
		if !slices.Contains(builtin.FindFunctions(extension.Name+"."+function.Name), function) {
			continue
		}
		if p.addReference(extension.OID, 0); !slices.Contains(p.Scope.ResolveExtensions(""), extension) {
			p.writeName(p.Scope.FindSchemaByOID(extension.Schema).Name)
			p.write(".")
		}
	}
}

// formatOperator qualifies the operator of an extension outside of the search path.
func (p *printer) formatOperator(operator *builtin.Operator) string {
	extension := p.Scope.FindExtension(operator.Extension)
	if extension == nil {
		return operator.Name
	}
	if p.addReference(extension.OID, 0); slices.Contains(p.Scope.ResolveExtensions(""), extension) {
		return operator.Name
	}
	return "OPERATOR(" + types.QuoteIdentifier(p.Scope.FindSchemaByOID(extension.Schema).Name) + "." + operator.Name + ")"
}
