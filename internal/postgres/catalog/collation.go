package catalog

import (
	"maps"
	"regexp"
	"slices"
)

// bytewiseCollations holds the collations that order text by its bytes.
var bytewiseCollations = map[OID]string{100: "default", 950: "C", 951: "POSIX"}

// A column can name a collation of a language. Such collations compare equal exactly the texts with equal bytes, so the
// column can be stored, indexed and searched by equality. The analysis refuses what depends on its order or its case.

// firstLinguisticCollationOID is that of Database.LinguisticCollations[0].
const firstLinguisticCollationOID, maxLinguisticCollationCount OID = 14000, 900

var linguisticCollationPattern = regexp.MustCompile(`^([a-z]{2,3}(-[A-Za-z0-9]+){0,3}-x-icu|[a-z]{2,3}_[A-Z]{2}(\.utf8)?|unicode)$`)

// IsLinguisticCollation reports whether the order of a collation is not implemented.
func IsLinguisticCollation(oid OID) bool { return oid >= firstLinguisticCollationOID }

// ListCollations returns the names of the collations by their OIDs.
func (d *Database) ListCollations() map[OID]string {
	names := maps.Clone(bytewiseCollations)
	for index, name := range d.LinguisticCollations {
		names[firstLinguisticCollationOID+OID(index)] = name
	}
	return names
}

// FindCollation returns the OID of the collation with name, or 0.
func (d *Database) FindCollation(name string) OID {
	for oid, known := range d.ListCollations() {
		if known == name {
			return oid
		}
	}
	return 0
}

// AddCollation makes d, a result of Editor.EditDatabase, know the collation of a language. It returns 0 for another name.
func (d *Database) AddCollation(name string) OID {
	if !linguisticCollationPattern.MatchString(name) || OID(len(d.LinguisticCollations)) == maxLinguisticCollationCount {
		return 0
	}
	d.LinguisticCollations = append(slices.Clip(d.LinguisticCollations), name)
	return d.FindCollation(name)
}
