package builtin

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"hash"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// extensionSignatures lists the functions of two extensions of PostgreSQL. FindFunctions has them as "EXTENSION.NAME". A
// line's OID is firstExtensionOID plus its index, so lines can only be appended.
const extensionSignatures = `uuid-ossp uuid_nil i uuid
uuid-ossp uuid_ns_dns i uuid
uuid-ossp uuid_ns_url i uuid
uuid-ossp uuid_ns_oid i uuid
uuid-ossp uuid_ns_x500 i uuid
uuid-ossp uuid_generate_v1 v uuid
uuid-ossp uuid_generate_v1mc v uuid
uuid-ossp uuid_generate_v3 i uuid uuid text
uuid-ossp uuid_generate_v4 v uuid
uuid-ossp uuid_generate_v5 i uuid uuid text
pgcrypto digest i bytea text text
pgcrypto digest i bytea bytea text
pgcrypto hmac i bytea text text text
pgcrypto hmac i bytea bytea bytea text
pgcrypto gen_random_bytes v bytea int4
pgcrypto gen_random_uuid v uuid
pgcrypto crypt i text text text
pgcrypto gen_salt v text text
pgcrypto gen_salt v text text int4
pgcrypto encrypt i bytea bytea bytea text
pgcrypto decrypt i bytea bytea bytea text
pgcrypto encrypt_iv i bytea bytea bytea bytea text
pgcrypto decrypt_iv i bytea bytea bytea bytea text
pgcrypto pgp_sym_encrypt v bytea text text
pgcrypto pgp_sym_encrypt v bytea text text text
pgcrypto pgp_sym_encrypt_bytea v bytea bytea text
pgcrypto pgp_sym_encrypt_bytea v bytea bytea text text
pgcrypto pgp_sym_decrypt i text bytea text
pgcrypto pgp_sym_decrypt i text bytea text text
pgcrypto pgp_sym_decrypt_bytea i bytea bytea text
pgcrypto pgp_sym_decrypt_bytea i bytea bytea text text
pgcrypto pgp_pub_encrypt v bytea text bytea
pgcrypto pgp_pub_encrypt v bytea text bytea text
pgcrypto pgp_pub_encrypt_bytea v bytea bytea bytea
pgcrypto pgp_pub_encrypt_bytea v bytea bytea bytea text
pgcrypto pgp_pub_decrypt i text bytea bytea
pgcrypto pgp_pub_decrypt i text bytea bytea text
pgcrypto pgp_pub_decrypt i text bytea bytea text text
pgcrypto pgp_pub_decrypt_bytea i bytea bytea bytea
pgcrypto pgp_pub_decrypt_bytea i bytea bytea bytea text
pgcrypto pgp_pub_decrypt_bytea i bytea bytea bytea text text
pgcrypto pgp_key_id i text bytea
pgcrypto armor i text bytea
pgcrypto armor i text bytea _text _text
pgcrypto dearmor i bytea text
pgcrypto fips_mode v bool`

const firstExtensionOID = 16050

var hashesByName = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
}

func (t *table) addExtensionFunctions() {
	for index, line := range strings.Split(extensionSignatures, "\n") {
		fields := strings.Fields(line)
		f := &Function{OID: types.OID(firstExtensionOID + index), Name: fields[1], Extension: fields[0], Volatility: Volatility(fields[2][0]), IsStrict: true, Result: types.FindByName(fields[3])}
		for _, name := range fields[4:] {
			f.ArgumentTypes = append(f.ArgumentTypes, types.FindByName(name))
		}
		key := fields[0] + "." + f.Name
		t.functionsByOID[f.OID], t.functionsByName[key] = f, append(t.functionsByName[key], f)
	}
	t.addScalar("uuid-ossp.uuid_generate_v4 pgcrypto.gen_random_uuid", t.matchFunctions("gen_random_uuid")[0].Scalar)
	t.addScalar("uuid-ossp.uuid_generate_v1 uuid-ossp.uuid_generate_v1mc", drawGregorianUUID)
	const namespaceSuffix = "-9dad-11d1-80b4-00c04fd430c8"
	for name, text := range map[string]string{
		"nil": strings.Repeat("0", 32), "ns_dns": "6ba7b810" + namespaceSuffix, "ns_url": "6ba7b811" + namespaceSuffix,
		"ns_oid": "6ba7b812" + namespaceSuffix, "ns_x500": "6ba7b814" + namespaceSuffix,
	} {
		t.addScalar("uuid-ossp.uuid_"+name, func(c *Call, _ []Value) (Value, error) { return types.UUID.ParseText(&c.Context, []byte(text)) })
	}
	for version, create := range map[byte]func() hash.Hash{3: md5.New, 5: sha1.New} {
		t.addScalar("uuid-ossp.uuid_generate_v"+string('0'+version), func(_ *Call, a []Value) (Value, error) {
			return query.NewBlob(setUUIDVersion(computeHash(create(), a[0], a[1])[:16], version)), nil
		})
	}
	t.addScalar("pgcrypto.digest pgcrypto.hmac", func(_ *Call, a []Value) (Value, error) {
		switch create := hashesByName[strings.ToLower(aliasText(a[len(a)-1]))]; {
		case create == nil:
			return Value{}, newRefusal(`the hash algorithm "%.100s" is not supported`, a[len(a)-1].Bytes())
		case len(a) == 2:
			return query.NewBlob(computeHash(create(), a[0])), nil
		default:
			return query.NewBlob(computeHash(hmac.New(create, a[1].Bytes()), a[0])), nil
		}
	})
	t.addScalar("pgcrypto.gen_random_bytes", func(c *Call, a []Value) (Value, error) {
		if count := a[0].Integer(); count < 1 || count > 1024 {
			return Value{}, query.NewSQLError("39000", "Length not in range")
		}
		return query.NewBlob(c.drawBytes(int(a[0].Integer()))), nil
	})
}

func computeHash(digest hash.Hash, values ...Value) []byte {
	for _, value := range values {
		digest.Write(value.Bytes())
	}
	return digest.Sum(nil)
}
