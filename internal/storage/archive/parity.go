package archive

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"path"
	"slices"

	"github.com/zeebo/xxh3"
)

// The objects that a restore needs are stored in stripes with parity, so that a reader repairs changed bytes however late it finds
// them. These constants are persisted and cannot change.
const (
	parityVersion = 2
	// Each parity stripe covers every second stripe, so the damage may span two neighbours.
	dataStripeCount, parityStripeCount = 32, 2
	stripeCount                        = dataStripeCount + parityStripeCount
	// The first stripe starts with objectMagic, parityVersion and the length of the envelope.
	parityHeaderBytes = len(objectMagic) + 1 + 4
)

var protectedDirectories = []string{logDirectory, bridgeDirectory, checkpointDirectory, pageDirectory}

// EnableParity states that no release before 0.6.0 needs to read the objects that a writes from now on.
func (a *Archive) EnableParity() { a.writesParity.Store(true) }

func (a *Archive) needsParity(name string) bool {
	return a.writesParity.Load() && slices.Contains(protectedDirectories, path.Base(path.Dir(name)))
}

// stripedObject holds the stripes, followed by the checksum of each.
type stripedObject []byte

func (o stripedObject) getStripeBytes() int { return len(o)/stripeCount - checksumBytes }

func (o stripedObject) getStripe(number int) []byte {
	return o[number*o.getStripeBytes():][:o.getStripeBytes()]
}

func (o stripedObject) getChecksum(number int) []byte {
	return o[len(o)-(stripeCount-number)*checksumBytes:][:checksumBytes]
}

func (o stripedObject) computeChecksum(number int) uint64 {
	return xxh3.HashSeed(o.getStripe(number), uint64(number))
}

// rebuildStripe computes the stripe with number, and its checksum, from the others of its parity.
func (o stripedObject) rebuildStripe(number int) {
	stripe := o.getStripe(number)
	clear(stripe)
	for other := number % parityStripeCount; other < stripeCount; other += parityStripeCount {
		if other != number {
			subtle.XORBytes(stripe, stripe, o.getStripe(other))
		}
	}
	binary.LittleEndian.PutUint64(o.getChecksum(number), o.computeChecksum(number))
}

// addParity takes a result of sealObject.
func addParity(envelope []byte) []byte {
	stripeBytes := (parityHeaderBytes + len(envelope) + dataStripeCount - 1) / dataStripeCount
	object := make(stripedObject, stripeCount*(stripeBytes+checksumBytes))
	_ = append(binary.LittleEndian.AppendUint32(append(append(object[:0], objectMagic...), parityVersion), uint32(len(envelope))), envelope...)
	for number := range dataStripeCount {
		binary.LittleEndian.PutUint64(object.getChecksum(number), object.computeChecksum(number))
	}
	for number := dataStripeCount; number < stripeCount; number++ {
		object.rebuildStripe(number)
	}
	return object
}

// removeParity returns the envelope in stored, which it repairs in place. If stored has no parity, or is beyond repair, it returns stored.
func removeParity(stored []byte) (envelope []byte, isRepaired bool) {
	object := stripedObject(stored)
	if len(object)%stripeCount != 0 || object.getStripeBytes()*dataStripeCount < parityHeaderBytes {
		return stored, false
	}
	var damagedNumbers []int
	for number := range stripeCount {
		if binary.LittleEndian.Uint64(object.getChecksum(number)) == object.computeChecksum(number) {
			continue
		}
		if slices.ContainsFunc(damagedNumbers, func(other int) bool { return other%parityStripeCount == number%parityStripeCount }) {
			return stored, false
		}
		damagedNumbers = append(damagedNumbers, number)
	}
	for _, number := range damagedNumbers {
		object.rebuildStripe(number)
	}
	envelope, length := stored[parityHeaderBytes:], binary.LittleEndian.Uint32(stored[parityHeaderBytes-4:])
	if !bytes.HasPrefix(stored, append([]byte(objectMagic), parityVersion)) || uint64(length) > uint64(len(envelope)) {
		return stored, false
	}
	return envelope[:length], len(damagedNumbers) > 0
}
