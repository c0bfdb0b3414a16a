package archive

import "context"

const damageRecordName = "damage"

// PutDamageRecord states that the latest state cannot be restored. corruptNames is Inspection.CorruptNames.
func (h *History) PutDamageRecord(ctx context.Context, corruptNames []string) error {
	return h.archive.putStrings(ctx, h.joinName(damageRecordName), corruptNames)
}

// ReadDamageRecord returns what PutDamageRecord has stored. A damaged record counts as absent.
func (h *History) ReadDamageRecord(ctx context.Context) (corruptNames []string, found bool, _ error) {
	return h.archive.readStrings(ctx, h.joinName(damageRecordName))
}

// DeleteDamageRecord undoes PutDamageRecord.
func (h *History) DeleteDamageRecord(ctx context.Context) error {
	return h.deleteObjects(ctx, "", []string{damageRecordName})
}
