package introspect

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
)

func init() {
	define("domains", onSearchPath, func(b *builder) {
		for _, domain := range b.listDomains() {
			b.addRow("domain_default", b.formatText(nil, domain.Domain.Default), "dtd_identifier", "1")
			b.setTypeColumns(b.scope.GetType(domain.OID), catalog.NoModifier)
			b.setColumns("data_type", b.scope.GetType(domain.Domain.Base).SQLName)
		}
	})
	define("domain_constraints", onCatalog, func(b *builder) {
		for _, domain := range b.listDomains() {
			for _, constraint := range domain.Domain.Constraints {
				b.addRow("is_deferrable", false, "initially_deferred", false)
				b.setName("constraint", domain, constraint.Name)
				b.setName("domain", domain, domain.Name)
			}
		}
	})
}

func (b *builder) listDomains() []*catalog.UserType {
	return slices.DeleteFunc(listObjects[*catalog.UserType](b), func(userType *catalog.UserType) bool { return userType.Domain == nil })
}

// addDomainType adds the row of pg_type. It has the output functions of no type.
func (b *builder) addDomainType(domain *catalog.UserType, dataType *types.Type) {
	const inputFunctionOID, receiveFunctionOID = 2597, 2598
	b.addType(dataType, domain.Schema, formatFunctions{inputFunctionOID, 0, receiveFunctionOID, 0})
	b.setColumns("typbasetype", dataType.Base.OID, "typtypmod", int(dataType.BaseModifier), "typnotnull", domain.Domain.IsNotNull(), "typcollation", dataType.CollationOID)
	if stored := domain.Domain.Default; stored != nil {
		b.setColumns("typdefaultbin", stored.SQL, "typdefault", stored.SQL)
	}
}

func addDomainConstraints(b *builder) {
	for _, domain := range b.listDomains() {
		for _, c := range domain.Domain.Constraints {
			b.addRow("oid", c.OID, "conname", c.Name, "connamespace", domain.Schema, "contype", string(c.Kind), "conenforced", true, "convalidated", !c.IsNotValid,
				"contypid", domain.OID, "confupdtype", " ", "confdeltype", " ", "confmatchtype", " ", "conislocal", true)
		}
	}
}

// addDomainChecks adds rows of information_schema.check_constraints.
func addDomainChecks(b *builder) {
	for _, domain := range b.listDomains() {
		for _, constraint := range domain.Domain.Constraints {
			b.addRow("check_clause", "VALUE IS NOT NULL")
			if b.setName("constraint", domain, constraint.Name); constraint.Check != nil {
				b.setColumns("check_clause", b.formatText(domain.NewValueTable(), constraint.Check))
			}
		}
	}
}

// formatDomainConstraint returns nil unless oid is that of a domain's constraint.
func (p *printer) formatDomainConstraint(oid catalog.OID) any {
	domain, _ := p.scope.FindOwner(oid).(*catalog.UserType)
	if domain == nil || domain.Domain == nil {
		return nil
	}
	for _, constraint := range domain.Domain.Constraints {
		if constraint.OID == oid && constraint.Check == nil {
			return "NOT NULL"
		} else if constraint.OID == oid {
			return p.formatConstraint(domain.NewValueTable(), &constraint)
		}
	}
	return nil
}
