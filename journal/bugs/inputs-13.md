# inputs-13

Status: closed

- Finder: a model tester (inputs).
- Symptom: `json_group_array(DISTINCT ...)` returned numbers as strings.
- Cause: `DISTINCT` skipped the conversion.
- Fix: It returns numbers.
- Test: `TestTranslationKeepsValuesOrRefuses/DistinctJSONNumbers`.
