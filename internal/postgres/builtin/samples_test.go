package builtin

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"quorate/internal/postgres/types"
)

// samples holds text formats by the name of their type, separated by "|". Some are invalid.
var samples = map[string]string{
	"bool":   "t|f|yes|OFF| on |o|1|0|tr|nope",
	"int2":   "0|1|-1|2|7|-8|15|16|100|32767|-32768|32768",
	"int4":   "0|1|-1|2|3|4|5|7|-2|-3|12|28|31|33|59|60|65|128|233|2024|-44|65535|1114111|2147483647|-2147483648|0x1F|0o17|0b101|1_000|1__0| 42 |+7|2147483648|",
	"int8":   "0|1|-1|2|3|10|63|64|1000|10240|20971000|4294967296|3037000500|-3037000500|9223372036854775807|-9223372036854775808|9223372036854775808|-0x8000000000000000",
	"oid":    "0|1|23|4294967295|-1|4294967296|010|0x10|x",
	"float4": "0|-0|1|-1.5|2.5|0.1|0.0001|1e-5|123456|1234567|16777216|33554448|3.4e38|1e-45|1e39|1e-46|NaN|Infinity|-inf",
	"float8": "0|-0|1|-1|0.5|-0.5|1.5|2|2.5|3|8|10|27|0.1|0.25|59.9999995|1e-4|1e-5|123456789012345|1e15|1e22|1e23|9007199254740992|1700000000.123456|2147483647.5|" +
		"9223372036854775807|1.7e308|5e-324|1e309|1e-400|0e-400|0x1.8|NaN|-nan|Infinity|-inf| 1 |1e|1_0",
	"numeric": "0|0.00|1|-1|2|3|10|0.5|-0.5|1.5|2.5|-2.5|0.1|1.10|0.999|1.0001|12.345|-99.995|100|1234.56|9999|10000|0.00001234|1e-20|1e22|1e23|-1e30|1e-9|-1e-9|32767.5|" +
		"18446744073709551615|-18446744073709551616|340282366920938463463374607431768211455|2147483647.5|9223372036854775807|-9223372036854775808|999999999999999999|123456789012345678901234567890.123456789|1e400|NaN|Infinity|-inf|0xFF|1_0.5_0|.5|5.|1e|.|1e131072|1e-16384",
	"text": "| |a|b|abc|ABC|  padded  |hello world|Hello, World! it's|a,b,,c|,|héllo wörld|日本語|x\\y|a\nb|aXbXc|abcabc|ab|c|0|1|-1|42|NULL|select|My Table|%|a%|%b%|_b_|a\\%|\\|%\\|" +
		"hex|base64|escape|YWJj|6162 63|UTF8|NFD|%s and %s|%2$s %1$L|%I|%-5s]|%*s|%%|%z|\\1-\\&|" + `k"q`,
	"bpchar": "|a|a  |abc|ab |é ", "varchar": "|a|a |abc", "name": "|a|abc|" + strings.Repeat("é", 40), "char": "|a|Z|\\351|abc",
	"bytea": `|a|abc|\x|\x00ff|\x61 62|\x616|\xzz|\001\\|\9|%|\xc3a9|\x` + strings.Repeat("f0", 57) + `|\x` + strings.Repeat("01", 70),
	"uuid": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{A0EEBC999C0B4EF8BB6D6BB9BD380A11}|019535d9-3df7-79fb-b466-fa907fa17f9e|c232ab00-9414-11ec-b3c8-9f6bdeced846|" +
		"00000000-0000-0000-0000-000000000000|a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11|a0e-ebc999c0b4ef8bb6d6bb9bd380a11|a0eebc99",
	"bit": "|0|1|101|0110|1100|x1F|b10|102", "varbit": "|1|10|101",
	"inet": "10.1.2.3|10.1.2.3/8|10.0.0.0/8|192.168.1.5/24|0.0.0.0/0|255.255.255.255|::1|2001:db8::1/64|::ffff:1.2.3.4|::1.2.3.4|10/8|10.1|1.2.3.256|1.2.3.4/33",
	"cidr": "10.0.0.0/8|10.1.2.3|10.1.2.3/8|2001:db8::/32|10.1/16",
	"date": "2024-02-29|2023-01-31|1999-12-31|2000-01-01|2021-01-03|2024-03-10|2024-11-03|0001-01-01|0001-12-31 BC|0101-03-01 BC|4714-11-24 BC|294277-01-01|5874897-12-31|infinity|-infinity|" +
		"epoch|2023-02-29|January 8, 1999|1/8/1999|01/02/03|1999-Jan-08|08-Jan-99|Jan-08-1999|19990108|990108|1999.008|J2451187|8 Jan 99 BC|2024-1-5|2024-13-01|0000-01-01|2024.02.03|10:00",
	"time":   "00:00|04:05:06.789|23:59:59.999999|24:00|12:00|040506|4:05 PM|12:30 AM|T1030|04:05:06-08|2024-07-01 04:05 America/New_York|04:05 Europe/Paris|allballs|23:59:60|25:00|10:60|13:00 PM|5",
	"timetz": "00:00+00|04:05:06.789-08|04:05+05:30|24:00-15:59|12:00 PST|040506+0730|12:00Z|12:00+16|2024-07-01 04:05 America/New_York",
	"interval": "0|1 day|24 hours|-1 day|1 mon|30 days|1 year 2 mons 3 days 04:05:06.789|-1 year -2 mons +3 days -04:05:06|1 mon -1 hour|15 min|1.5 sec|-0.5 sec|1.5 years|1.75 mons|" +
		"2.5 weeks|36 hours|400 days|1234 years 5 mons|-7 mons|P1Y2M3DT4H5M6.5S|P0001-02-03T04:05:06|PT-1.5H|P2W|P00010203T040506|@ 1 hour ago|1-2|-1-2 3 4:05:06|3 4:05|1:30.5|5|1 day 1 day|1 ms 1.5 s|" +
		"1h30m|1 century 2 decades|178956970 years|2147483648 days|2562047788:00:54.775807|infinity|-infinity|day|1 quarter|5:30|-08:00",
	"json": jsonSamples + `|"\u0000"|"\ud800"|1e999999`, "jsonb": jsonSamples + `|["2024-02-29", "2024-03-10T02:30:00", "2024-02-29 23:00:00.5-05:30", "2023-02-29", "1.5", "yes", "12", 1e10, 2.5]|"\u0000"|"\ud800"|[1,]|{"a"}|01|1.|nul|"a|[] x|`,
	"_int4":    "{}|{1}|{1,2,3}|{3,1,2,1}|{2,NULL}|{NULL}|{{1,2},{3,4}}|{{4,3},{2,1}}|{2,2}|[0:2]={1,2,3}|[2][-1:0]={{1,2},{3,4}}|{{}}| { 1 , 2 } |{1,{2}}|{{1},2}|{{1},{2,3}}|{1,}|{1|1|[1:2]={1}|[2:1]={}|{x}",
	"_text":    `{}|{a}|{b}|{a,b}|{a,0}|{b,-1}|{0}|{1,a}|{b,c}|{5}|{-9}|{a,NULL}|{"NULL","",a b," x "}|{"q\"\\",\ a\ ,nu\ll}|{{a,1},{b,2}}|{"a"b}|{a"b"}|{"a" "b"}`,
	"_numeric": "{}|{1.0,2.50}|{1,2.5}|{NaN,NULL}", "_float8": "{}|{0.25,0.5,1}|{0,NULL}|{NaN,-0}", "_interval": `{"1 day"}|{24:00:00}`,
	"int4range": "empty|(,)|[1,5)|(1,5]|[5,10]|[3,4)|(3,4)|[,3]|[4,)| [ 1 , 2 ] |[\"1\",\\2]|[5,1]|[1,2147483647]|[1,2|[1,2,3]|[\"\",2]|(1,1]|EMPTY |[1,2)x",
	"numrange":  "empty|(,)|[1,5)|(1,5]|[5.0,10]|(5,7)|[1.0,1.00]|(,1)|(,1]|[2.5,)|[1,NaN]|(-inf,inf)|[3,3)",
	"int8range": "[1,9223372036854775807]|(-5,5]", "daterange": "[2024-01-01,2024-01-31]|(-infinity,infinity]|(2024-01-01,2024-01-02)|[2024-01-01,5874897-12-31]",
	"tsrange": `["2024-01-01 10:00",2024-01-02)|[0001-01-01 BC,)`, "tstzrange": "[2024-03-10 02:30,2024-11-03 01:30+02]",
	"int4multirange": "{}| { } |{empty}|{[1,5)}|{[1,2], [3,4], [7,9]}|{(,2),[4,5),[10,)}|{[7,9],[1,3),empty}|{(,)}|{[5,7)}|{[1,2],}|{[1,2]|[1,2]|{[1,2] [3,4]}",
	"nummultirange":  "{}|{[1,5)}|{[1,2],(2,3),(3,4]}|{(,1),(1,2.5],[10,)}|{[5,5]}|{(,)}|{[1.0,2],[1,2.00]}",
	"_int4range":     `{}|{"[1,3)","[2,5)",empty,"[7,8]"}|{NULL}|{{empty}}`,
	"citext":         "|a|A|abc|ABC|aBc |[|_|Hello World|héllo|É|%B%|L+|(B)|.",
	"ltree":          "|a|A|a.b|a.b.c|a-b|a_b.c|b_a|ab.c|b.a.b.a|a..b|a b|.a|é",
	"lquery":         "*|a|a.*|*.b.*|*{1}.b|a@.*{0,1}|!a.*|a*.c|a_b%.*|*.b{1,}.*|!b{,2}|a{2}|*{2,1}|a{|a.|!*",
	"xml":            `|a|<a/>|<a b="1">c</a><d/>|<a>|</a>|a &amp; b|a & b|<?xml version="1.1"?><a/>|<a b="1" b="2"/>|<!-- c --><?p q?>|<a b=1/>`,
	"hstore":         `|a=>1|a=>2, b=>NULL| "a" => "NULL" , ab=>"q\"\\",|b=>x,a=>1,b=>y|""=>""|a\ b=>c\,d|a=>|a=1|=>1|a=>1 b=>2|a=>,|"a=>1|a=>=1|a=>1,,b=>2|a=>nu\ll|b=>null,c=>0`,
	"jsonpath": `$|strict $.a|lax $."b"[last]|$.* ? (@ > 1 && !(@ == "a"))|$.**{1 to last}|(1 + 2) * -$[0 to 1, 3]|$.a.type()|$a|1.e1|.5|0x1F|1.a|00|"\u0041\x42\n"|$ /* c */ .a|` +
		`$ like_regex "a" flag "qi"|$ like_regex "(" |$ starts with "a"|(($ == 1)) is unknown|exists($.a)|@|last|$.decimal(5, -1)|$.|$ ? (1)|$[|1 == 1 == 1|$.a b|`,
	"money":     "0|1|-1|$1,234.56|($5.005)|0.994| - $ 12.3 |5-|$|1.2.3|1,2,.3,4|92233720368547758.07|-92233720368547758.08|92233720368547758.08|1000000|x|1.00$)",
	"macaddr":   "08:00:2b:01:02:03|08-00-2B-01-02-ff|08002b:010203|08002b-010203|0800.2b01.0203|0800-2b01-0203| 08002b010203 |08:00:2b|mac",
	"regconfig": "english|simple|pg_catalog.ENGLISH", "_float4": "{0.2,0.3,0.7,0.9}|{-1,0,1,0.5,9}|{0.1,0.2,0.3,2}|{1}|{1,1,1,NULL}",
	"tsvector":   `|a b|a:1 b:2 c:3|a:1A,3 ab:2B,4c b:5,200|'a b':2 'it''s' c\ d|b:3,1,3A a b:2|a:0|a:|a:1x|'a|''|a:99999 b:16383A|'a'b :c|a\`,
	"tsquery":    `|a|a & b|!a <-> (b & c)|a:*AB <2> 'b c'|a <-> (b <-> c)|!(a&b)|!!a|a &|a b|(a|a <16385> b|a <0> a|''|a:|:a|a <-|a)`,
	"int2vector": "1|1 2 3", "oidvector": "23|23 25",
}

const jsonSamples = `null|true|false|0|1|1.0|-1.50|1e3|3000000000|"a"|""|"é\n\u00e9\ud83d\ude00\/\u0001"|[]|{}|[1,2,3]|[1, "a", null, [2], {"a":1}]|["a","b"]|[[1,2]]|[2]|{"a":1}|{"a":1.0}|` +
	`{"b":[1,2,{"c":null}], "a":{"b":"x"}}| {"a" : null, "a":2, "aa":true, "c":"q\"" } |{"a":[0,1],"b":{"c":3}}|{"a":{}}|[null,{"k":null}]`

const timestampSamples = "2024-02-29 13:45:56.789012|2023-01-31 00:00:00|1999-12-31 23:59:59.999999|2000-01-01|2024-03-10 02:30|2024-03-10 07:00Z|2024-11-03 01:30|2024-11-03 05:30Z|2024-11-03 06:30Z|" +
	"2021-01-03T04:05:06.5+05:30|1969-07-20 20:17:40-04|1850-06-01 12:00|2100-07-04 12:00|0001-01-01 BC|0099-05-05 05:05 BC|4714-11-24 00:00+00 BC|294276-12-31 23:59:59+00|infinity|-infinity|epoch|" +
	"Wed Dec 17 07:37:16 1997 PST|17 Dec 1997 7:37 pm|1997-12-17 07:37:16 Europe/Berlin|19971217T073716Z|19971217 073716-0800|2014-01-01 MSK|2024-01-01 12:00 EST DST|2024-06-01 24:00|" +
	"2024-06-01 23:59:60|2024-06-01 10:00:00.1234567|2024-06-01 10:00 UTC+3|2024-06-01 10:00 Mars/Phobos|2024-06-01 10|2024-06-01T10:00|June 2024|2024-06-01 10:00:00 +0530|J2451187.5"

// textSamples replaces the samples of text for an argument, by the name of the function and the index of the argument.
var textSamples = func() map[string]string {
	samples["timestamp"], samples["timestamptz"] = timestampSamples, timestampSamples
	arguments := map[string]string{}
	for keys, values := range map[string]string{
		"extract:0 date_part:0 date_trunc:0": "microseconds|milliseconds|second|minute|HOUR|day|week|month|quarter|year|decade|century|millennium|epoch|dow|isodow|doy|isoyear|julian|" +
			"timezone|timezone_hour|timezone_minute|fortnight",
		"timezone:0 date_trunc:2 date_add:2 date_subtract:2 make_timestamptz:6 generate_series:3": "UTC|america/new_york|Asia/Kolkata|Australia/Lord_Howe|EST|CEST|MSK|UTC+3|+05:30|-8|EST5EDT|" +
			"CET-1CEST,M3.5.0,M10.5.0/3|<+02>-02|nowhere",
		"regex:1 substring:1": `|a|b*|^a|c$|(a)(b)?|(a|ab)(c|bc)?|\w+|\s*|[a-c]+|[^,]*|,|.|l+?|(.*?) |\yw|\mw\w+\M|(?i)ABC|[[:upper:]]|x{2}|l{1,2}|(|a**|[b-a]|\q|(a)\1|é|^|$|(?n)^b|***=\`,
		"parse_ident:0":       `a.B|"a""B" . c |a.|.a|a b|f(x)|""|"a|é$1|1a|`,
		"crypt:1":             "$2a$04$abcdefghijklmnopqrstuu|$2a$05$CCCCCCCCCCCCCCCCCCCCCCE5YPO9kmyuRGyh0XouQYb4YMJKvyoeW",
		"unistr:0":            `a\\b|\0041\+01F600|\u00e9\U0001F600|\d83d\de00|\d83dx|\de00|\0000|\+110000|\12|\`,
		"pg_size_bytes:0":     "1| 1.5 kB |-2e3MB|.5 gb|1 bytes|1B|8 PB|9000000 PB|1 EB|kB|1e|1.|",
		"substring:2":         `#|\|`,
		"digest:1 hmac:2":     "md5|SHA1|sha224|sha256|sha384|sha512",
		"regex:flags":         "|g|i|gi|n|x|z", "similar_to_escape:1 like_escape:1": `|\|a|é|ab`,
		"to_char:1 to_date:1 to_timestamp:1": timeTemplates, "to_char:number to_number:1": numberTemplates,
		"to_date:0 to_timestamp:0": "2024-02-29|2024-02-29 13:45:56|05 Dec 2000|December 5, 2000|20240229|2024-060|2020-53-7|2021-01|2451187|11:05 PM|2023-02-29|24-1-5|2024-02-29T13:45:56.789+05:30|2024-02-29 13:45:56 -08|2024-02-29 13:45:56-03:30|2024-02-29T13:45:56.5Z| 2024/ 2/3|2024|12.02.1999|x|",
		"to_number:0":              "12,454.8-|1234.56|-12| 0012|$1,000.00|<5>|1.5|x|",
	} {
		for key := range strings.FieldsSeq(keys) {
			arguments[key] = values
		}
	}
	return arguments
}()

const timeTemplates = `YYYY-MM-DD|YYYY-MM-DD HH24:MI:SS|DD Mon YYYY|Month DD, YYYY|FMMonth FMDDth, YYYY|YYYYMMDD|YYYY-DDD|HH12:MI AM|HH:MI:SS.MS p.m.|YY-MM-DD|YYYY-MM-DD"T"HH24:MI:SS.MSTZH:TZM|` +
	`YYYY-MM-DD"T"HH24:MI:SS.USOF|YYYY-MM-DD HH24:MI:SS OF|DD.MM.YYYY|IYYY-IW|IYYY-IW-ID|IYYY-IDDD|YYYY-WW|J|YYYY-IW|Day DY dy D ID|IYYY-IW IDDD IY|WW W Q CC J|Y,YYY YYY Y BC b.c.|RM rm MON month|US FF1 FF4 SSSS|TZ tz OF|"Q"Q \"YYYY|DDTH FMHH24|YYYY|`

const numberTemplates = "999|9999.99|FM999,999.00|0000|FM990.999|S999|999S|999MI|MI999|PL999|SG999|999PR|L999G999D99|$9,999.99|FM9.9|.99|99V99|999th|RN|FMRN|9.99EEEE|9EEEE|rn|9 9 9|\"n=\"99|B999|99G999D9S|"

// splitSamples keeps a separator that is inside parentheses, as in a regular expression.
func splitSamples(text string) []string {
	parts := strings.Split(strings.NewReplacer("a|ab", "a\x00ab", "c|bc", "c\x00bc").Replace(text), "|")
	for index, part := range parts {
		parts[index] = strings.ReplaceAll(part, "\x00", "|")
	}
	return parts
}

// getSamples returns nothing for a type without samples.
func getSamples(t *types.Type) []string {
	if text, exists := samples[t.Name]; exists {
		return splitSamples(text)
	}
	return nil
}

// getArgumentSamples returns the samples of the argument of f with the given index.
func getArgumentSamples(f *Function, index int, t *types.Type) []string {
	name, key := f.Name, strconv.Itoa(index)
	if strings.Contains(name, "regex") {
		if name = "regex"; index < len(f.ArgumentNames) && f.ArgumentNames[index] == "flags" {
			key = "flags"
		}
	} else if name == "substring" && len(f.ArgumentTypes) == 3 && f.ArgumentTypes[2] == types.Text && index == 1 {
		return strings.Split(`%#"b%#"c;a#"%#"%;%#"_#";#"%#"%;%#"l+#"%;%;a%;#"a|ab#"%;%#"(b|c)*#"c;a*#"%;#"#"#"`, ";")
	} else if name == "to_char" && f.ArgumentTypes[0].Category == types.CategoryNumeric {
		key = "number"
	}
	if text, exists := textSamples[name+":"+key]; exists && t == types.Text {
		return splitSamples(text)
	}
	return getSamples(t)
}

// generateSample returns a random text of a type whose values are too diverse for a list, or "".
func generateSample(random *rand.Rand, t *types.Type) string {
	generateDigits := func(maxCount int) string {
		digits := make([]byte, 1+random.IntN(1+random.IntN(maxCount)))
		for index := range digits {
			digits[index] = "00123456789"[random.IntN(11)]
		}
		return string(digits)
	}
	sign := []string{"", "", "-"}[random.IntN(3)]
	switch t {
	case types.Numeric:
		return sign + generateDigits(24) + []string{"", "." + generateDigits(20), "e-" + strconv.Itoa(random.IntN(30))}[random.IntN(3)]
	case types.Float4, types.Float8:
		return sign + strconv.FormatFloat(random.Float64()*math.Pow10(random.IntN(30)-8), 'g', 1+random.IntN(17), 64)
	case types.Date, types.Timestamp, types.Timestamptz:
		return fmt.Sprintf("%d-%02d-%02d %02d:%02d:%02d.%s", 1890+random.IntN(170), 1+random.IntN(12), 1+random.IntN(28), random.IntN(24), random.IntN(60), random.IntN(60), generateDigits(6))
	case types.SearchQuery:
		return generateSearchQuery(random, "a;b;c;ab;a:*;b:A;a:*BD", 3)
	case types.SearchVector:
		return generateText(random, "a:1 ;a:3A ;ab:2B,4 ;b:2 ;b:4A,6 ;c:3 ;c:5C,150 ;a:4 ;ab:5 ;c ")
	case types.JSONPath:
		return []string{"", "strict "}[random.IntN(2)] + generatePath(random, []string{"$", "PREDICATE"}[random.IntN(4)/3], "$", 2)
	case types.Interval:
		return fmt.Sprintf("%d mons %d days %s%s.%s secs", random.IntN(60)-20, random.IntN(100)-30, sign, generateDigits(7), generateDigits(6))
	}
	return ""
}

// generatePattern returns a random regular expression over the letters of "abcabc".
func generatePattern(random *rand.Rand, depth int) (pattern string) {
	choose := func(items string) string { return splitSamples(items)[random.IntN(strings.Count(items, "|")+1)] }
	for range 1 + random.IntN(3) {
		switch choice := random.IntN(12); {
		case choice < 3 && depth > 0:
			pattern += choose("(|(|(?:") + generatePattern(random, depth-1) + ")" + choose("|||*|+|?|{2}|*?")
		case choice < 4 && depth > 0:
			pattern += "(" + generatePattern(random, depth-1) + "|" + generatePattern(random, depth-1) + ")" + choose("|||*|+")
		case choice < 5 && depth > 0:
			pattern += choose("(?=|(?!|(?<=|(?<!") + generatePattern(random, 0) + ")"
		case choice < 6:
			pattern += choose(`^|$|\y|\m|\M|\1`)
		default:
			pattern += choose(`a|b|c|.|[ab]|[^a]|\w| `) + choose("||||*|+|?|{1,2}|*?|+?")
		}
	}
	return pattern
}

// mutateSample deletes, inserts or replaces one character.
func mutateSample(random *rand.Rand, text string) string {
	const alphabet = `0123456789 -+.:,/"\{}[]eTa`
	characters := []rune(text)
	index, inserted := random.IntN(len(characters)+1), ""
	if random.IntN(3) > 0 {
		inserted = string(alphabet[random.IntN(len(alphabet))])
	}
	return string(characters[:index]) + inserted + string(characters[min(index+random.IntN(2), len(characters)):])
}

// generatePath returns a random predicate if start is "PREDICATE", and else a random chain of accessors from start.
func generatePath(random *rand.Rand, start, current string, depth int) string {
	choose := func(items string) string { return strings.Split(items, ";")[random.IntN(strings.Count(items, ";")+1)] }
	generateValue := func() string {
		return generatePath(random, choose(strings.Repeat(current+";", 4)+`$;1;2.5;"a";null;true;$a`), current, depth-1)
	}
	if start == "PREDICATE" {
		switch choice := random.IntN(9); {
		case choice < 2 && depth > 0:
			left, right := generatePath(random, start, current, depth-1), generatePath(random, start, current, depth-1)
			return choose("(" + left + " && " + right + ");" + left + " || " + right + ";!(" + left + ");(" + left + ") is unknown")
		case choice < 3:
			return "exists(" + generateValue() + ")"
		case choice < 4:
			return generateValue() + choose(` starts with "a"; starts with $a; like_regex "^[a-c]"; like_regex "A." flag "is"`)
		}
		return generateValue() + choose(" == ; != ; < ; <= ; > ; >= ") + generateValue()
	}
	path := start
	if depth > 0 && random.IntN(6) == 0 {
		path = choose("(" + generateValue() + choose(" + ; - ; * ; / ; % ") + generateValue() + ");(-" + generateValue() + ")")
	}
	for range random.IntN(max(depth, 0) + 2) {
		switch choice := random.IntN(8); {
		case choice < 2 && depth > 0:
			path += " ? (" + generatePath(random, "PREDICATE", "@", depth-1) + ")"
		case choice < 4:
			path += " ." + choose("type();size();abs();floor();ceiling();double();integer();bigint();number();boolean();string();decimal(3,1);"+
				"keyvalue();keyvalue().key;datetime();date();timestamp();timestamp_tz()")
		default:
			path += choose(" .a; .b; .c; .*;[*];[*];[0];[last];[1 to last, 0];[last - 1]; .**; .**{1}; .**{last}")
		}
	}
	return path
}

// generateText joins random items of a list with the separator ";".
func generateText(random *rand.Rand, list string) (text string) {
	items := strings.Split(list, ";")
	for range 1 + random.IntN(12) {
		text += strings.ReplaceAll(items[random.IntN(len(items))], "SEMICOLON", ";")
	}
	return text
}

const documentParts = `a;b;the;or;Ships;invoicing;größe;é;e;x;com;1;23; ; ; ; ;-;-;.;.;/;@;_;:;://;~;+;&;#;SEMICOLON;<;>;";';<b>;</a>;<a href="x">;<!--;-->;<script>;</script>;(;!;,`

func generateSearchQuery(random *rand.Rand, operands string, depth int) string {
	if items := strings.Split(operands, ";"); depth == 0 || random.IntN(4) == 0 {
		return []string{"", "", "", "!"}[random.IntN(4)] + items[random.IntN(len(items))]
	}
	text := generateSearchQuery(random, operands, depth-1) + []string{" & ", " | ", " <-> ", " <-> ", " <2> "}[random.IntN(5)] + generateSearchQuery(random, operands, depth-1)
	return []string{text, "(" + text + ")", "(" + text + ")", "!(" + text + ")"}[random.IntN(4)]
}

// generateHeadlineArgument returns the text, the query or the options for the index 1, 2 or 3.
func generateHeadlineArgument(random *rand.Rand, index int) (text string) {
	switch index {
	case 2:
		return generateSearchQuery(random, "ship;port;cargo;s:*;port:A;east;north-east;1.5", 2)
	case 3:
		options := strings.Split(`HighlightAll=yes;MaxFragments=1;MaxFragments = '3';MaxFragments=2;ShortWord=0;ShortWord=4;StartSel='a''b\\';"stopsel"="x"" y";FragmentDelimiter=007;x=1;MinWords=x;StopSel='a;MaxWords`, ";")
		minimum := 1 + random.IntN(5)
		return fmt.Sprintf("MinWords=%d, MaxWords=%d %s,%s", minimum, minimum+1+random.IntN(6), options[random.IntN(9)], options[random.IntN(len(options))])
	}
	for range random.IntN(12) {
		text += generateText(random, "ships ;Port ;cargo, ;the ;a ;harbour ;vessel ;north-east ;1.5 ;<i>; ")
		if random.IntN(3) == 0 {
			text += generateText(random, documentParts)
		}
	}
	return text
}
