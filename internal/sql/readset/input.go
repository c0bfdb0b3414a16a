package readset

import (
	"slices"

	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/sqlite"
)

// minExpensiveCost is the sqlite.Reads.Cost from which a comparison of rows is cheaper than a repetition.
const minExpensiveCost = 32

// Input is what one query has read from a version of the database, which is its base. The query has read no
// uncommitted page. The zero value is unknown, and always counts as changed.
type Input struct {
	isKnown bool
	// pages holds the fetched pages that belong to no range.
	pages []uint32
	// detail is nil unless the query is expensive.
	detail *inputDetail
}

type inputDetail struct {
	// tables is emptied when their pages become ranges.
	tables []sqlite.TableRead
	ranges []keyRange
}

// NewInput returns the Input of reads. It appends the pages of a cheap query to arena, which must not be
// overwritten afterwards. isPrivate reports whether a page has a change that is not part of the base.
func NewInput(reads *sqlite.Reads, isPrivate func(number uint32) bool, arena *[]uint32) Input {
	if reads.Shape&sqlite.ShapeHasHiddenInput != 0 || slices.ContainsFunc(reads.Pages, isPrivate) {
		return Input{}
	}
	if reads.Cost < minExpensiveCost {
		if len(*arena)+len(reads.Pages) > cap(*arena) {
			*arena = make([]uint32, 0, 2*minExpensiveCost)
		}
		*arena = append(*arena, reads.Pages...)
		return Input{isKnown: true, pages: (*arena)[len(*arena)-len(reads.Pages):]}
	}
	pages := slices.Clone(reads.Pages)
	slices.Sort(pages)
	return Input{isKnown: true, pages: slices.Compact(pages), detail: &inputDetail{tables: slices.Clone(reads.Tables)}}
}

// IsKnown is false for the zero value.
func (i *Input) IsKnown() bool { return i.isKnown }

// IsExpensive reports whether the query should be repeated beside the writer if its input has changed.
func (i *Input) IsExpensive() bool { return i.detail != nil }

// EstimateBytes returns the memory of a new Input, including that of its later ranges.
func (i *Input) EstimateBytes() int64 {
	const bytesPerPage = 12
	return bytesPerPage * int64(len(i.pages))
}

// Target is the later state of the database against which a Validator checks.
type Target interface {
	fileformat.Reader
	// HasUnrecordedChange reports whether a page has a change that the ChangeIndex lacks.
	HasUnrecordedChange(number uint32) bool
}

// Base is the version to which inputs refer.
type Base struct {
	Sequence uint64
	// SchemaVersion must equal that of the Target. The user of a Validator checks that.
	SchemaVersion uint64
	// Pages may be nil, which makes every changed page count as a changed input.
	Pages fileformat.Reader
}

// Validator checks inputs against one Target. It is not safe for concurrent use.
type Validator struct {
	Changes *ChangeIndex
	Base    Base
	Target  Target

	// buffers holds one page for each level of a b-tree.
	buffers []*fileformat.Page
}

func (v *Validator) mayHaveChanged(number uint32) bool {
	return v.Changes.MayHaveChanged(number, v.Base.Sequence) || v.Target.HasUnrecordedChange(number)
}

// IsUnchanged reports whether the query of input would read the same from the target.
func (v *Validator) IsUnchanged(input *Input) bool { return v.checkInput(input, false) }

// Advance is IsUnchanged, but makes the target, a published version, the base of input. A changed input becomes unknown.
func (v *Validator) Advance(input *Input) (isUnchanged bool) {
	if input.IsExpensive() && v.Base.Pages != nil && v.convertToRanges(input) != nil || !v.checkInput(input, true) {
		*input = Input{}
	}
	return input.isKnown
}

func (v *Validator) checkInput(input *Input, updatesRanges bool) bool {
	if !input.isKnown || slices.ContainsFunc(input.pages, v.mayHaveChanged) {
		return false
	}
	for index := 0; input.detail != nil && index < len(input.detail.ranges); index++ {
		checked := &input.detail.ranges[index]
		if !slices.ContainsFunc(checked.leaves, v.mayHaveChanged) && !slices.ContainsFunc(checked.ancestors, v.mayHaveChanged) {
			continue
		}
		// An error means a damaged page or a failed disk, which the repetition reports.
		current, isEqual, err := v.compareRange(checked)
		if err != nil || !isEqual {
			return false
		}
		if updatesRanges {
			*checked = current
		}
	}
	return true
}
