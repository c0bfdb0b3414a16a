package builtin

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"

	"quorate/internal/postgres/datetime"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/portablemath"
)

func (c *Call) drawBytes(count int) []byte {
	c.buffer = append(c.getBuffer(), make([]byte, count)...)
	c.FillRandom(c.buffer)
	return c.buffer
}

func (c *Call) drawUint64() uint64 { return binary.LittleEndian.Uint64(c.drawBytes(8)) }

// drawUUID returns a random UUID of the given version.
func (c *Call) drawUUID(version byte) []byte { return setUUIDVersion(c.drawBytes(16), version) }

func setUUIDVersion(uuid []byte, version byte) []byte {
	uuid[6], uuid[8] = version<<4|uuid[6]&15, 0x80|uuid[8]&0x3f
	return uuid
}

// getUUIDVersion finds a version only if uuid has the variant of RFC 9562.
func getUUIDVersion(uuid []byte) (version byte, hasVersion bool) {
	return uuid[6] >> 4, uuid[8]>>6 == 2
}

func (t *table) addRandomFunctions() {
	t.addScalar("random()", func(c *Call, _ []Value) (Value, error) {
		return query.NewReal(float64(c.drawUint64()>>12) / (1 << 52)), nil
	})
	t.addScalar("random(int4,int4) random(int8,int8)", func(c *Call, a []Value) (Value, error) {
		if a[0].Integer() > a[1].Integer() {
			return Value{}, newParameterError("lower bound must be less than or equal to upper bound")
		}
		// 128 random bits make the bias negligible without a loop.
		offset := c.drawUint64()
		if count := uint64(a[1].Integer()-a[0].Integer()) + 1; count != 0 {
			offset = bits.Rem64(offset, c.drawUint64(), count)
		}
		return query.NewInteger(a[0].Integer() + int64(offset)), nil
	})
	t.addScalar("gen_random_uuid uuidv4", func(c *Call, _ []Value) (Value, error) { return query.NewBlob(c.drawUUID(4)), nil })
	t.addScalar("random(numeric,numeric)", drawNumber)
	t.addScalar("random_normal", func(c *Call, a []Value) (Value, error) { // The transform of Box and Muller.
		radius := math.Sqrt(-2 * portablemath.Log(1-float64(c.drawUint64()>>12)/(1<<52)))
		deviation := radius * portablemath.Sin(2*math.Pi*float64(c.drawUint64()>>12)/(1<<52))
		return types.NewFloat(types.GetFloat(a[0]) + float64(types.GetFloat(a[1])*deviation)), nil
	})
	t.addScalar("uuidv7", drawTimeOrderedUUID)
	t.addScalar("uuid_extract_version", func(_ *Call, a []Value) (Value, error) {
		if version, hasVersion := getUUIDVersion(a[0].Bytes()); hasVersion {
			return newCount(int(version))
		}
		return Value{}, nil
	})
	t.addScalar("uuid_extract_timestamp", func(_ *Call, a []Value) (Value, error) {
		high := binary.BigEndian.Uint64(a[0].Bytes())
		switch version, hasVersion := getUUIDVersion(a[0].Bytes()); {
		case hasVersion && version == 7:
			return query.NewInteger(types.ConvertUnixMicroseconds(int64(high>>16) * 1000)), nil
		case hasVersion && version == 1: // It counts tenths of microseconds from the Gregorian reform.
			return query.NewInteger(int64(high>>32|high>>16&0xffff<<32|high&0xfff<<48)/10 + datetime.MakeDate(1582, 10, 15)*datetime.Day), nil
		}
		return Value{}, nil
	})
}

// drawTimeOrderedUUID returns a UUID of version 7: 48 bits of milliseconds, 12 of their fraction, and random ones. The
// clock stands still during a statement, so a counter in the first 24 of those keeps the statement's UUIDs ascending.
func drawTimeOrderedUUID(c *Call, a []Value) (_ Value, err error) {
	const counterBits = 24
	now := c.StatementTime
	if len(a) > 0 {
		if now, err = types.GetInterval(a[0]).AddToTimestamp(now, c.TimeZone); err != nil {
			return Value{}, err
		}
	}
	uuid, microseconds := c.drawUUID(7), uint64(now-datetime.UnixEpoch)+c.uuidCount>>counterBits
	binary.BigEndian.PutUint64(uuid, microseconds/1000<<16|7<<12|microseconds%1000*4096/1000)
	binary.BigEndian.PutUint32(uuid[8:], 2<<30|uint32(c.uuidCount%(1<<counterBits))<<6|uint32(uuid[11]&0x3f))
	c.uuidCount++
	return query.NewBlob(uuid), nil
}

// drawGregorianUUID returns a UUID of version 1. Its clock sequence is random, and so is its node, a multicast address.
func drawGregorianUUID(c *Call, _ []Value) (Value, error) {
	uuid, ticks := c.drawUUID(1), uint64(c.StatementTime-datetime.MakeDate(1582, 10, 15)*datetime.Day)*10+c.uuidCount
	binary.BigEndian.PutUint64(uuid, ticks<<32|ticks>>32&0xffff<<16|1<<12|ticks>>48)
	uuid[10] |= 3
	c.uuidCount++
	return query.NewBlob(uuid), nil
}

// drawNumber returns a number between two bounds, with the greater of their scales.
func drawNumber(c *Call, a []Value) (Value, error) {
	low, high := types.GetNumeric(a[0]), types.GetNumeric(a[1])
	if !low.IsFinite() || !high.IsFinite() || low.Compare(high) > 0 {
		return Value{}, newParameterError("the bounds must be finite, and the lower bound must be less than or equal to the upper bound")
	}
	width := high.Subtract(low)
	count := width.Add(numeric.New(1, width.Scale()))
	// 16 more random bytes than the count has make the bias negligible.
	offset, err := numeric.NewLarge(new(big.Int).SetBytes(c.drawBytes((count.GetExponent()+width.Scale())/2+16)), width.Scale()).Modulo(count)
	return c.returnNumeric(low.Add(offset), err)
}
