package introspect

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// This file has the other tables and the views of pg_catalog.

const (
	utf8Encoding           = 6
	defaultTablespaceOID   = 1663
	internalLanguageOID    = 12
	proceduralExtensionOID = 15000
)

func init() {
	define("pg_namespace", onCatalog, func(b *builder) {
		for _, schema := range listObjects[*catalog.Schema](b) {
			b.addRow("oid", schema.OID, "nspname", schema.Name, "nspowner", schema.GetOwner(), "nspacl", b.formatACL(schema, schema.ACL))
		}
	})
	define("pg_type", onCatalog, addTypes)
	define("pg_enum", onCatalog, func(b *builder) {
		for _, enum := range listObjects[*catalog.UserType](b) {
			// Like PostgreSQL, it renumbers the labels once the precision of real cannot tell their order.
			usesRanks := slices.ContainsFunc(enum.Labels, func(label catalog.EnumLabel) bool { return float64(float32(label.Position)) != label.Position })
			for index, label := range enum.Labels {
				b.addRow("oid", label.OID, "enumtypid", enum.OID, "enumsortorder", selectValue(usesRanks, float64(index+1), label.Position), "enumlabel", query.NewText(label.Name))
			}
		}
	})
	define("pg_extension", onCatalog, func(b *builder) {
		b.addRow("oid", proceduralExtensionOID, "extname", catalog.LanguageProcedural, "extowner", catalog.OwnerOID, "extnamespace", catalog.SystemSchemaOID, "extversion", "1.0")
		for _, available := range catalog.AvailableExtensions {
			if extension := b.scope.FindExtension(available.Name); extension != nil {
				b.addRow("oid", extension.OID, "extname", extension.Name, "extowner", catalog.OwnerOID, "extnamespace", extension.Schema, "extversion", available.Version)
			}
		}
	})
	define("pg_available_extensions", onCatalog, func(b *builder) {
		for _, available := range availableExtensions {
			b.addRow("name", available.Name, "default_version", available.Version, "comment", available.Comment,
				"installed_version", selectValue(available == proceduralExtension || b.scope.FindExtension(available.Name) != nil, available.Version, ""))
		}
	})
	define("pg_database", onCatalog, func(b *builder) {
		for _, database := range b.session.GetCatalog().ListDatabases() {
			b.addRow("oid", database.OID, "datname", database.Name, "datdba", database.GetOwner(), "datacl", b.formatACL(database, database.ACL), "encoding", utf8Encoding, "datlocprovider", "c",
				"datallowconn", true, "datconnlimit", -1, "dattablespace", defaultTablespaceOID, "datcollate", "C", "datctype", "C")
		}
	})
	define("pg_shdescription", onCatalog, func(b *builder) {
		for _, database := range b.session.GetCatalog().ListDatabases() {
			if database.Comment != "" {
				b.addRow("objoid", database.OID, "classoid", databaseClass, "description", database.Comment)
			}
		}
	})
	define("pg_operator", onNothing, func(b *builder) {
		for _, operator := range builtin.ListOperators() {
			b.addRow("oid", operator.OID, "oprname", operator.Name, "oprnamespace", catalog.SystemSchemaOID, "oprowner", catalog.OwnerOID,
				"oprkind", selectValue(operator.Left == nil, "l", "b"), "oprleft", getTypeOID(operator.Left), "oprright", operator.Right.OID,
				"oprresult", operator.Result.OID, "oprcom", operator.Commutator, "oprnegate", operator.Negator, "oprcode", operator.Function.OID)
		}
	})
	define("pg_cast", onNothing, func(b *builder) {
		for _, cast := range builtin.ListCasts() {
			b.addRow("oid", cast.OID, "castsource", cast.Source.OID, "casttarget", cast.Target.OID, "castcontext", byte(cast.Context),
				"castmethod", selectValue(cast.UsesText, "i", "b"))
			if cast.Function != nil {
				b.setColumns("castfunc", cast.Function.OID, "castmethod", "f")
			}
		}
	})
	define("pg_settings", onSession, addSettings)
	define("pg_tables", onCatalog, func(b *builder) {
		for _, table := range b.listRelations() {
			if table.GetVisibleKind() == catalog.KindTable {
				b.addRow("schemaname", b.getSchemaName(table), "tablename", table.Name, "tableowner", b.getOwnerName(table),
					"hasindexes", len(b.scope.ListIndexes(table.OID)) > 0, "hasrules", false, "hastriggers", b.hasTriggers(table), "rowsecurity", table.HasRowSecurity)
			}
		}
	})
	for _, name := range []string{"pg_stat_all_tables", "pg_stat_user_tables", "pg_statio_all_tables", "pg_statio_user_tables"} {
		define(name, onCatalog, func(b *builder) { // Nothing is counted, so the counters are null.
			for _, table := range b.listRelations() {
				if table.Kind == catalog.KindTable && (!table.IsSystem() || strings.Contains(name, "_all_")) {
					b.addRow("relid", table.OID, "schemaname", b.getSchemaName(table), "relname", table.Name)
				}
			}
		})
	}
	for _, name := range []string{"pg_stat_user_indexes", "pg_statio_user_indexes"} {
		define(name, onCatalog, func(b *builder) {
			for _, index := range b.listUserRelations(catalog.KindIndex) {
				table := b.scope.FindRelationByOID(index.Index.Table)
				b.addRow("relid", table.OID, "indexrelid", index.OID, "schemaname", b.getSchemaName(table), "relname", table.Name, "indexrelname", index.Name)
			}
		})
	}
	define("pg_views", onSearchPath, func(b *builder) {
		for _, view := range b.listRelations() {
			if view.Kind == catalog.KindView {
				b.addRow("schemaname", b.getSchemaName(view), "viewname", view.Name, "viewowner", b.getOwnerName(view), "definition", b.formatView(view))
			}
		}
	})
	define("pg_matviews", onSearchPath, func(b *builder) {
		for _, view := range b.listRelations() {
			if view.Materialization != nil {
				b.addRow("schemaname", b.getSchemaName(view), "matviewname", view.Name, "matviewowner", b.getOwnerName(view),
					"hasindexes", len(b.scope.ListIndexes(view.OID)) > 0, "ispopulated", !view.IsUnpopulated, "definition", b.formatView(view))
			}
		}
	})
	define("pg_collation", onCatalog, func(b *builder) {
		const anyEncoding = -1
		for _, name := range b.scope.LinguisticCollations {
			locale, isICU := strings.CutSuffix(name, "-x-icu")
			b.addRow("oid", b.scope.FindCollation(name), "collname", name, "collnamespace", catalog.SystemSchemaOID, "collowner", catalog.OwnerOID,
				"collprovider", selectValue(isICU, "i", "c"), "collisdeterministic", true, "collencoding", selectValue(isICU, anyEncoding, utf8Encoding),
				selectValue(isICU, "colllocale", "collcollate"), locale)
		}
	})
	define("pg_stat_activity", onSession, func(b *builder) {
		current := b.session.GetSettings()
		application, _ := current.FindValue("application_name")
		b.addRow("datid", b.scope.OID, "datname", b.scope.Name, "pid", b.session.GetProcessID(), "usesysid", b.scope.Actor.Role, "usename", current.User,
			"application_name", query.NewText(application), "state", "active", "backend_type", "client backend")
		b.session.AddWarning("pg_stat_activity shows only the current session")
	})
	define("pg_indexes", onSearchPath, func(b *builder) {
		for _, index := range b.listUserRelations(catalog.KindIndex) {
			b.addRow("schemaname", b.getSchemaName(index), "tablename", b.scope.FindRelationByOID(index.Index.Table).Name, "indexname", index.Name,
				"indexdef", b.formatIndex(index))
		}
	})
	define("pg_sequences", onSession, func(b *builder) {
		for _, sequence := range b.listUserRelations(catalog.KindSequence) {
			s := sequence.Sequence
			lastValue, err := readLastValue(b.session, sequence)
			b.err = cmp.Or(b.err, err)
			b.addRow("schemaname", b.getSchemaName(sequence), "sequencename", sequence.Name, "sequenceowner", b.getOwnerName(sequence), "data_type", s.Type, "start_value", s.Start,
				"min_value", s.Min, "max_value", s.Max, "increment_by", s.Increment, "cycle", s.Cycles, "cache_size", s.CacheSize, "last_value", lastValue)
		}
	})
}

func addSettings(b *builder) {
	current := b.session.GetSettings()
	initial := query.NewSettings(current.Database, current.User, nil)
	for _, name := range settings.ListNames() {
		value, _ := settings.GetValue(current, name)
		initialValue, _ := settings.GetValue(initial, name)
		_, isChanged := current.FindValue(name)
		b.addRow("name", settings.GetDisplayName(name), "setting", query.NewText(value), "context", "user", "source", selectValue(isChanged, "session", "default"),
			"vartype", selectValue(value == "on" || value == "off", "bool", "string"), "boot_val", query.NewText(initialValue),
			"reset_val", query.NewText(initialValue), "pending_restart", false)
	}
}

func getTypeOID(dataType *types.Type) catalog.OID {
	if dataType == nil {
		return 0
	}
	return dataType.OID
}

// formatFunctions holds typinput, typoutput, typreceive and typsend.
type formatFunctions [4]catalog.OID

var (
	arrayFunctions  = formatFunctions{750, 751, 2400, 2401}
	textFunctions   = formatFunctions{46, 47, 2414, 2415}
	enumFunctions   = formatFunctions{3506, 3507, 3532, 3533}
	recordFunctions = formatFunctions{2290, 2291, 2402, 2403}
)

func (b *builder) addType(dataType *types.Type, schema catalog.OID, functions formatFunctions) {
	const arraySubscriptHandlerOID = 6179
	b.addRow("oid", dataType.OID, "typname", dataType.Name, "typnamespace", schema, "typowner", catalog.OwnerOID, "typlen", int(dataType.Length),
		"typbyval", dataType.Length > 0, "typtype", byte(dataType.Kind), "typcategory", byte(dataType.Category), "typisdefined", true, "typdelim", ",",
		"typelem", getTypeOID(dataType.Element), "typarray", getTypeOID(dataType.Array), "typinput", functions[0], "typoutput", functions[1],
		"typreceive", functions[2], "typsend", functions[3], "typalign", "i", "typstorage", selectValue(dataType.Length > 0, "p", "x"), "typtypmod", -1)
	if dataType.Element != nil {
		b.setColumns("typsubscript", arraySubscriptHandlerOID)
	}
}

func addTypes(b *builder) {
	for _, object := range b.objects {
		var dataType *types.Type
		header := object.GetHeader()
		if relation, isRelation := object.(*catalog.Relation); isRelation && relation.RowType != 0 {
			dataType = b.scope.GetType(relation.RowType)
			b.addType(dataType, header.Schema, recordFunctions)
			b.setColumns("typrelid", relation.OID, "typalign", "d")
		} else if userType, isType := object.(*catalog.UserType); isType {
			if dataType = b.scope.GetType(header.OID); userType.Domain != nil {
				b.addDomainType(userType, dataType)
			} else {
				b.addType(dataType, header.Schema, enumFunctions)
			}
		} else {
			if getClass(object) == extensionClass {
				for _, member := range types.ListExtensionTypes(header.Name) {
					b.addType(member, header.Schema, selectValue(member.Element != nil, arrayFunctions, textFunctions))
					b.setColumns("typcollation", member.CollationOID, "typowner", header.GetOwner())
				}
			}
			continue
		}
		if b.setColumns("typowner", header.GetOwner()); dataType.Kind != types.KindComposite {
			b.setColumns("typacl", b.formatACL(object, header.ACL))
		}
		b.addType(dataType.Array, header.Schema, arrayFunctions)
		b.setColumns("typowner", header.GetOwner(), "typcollation", dataType.Array.CollationOID)
	}
}

// addFunctions lists every function of PostgreSQL, because pg_type and pg_operator refer to those that cannot be called.
func addFunctions(b *builder) {
	kinds := map[builtin.Kind]string{builtin.KindAggregate: "a", builtin.KindOrderedSet: "a", builtin.KindWindow: "w"}
	for _, function := range builtin.ListFunctions() {
		var argumentTypes []catalog.OID
		for _, argumentType := range function.ArgumentTypes {
			argumentTypes = append(argumentTypes, argumentType.OID)
		}
		b.addRow("oid", function.OID, "proname", function.Name, "pronamespace", catalog.SystemSchemaOID, "proowner", catalog.OwnerOID,
			"prolang", internalLanguageOID, "procost", 1.0, "provariadic", getTypeOID(function.Variadic), "prokind", cmp.Or(kinds[function.Kind], "f"),
			"proisstrict", function.IsStrict, "proretset", function.Kind == builtin.KindSetReturning, "provolatile", byte(function.Volatility),
			"proparallel", "s", "pronargs", len(argumentTypes), "pronargdefaults", len(function.Defaults), "prorettype", function.Result.OID,
			"proargtypes", argumentTypes, "proargnames", function.ArgumentNames, "prosrc", function.Name)
	}
}

// proceduralExtension is installed in every database.
var proceduralExtension = catalog.AvailableExtension{Name: catalog.LanguageProcedural, Version: "1.0", Comment: "PL/pgSQL procedural language"}

var availableExtensions = append([]catalog.AvailableExtension{proceduralExtension}, catalog.AvailableExtensions...)
