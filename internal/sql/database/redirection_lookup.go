package database

// Redirection returns the Redirection that is in effect in the version of p, or nil.
func (p *LivePages) Redirection() *Redirection { return p.redirection }

// FindLivePage is the inverse of FindStagedPage.
func (r *Redirection) FindLivePage(stagedNumber uint32) (number uint32, isRedirected bool) {
	if r == nil || stagedNumber < r.bitmapPageCount {
		return 0, false
	}
	number = stagedNumber - r.bitmapPageCount
	return number, r.Pages.Test(uint(number))
}

// IsSameAs reports whether other, which may be nil, is a copy of r.
func (r *Redirection) IsSameAs(other *Redirection) bool { return other != nil && r.id == other.id }
