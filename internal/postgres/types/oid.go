package types

// OID identifies an object of a PostgreSQL database.
type OID = uint32

// FirstUserOID is the lowest OID of an object that is not built in.
const FirstUserOID OID = 16384

// The built-in types that code names. They are complete once the package is initialized.
var (
	Bool         = declareType(16)
	Bytea        = declareType(17)
	Char         = declareType(18) // The one-byte type "char".
	Name         = declareType(19)
	Int8         = declareType(20)
	Int2         = declareType(21)
	Int2Vector   = declareType(22)
	Int4         = declareType(23)
	Regproc      = declareType(24)
	Text         = declareType(25)
	ObjectID     = declareType(26) // The type oid.
	TID          = declareType(27)
	XID          = declareType(28)
	CID          = declareType(29)
	OIDVector    = declareType(30)
	JSON         = declareType(114)
	NodeTree     = declareType(194)
	CIDR         = declareType(650)
	Float4       = declareType(700)
	Float8       = declareType(701)
	Unknown      = declareType(705)
	Inet         = declareType(869)
	ACLItem      = declareType(1033)
	Bpchar       = declareType(1042)
	Varchar      = declareType(1043)
	Date         = declareType(1082)
	Time         = declareType(1083)
	Timestamp    = declareType(1114)
	Timestamptz  = declareType(1184)
	Interval     = declareType(1186)
	Timetz       = declareType(1266)
	Bit          = declareType(1560)
	Varbit       = declareType(1562)
	Numeric      = declareType(1700)
	Regprocedure = declareType(2202)
	Regoper      = declareType(2203)
	Regoperator  = declareType(2204)
	Regclass     = declareType(2205)
	Regtype      = declareType(2206)
	Record       = declareType(2249)
	Cstring      = declareType(2275)
	Void         = declareType(2278)
	Trigger      = declareType(2279)
	UUID         = declareType(2950)
	Regconfig    = declareType(3734)
	JSONB        = declareType(3802)
	Regnamespace = declareType(4089)
	Regrole      = declareType(4096)
	Regcollation = declareType(4191)

	Any                   = declareType(2276)
	AnyArray              = declareType(2277)
	AnyElement            = declareType(2283)
	AnyNonArray           = declareType(2776)
	AnyEnum               = declareType(3500)
	AnyCompatible         = declareType(5077)
	AnyCompatibleArray    = declareType(5078)
	AnyCompatibleNonArray = declareType(5079)
)
