package types

import (
	"quorate/internal/postgres/datetime"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The types of the settings.
type (
	Zone          = datetime.Zone
	DateOrder     = datetime.DateOrder
	IntervalStyle = datetime.IntervalStyle
)

// The values of DateOrder and IntervalStyle. Dates are always written in the ISO format.
const (
	OrderMDY, OrderDMY, OrderYMD = datetime.OrderMDY, datetime.OrderDMY, datetime.OrderYMD

	IntervalPostgres        = datetime.IntervalPostgres
	IntervalISO8601         = datetime.IntervalISO8601
	IntervalSQLStandard     = datetime.IntervalSQLStandard
	IntervalPostgresVerbose = datetime.IntervalPostgresVerbose
)

// LoadZone returns the time zone with the given name, in any case, or POSIX specification.
func LoadZone(name string) (*Zone, error) { return datetime.LoadZone(name) }

// Settings holds the session parameters that affect values. The zero value has PostgreSQL's defaults, in UTC.
type Settings struct {
	// TimeZone is a result of LoadZone, or nil for UTC.
	TimeZone      *Zone
	DateOrder     DateOrder
	IntervalStyle IntervalStyle
	// FloatDigitReduction is 1 minus extra_float_digits. Unless it is positive, floats have their shortest exact text.
	FloatDigitReduction int8
	// EscapesBytea is set if bytea_output is "escape".
	EscapesBytea bool
}

// Catalog resolves the objects of one database, as one statement sees them.
type Catalog interface {
	// FindType returns the type with an OID that is not built in, or nil.
	FindType(oid OID) *Type
	// ResolveObject returns the OID that name denotes as a value of referenceType, such as regclass.
	ResolveObject(referenceType *Type, name string) (OID, error)
	// FormatObject is the inverse of ResolveObject. It returns "" if the object does not exist.
	FormatObject(referenceType *Type, oid OID) string
}

// Context holds every input of a format or function besides its arguments. The zero value is usable.
type Context struct {
	Settings
	// TransactionTime and StatementTime are values of type timestamptz. See ConvertUnixMicroseconds.
	TransactionTime, StatementTime int64
	// Catalog may be nil if no type NeedsCatalog.
	Catalog Catalog
	// CheckDomain fails if value violates a constraint of a domain. It is nil outside of a statement.
	CheckDomain func(domain OID, value Value) error
	// ReserveOutput, if set, charges a format that has grown to byteCount bytes to a memory budget.
	ReserveOutput func(byteCount int) error
}

// ConvertToDomain applies the modifier and the constraints of t to value, which may be NULL, if t is a domain.
func (c *Context) ConvertToDomain(t *Type, value Value) (_ Value, err error) {
	switch {
	case t.Base == nil:
		return value, nil
	case c.CheckDomain == nil:
		return Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, "the constraints of domain %s cannot run outside of a statement", t)
	case value.Kind() != query.KindNull:
		if value, err = t.Base.ApplyModifier(value, t.BaseModifier, false); err != nil {
			return Value{}, err
		}
	}
	return value, c.CheckDomain(t.OID, value)
}

// FindType returns the built-in or user-defined type with the given OID.
func (c *Context) FindType(oid OID) (*Type, error) {
	t := FindByOID(oid)
	if t == nil && c.Catalog != nil {
		t = c.Catalog.FindType(oid)
	}
	if t == nil {
		return nil, query.NewSQLError(sqlstate.UndefinedObject, "type with OID %d does not exist", oid)
	}
	return t, nil
}

// ConvertUnixMicroseconds returns the timestamptz of a Unix time.
func ConvertUnixMicroseconds(microseconds int64) int64 { return microseconds + datetime.UnixEpoch }
