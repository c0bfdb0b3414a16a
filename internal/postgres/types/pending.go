package types

// Zone is a time zone.
type Zone struct{}

// Arrays are not implemented yet.
var arrayCodec *codec

var compareIntervals, compareArrays, compareRecords, compareJSONB func(left, right []byte) int
