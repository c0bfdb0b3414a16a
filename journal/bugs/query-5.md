# query-5

Status: closed

- Finder: a model-written review of the known defects.
- Symptom: A write through libSQL or HTTP that named only untyped tables could overflow a typed column through an untranslated trigger.
- Cause: Only a translated statement requested the range check.
- Fix: Such a write requests it too. For these protocols the check now skips untyped tables.
- Test: `TestDefinitionsAndValuesSurviveChanges/OverflowFromUntypedTable`.
- Costs and limits: A rebuild without a marker creates an untyped table, as every `CREATE TABLE` through these protocols is promised to; typing it would change the results of ORM migrations. A 0.3.0 leader occurs only while that release is still a member.
