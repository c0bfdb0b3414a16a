package catalog

import (
	"strings"

	"quorate/internal/postgres/types"
)

// GetType returns the built-in type, user type, row type or array of those with the given OID, or nil.
func (d *Database) GetType(oid OID) *types.Type {
	if builtIn := types.FindByOID(oid); builtIn != nil && builtIn.Name != "" {
		return builtIn
	}
	if cached, found := d.dataTypes.Load(oid); found {
		return cached.(*types.Type)
	}
	object := d.FindOwner(oid)
	if userType := d.FindTypeByOID(oid); userType != nil {
		object = userType
	}
	built := d.buildType(object)
	if built == nil || oid != built.OID && oid != built.Array.OID {
		return nil
	}
	if d.isSealed { // Otherwise an Editor may still change the object.
		stored, _ := d.dataTypes.LoadOrStore(built.OID, built)
		built = stored.(*types.Type)
		d.dataTypes.Store(built.Array.OID, built.Array)
	}
	if oid == built.OID {
		return built
	}
	return built.Array
}

func (d *Database) buildType(object Object) *types.Type {
	if object == nil {
		return nil
	}
	name := object.GetHeader().Name
	names := types.UserType{Name: name, SQLName: types.QuoteIdentifier(name), ArrayName: types.TruncateName("_"+name, types.MaxNameBytes)}
	switch object := object.(type) {
	case *UserType:
		if names.OID, names.ArrayOID = object.OID, object.ArrayOID; object.Domain != nil {
			return types.NewDomain(names, d.GetType(object.Domain.Base), object.Domain.Modifier)
		}
		labels := make([]types.EnumLabel, len(object.Labels))
		for index, label := range object.Labels {
			labels[index] = types.EnumLabel{Name: label.Name, Position: label.Position}
		}
		return types.NewEnum(names, labels)
	case *Relation:
		if object.RowType == 0 {
			return nil
		}
		var fields []types.Field
		for _, column := range object.ListColumns() {
			fields = append(fields, types.Field{Name: column.Name, Type: d.GetType(column.Type), Modifier: column.Modifier})
		}
		names.OID, names.ArrayOID = object.RowType, object.RowType+1
		return types.NewComposite(names, fields)
	}
	return nil
}

// GetTypeSchema returns the schema of a result of GetType.
func (d *Database) GetTypeSchema(oid OID) OID {
	if userType := d.FindTypeByOID(oid); userType != nil {
		return userType.Schema
	}
	if owner := d.FindOwner(oid); owner != nil {
		return owner.GetHeader().Schema
	}
	return SystemSchemaOID
}

// FindDataType returns the type whose pg_type.typname is name in schema, or nil.
func (d *Database) FindDataType(schema OID, name string) *types.Type {
	if builtIn := types.FindByName(name); builtIn != nil && schema == SystemSchemaOID {
		return builtIn
	}
	if dataType, extension := d.FindExtensionType(name); dataType != nil && extension.Schema == schema {
		return dataType
	}
	if userType := d.FindType(schema, name); userType != nil {
		return d.GetType(userType.OID)
	}
	if relation := d.FindRelation(schema, name); relation != nil && relation.RowType != 0 {
		return d.GetType(relation.RowType)
	}
	if elementName, isArray := strings.CutPrefix(name, "_"); isArray {
		if element := d.FindDataType(schema, elementName); element != nil {
			return element.Array
		}
	}
	return nil
}

// ResolveDataType is ResolveRelation for a built-in type, a user type or a row type.
func (s Scope) ResolveDataType(schemaName, name string) *types.Type {
	return resolveName(s, schemaName, name, s.FindDataType)
}

// QualifyName returns name with the name of schema, both quoted as needed.
func (d *Database) QualifyName(schema OID, name string) string {
	return types.QuoteIdentifier(d.FindSchemaByOID(schema).Name) + "." + types.QuoteIdentifier(name)
}

// IsRelationVisible reports whether the name of relation resolves to it without a schema.
func (s Scope) IsRelationVisible(relation *Relation) bool {
	found := s.ResolveRelation("", relation.Name)
	return found != nil && found.OID == relation.OID
}

// FormatRelation returns the text of a regclass, which has a schema only if that is needed.
func (s Scope) FormatRelation(relation *Relation) string {
	if s.IsRelationVisible(relation) {
		return types.QuoteIdentifier(relation.Name)
	}
	return s.QualifyName(relation.Schema, relation.Name)
}

// IsTypeVisible is IsRelationVisible for a type.
func (s Scope) IsTypeVisible(dataType *types.Type) bool {
	found := s.ResolveDataType("", dataType.Name)
	return found != nil && found.OID == dataType.OID
}

// FormatType implements format_type for a type that exists.
func (s Scope) FormatType(oid OID, modifier int32) string {
	dataType := s.GetType(oid)
	schema, name := s.GetTypeSchema(oid), dataType.FormatName(modifier)
	if schema == SystemSchemaOID || s.IsTypeVisible(dataType) {
		return name
	}
	return types.QuoteIdentifier(s.FindSchemaByOID(schema).Name) + "." + name
}
