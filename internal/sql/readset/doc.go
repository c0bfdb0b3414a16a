// Package readset decides whether a query would return the same result on a later version, without running it.
//
// A query's Input starts as the pages that it has fetched. The leader's writer records each page that it writes in
// a ChangeIndex, so the check of an Input costs one array lookup for each page.
//
// A page is a coarse unit: an update of an unread column changes it, and so does a split. The pages of an
// expensive query are therefore converted to the ranges of rowids that they cover. If a page of such a range has
// changed, the rows in the range are compared between the two versions, in the columns that the query reads and only
// on the changed pages. Indexes and overflow pages are always checked by page.
//
// Every check errs to one side: a query that is reported as changed is repeated, and its result decides.
package readset
