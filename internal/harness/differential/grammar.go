package differential

import "strings"

// valueType is a type of generated expressions.
type valueType struct {
	name string
	// declarations lists the column types of this type, and literals its constants. Few constants make joins match.
	declarations, literals []string
	// productions are expressions, in which {name} stands for one of that type, and {T} for one of this type.
	productions []string
	// aggregates do not depend on the order of their rows.
	aggregates []string
	// canonicalForm gives equal values the same text. A query may return any of them from a group.
	canonicalForm string
}

func splitList(list string) (items []string) {
	for item := range strings.SplitSeq(list, ";") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

// commonProductions apply to every type. {U} stands for one other type throughout a production.
var commonProductions = splitList(`coalesce({T}, {T}); nullif({T}, {T}); greatest({T}, {T}); least({T}, {T}, {T}); CASE WHEN {bool} THEN {T} ELSE {T} END;
	CASE {U} WHEN {U} THEN {T} WHEN {U} THEN {T} END`)

func newValueType(name, declarations, literals, productions, aggregates, canonicalForm string) *valueType {
	return &valueType{name, splitList(declarations), splitList(literals), append(splitList(productions), commonProductions...), splitList(aggregates), canonicalForm}
}

const extrema = "min({T}); max({T});"

var valueTypes = []*valueType{
	newValueType("int4", "integer; smallint", "0; 1; 2; 3; 4; 7; -1; -5; 100; 32767",
		`{T} + {T}; {T} - {T}; {T} * {T}; {T} / 3; {T} % 4; {T} / nullif({T}, 0); - {T}; abs({T}); {T} & {T}; length({text}); strpos({text}, {text}); {bool}::int4;
		{numeric}::int4; {date} - {date}; cardinality({int4[]}); ({int4[]})[{int4}]; array_position({int4[]}, {int4}::int4); array_length({text[]}, 1)`,
		extrema+"bit_or({T}); count(*)::int4", "%s"),
	newValueType("int8", "bigint", "0::int8; 1::int8; 2::int8; 7::int8; 4294967296; -3000000000",
		`{T} + {int4}; {int4} - {T}; {T} * {int4}; {T} / 7; {T} % 5; {int4}::int8; - {T}`,
		extrema+"count(*); count({U}); count(DISTINCT {U}); sum({int4}); sum(DISTINCT {int4})", "%s"),
	newValueType("numeric", "numeric; numeric(9,2); numeric(30,10)", "0.0; 1.0; 1.00; 2.5; -2.50; 0.001; 7.; 1234.56; -0.125; 99999.995",
		`{T} + {T}; {T} - {int4}; {T} * {T}; {T} / 3; {T} / nullif({T}, 0); {T} % 1.5; round({T}, 1); trunc({T}); ceil({T}); abs({T}); - {T}; {int8}::numeric;
		{T}::numeric(20,3); extract(year FROM {date}); extract(epoch FROM {interval}); extract(hour FROM {timestamptz})`,
		extrema+"sum({T}); avg({T}); avg({int4}); sum({int8}); var_pop({T})", "trim_scale(%s)"),
	newValueType("float8", "double precision", "0::float8; '-0'::float8; 1::float8; 2.5::float8; -0.1::float8; 1e15::float8; 'NaN'::float8; 'Infinity'::float8",
		`{T} + {T}; {T} * {int4}; {T} - {numeric}; {T} / 4; - {T}; abs({T}); floor({T}); {numeric}::float8; {T}::float4::float8; date_part('dow', {timestamp})`,
		extrema+"percentile_cont(0.5) WITHIN GROUP (ORDER BY {int4})", "(%s + 0)"),
	newValueType("text", "text; varchar(12)", "''::text; 'a'::text; 'a '::text; 'A'::text; 'ab'::text; 'b'::text; '10'::text; '9'::text; 'é'::text; 'it''s'::text; 'a%'::text",
		`{T} || {T}; {T} || {int4}; upper({T}); lower({T}); substr({T}, {int4} % 3, 2); left({T}, 1); trim({T}); replace({T}, 'a', {T}); lpad({T}, 4, '*'); {U}::text;
		concat({U}, {int4}); {T}::varchar(2)::text; {bpchar}::text; {jsonb} ->> 'a'; array_to_string({int4[]}, ','); ({text[]})[1]; to_char({timestamptz}, 'YYYY-MM-DD HH24:MI');
		ROW({U}, {int4})::text; md5({T})`,
		extrema+"string_agg(DISTINCT {T}, ',')", "%s"),
	newValueType("bpchar", "character(4)", "'a'::bpchar; 'a '::bpchar; 'ab'::bpchar; ''::bpchar; 'b'::char(3)", `{text}::char(3)`, extrema, "%s::text::bpchar"),
	newValueType("bool", "boolean", "true; false",
		`{U} = {U}; {U} = {U}; {U} <> {U}; {U} < {U}; {U} >= {U}; {int4} = {int8}; {int4} < {numeric}; {numeric} >= {float8}; {date} <= {timestamptz}; {timestamp} > {timestamptz};
		{bpchar} = {text}; {T} AND {T}; {T} AND {T}; {T} OR {T}; {T} OR {T}; NOT {T}; {U} IS NULL; {U} IS NOT NULL; {T} IS NOT TRUE; {U} IS DISTINCT FROM {U};
		{U} IS NOT DISTINCT FROM {U}; {U} IN ({U}, {U}, {U}); {U} NOT IN ({U}, {U}); {U} BETWEEN {U} AND {U}; {U} NOT BETWEEN SYMMETRIC {U} AND {U}; {text} LIKE {text};
		{text} LIKE 'a%'; {text} NOT ILIKE '%B'; {text} ~ '^[a-z]+$'; {int4} = ANY ({int4[]}); {int4} <> ALL ({int4[]}); {text} > ANY ({text[]}::text[]); {int4[]} @> {int4[]};
		{int4[]} && {int4[]}; {jsonb} @> {jsonb}; {jsonb} ? {text}; ({U}, {int4}) < ({U}, {int4}); ({U}, {text}) = ({U}, {text}); ({U}, {int4}) IN (({U}, {int4}), ({U}, {int4}));
		({U}, {int4}) IS NOT NULL; {citext}::text = {text}; {citext} LIKE {text}::citext; {int4range} && {int4range}; {inet} << {inet}; {float4} < {float8}; {text} IS JSON`,
		"bool_and({T}); bool_or({T})", "%s"),
	newValueType("date", "date", "date '2024-02-29'; date '2024-03-10'; date '2023-12-31'; date '1999-01-08'",
		`{T} + {int4}; {T} - 30; {timestamp}::date; {timestamptz}::date`, extrema, "%s"),
	newValueType("timestamp", "timestamp; timestamp(0)", "timestamp '2024-02-29'; timestamp '2024-03-10 02:30'; timestamp '2024-11-03 01:30:00.6'; timestamp '1999-12-31 23:59:59.5'",
		`{T} + {interval}; {date} - {interval}; date_trunc('month', {T}); {timestamptz} AT TIME ZONE 'Europe/Berlin'; {timestamptz}::timestamp`, extrema, "%s"),
	newValueType("timestamptz", "timestamptz", "timestamptz '2024-02-29'; timestamptz '2024-03-10 07:00Z'; timestamptz '2024-11-03 05:30Z'; timestamptz '2024-11-03 06:30Z'",
		`{T} + {interval}; {T} - {interval}; date_trunc('day', {T}); {timestamp} AT TIME ZONE 'Asia/Kolkata'; {date}::timestamptz`, extrema, "%s"),
	newValueType("interval", "interval", "interval '1 day'; interval '24 hours'; interval '1 month'; interval '30 days'; interval '-90 minutes'; interval '0'",
		`{T} + {T}; {T} * ({int4} % 5); {T} / 2; - {T}; {timestamptz} - {timestamptz}; age({timestamp}, {timestamp})`, extrema+"sum({T})", "justify_interval(%s)"),
	newValueType("int4[]", "integer[]", "'{}'::int4[]; '{1}'::int4[]; '{1,2}'::int4[]; '{2,1,NULL}'::int4[]; ARRAY[3, 4, 7]",
		`ARRAY[{int4}::int4, {int4}]; array_append({T}, {int4}::int4); {T} || {T}; ({T})[2:]; array_remove({T}, 1)`, extrema+"array_agg(DISTINCT {int4}::int4)", "%s"),
	newValueType("text[]", "text[]", "'{}'::text[]; '{a}'::text[]; '{a,b}'::text[]; ARRAY['a ', NULL]",
		`ARRAY[{text}::text, {text}]; string_to_array({text}, 'a'); {int4[]}::text[]`, extrema+"array_agg(DISTINCT {text}::text)", "%s"),
	newValueType("jsonb", "jsonb", `'{}'::jsonb; '[]'::jsonb; 'null'::jsonb; '1'::jsonb; '"a"'::jsonb; '{"a": 1}'::jsonb; '{"a": "b", "b": [1, 2]}'::jsonb; '["a", 1]'::jsonb`,
		`{T} -> 'a'; {T} -> 0; {T} #> '{b,1}'; {T} || {T}; jsonb_build_object('a', {int4}, 'b', {text}); to_jsonb({int4[]}); to_jsonb({timestamptz})`,
		"jsonb_agg(DISTINCT {int4})", "%s"),
	newValueType("uuid", "uuid", "'00000000-0000-0000-0000-000000000001'::uuid; 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid", `md5({text})::uuid`, "min({T}::text)::uuid", "%s"),
	newValueType("bytea", "bytea", `'\x'::bytea; '\x00'::bytea; 'a'::bytea; '\xff01'::bytea`, `{T} || {T}; convert_to({text}, 'UTF8')`, extrema, "%s"),
	newValueType("time", "time; time(0)", "time '00:00'; time '12:30:00.5'; time '23:59:59'; time '24:00'", `{T} + {interval}; {timestamp}::time; {timestamptz}::time`, extrema, "%s"),
	newValueType("float4", "real", "0::float4; 1.5::float4; 0.1::float4; 'NaN'::float4; '-Infinity'::float4", `{T} + {T}; - {T}; {int4}::float4`, extrema, "(%s + 0::float4)"),
	newValueType("inet", "inet", "inet '10.0.0.1'; inet '10.0.0.0/8'; inet '9.1.1.1/16'; inet '::1'", `{T}::cidr::inet; broadcast({T})`, extrema, "%s"),
	newValueType("int4range", "int4range", "'empty'::int4range; '[1,3)'::int4range; '[1,2]'::int4range; '(,2)'::int4range; '[2,)'::int4range",
		`{T} * {T}; range_merge({T}, {T})`, "range_intersect_agg({T})", "%s"),
	newValueType("citext", "citext", "'a'::citext; 'A'::citext; 'ab'::citext; 'B'::citext; ''::citext", `{text}::citext`, extrema, "lower(%s::text)::citext"),
	newValueType("status", "status", "'open'::status; 'paid'::status; 'closed'::status", ``, extrema, "%s"),
}

const enumDefinition = "CREATE TYPE status AS ENUM ('open', 'paid', 'closed')"

func findValueType(name string) *valueType {
	for _, t := range valueTypes {
		if t.name == name {
			return t
		}
	}
	panic("no generated type is named " + name)
}
