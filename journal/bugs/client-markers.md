# client-markers: a client's comment acted as an instruction of the translator

Status: closed

- **Finder:** a model's design review.
- **Symptom:** `/* quorate_row_count 42 */ DELETE FROM t WHERE id = 7` reported 42 rows on an empty table, through HTTP and libSQL. The three other statement markers acted too: `quorate_checks_ranges` made an untyped table refuse a value, and `quorate_retires_keys` acted even inside a string.
- **Cause:** the translator instructs the session through leading comments, and the session could not tell its text from a client's.
- **Fix:** the session knows when it runs a client's own text, and then passes it on without its leading comments. A translation never keeps them, so the PostgreSQL protocol was not affected.
- **Not chosen:** fields in `query.Statement` in place of the comments. Followers of 0.5.0 and stored job records carry the comments, so both forms would be needed until the translator is deleted.
- **Test:** `TestClientCommentsDoNotActAsMarkers` (test/cluster), which fails on 0.5.0 for HTTP and libSQL.
- **Left:** markers inside stored definitions are still accepted from clients, because dumps contain them.
