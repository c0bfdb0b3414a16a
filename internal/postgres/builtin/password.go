package builtin

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"

	"golang.org/x/crypto/blowfish" //nolint:staticcheck // bcrypt is defined on it, and package bcrypt accepts no given salt.

	"quorate/internal/query"
)

var (
	bcryptEncoding    = base64.NewEncoding("./ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789").WithPadding(base64.NoPadding)
	bcryptSaltPattern = regexp.MustCompile(`^\$2a\$(0[4-9]|[12]\d|3[01])\$([./A-Za-z0-9]{22})`)
)

// addPasswordFunctions adds crypt and gen_salt of pgcrypto, for bcrypt.
func (t *table) addPasswordFunctions() {
	const defaultCost, minCost, maxCost, saltBytes = 6, 4, 31, 16
	t.addScalar("pgcrypto.gen_salt", func(c *Call, a []Value) (Value, error) {
		switch cost := getOptional(a, 1, Value{}).Integer(); {
		case !bytes.EqualFold(a[0].Bytes(), []byte("bf")):
			return Value{}, newRefusal(`the salt algorithm "%.100s" is not supported; use "bf"`, a[0].Bytes())
		case cost == 0:
			return query.NewText(formatSalt(defaultCost, c.drawBytes(saltBytes))), nil
		case cost < minCost || cost > maxCost:
			return Value{}, newParameterError("gen_salt: Incorrect number of rounds")
		default:
			return query.NewText(formatSalt(int(cost), c.drawBytes(saltBytes))), nil
		}
	})
	t.addScalar("pgcrypto.crypt", hashPassword)
}

func formatSalt(cost int, salt []byte) string {
	return fmt.Sprintf("$2a$%02d$%s", cost, bcryptEncoding.EncodeToString(salt))
}

func hashPassword(c *Call, a []Value) (Value, error) {
	const maxKeyBytes, encryptionCount = 72, 64
	groups := bcryptSaltPattern.FindStringSubmatch(aliasText(a[1]))
	if groups == nil {
		return Value{}, newRefusal("crypt is supported only with a valid salt of bcrypt that starts with $2a$")
	}
	cost, _ := strconv.Atoi(groups[1])
	salt, _ := bcryptEncoding.DecodeString(groups[2])
	key := append(bytes.Clone(a[0].Bytes()[:min(len(a[0].Bytes()), maxKeyBytes)]), 0)
	cipher, err := blowfish.NewSaltedCipher(key, salt)
	for round := 0; round < 1<<cost && err == nil; round++ {
		blowfish.ExpandKey(key, cipher)
		blowfish.ExpandKey(salt, cipher)
		err = c.checkProgress(0)
	}
	if err != nil {
		return Value{}, err
	}
	hash := []byte("OrpheanBeholderScryDoubt")
	for step := range len(hash) / blowfish.BlockSize * encryptionCount {
		block := hash[step/encryptionCount*blowfish.BlockSize:]
		cipher.Encrypt(block, block)
	}
	return query.NewText(formatSalt(cost, salt) + bcryptEncoding.EncodeToString(hash[:len(hash)-1])), nil
}
