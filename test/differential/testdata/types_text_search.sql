CREATE TABLE note (id int PRIMARY KEY, title text, body text, words tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', coalesce(title, '')), 'A') || to_tsvector('english', body)) STORED);
CREATE INDEX ON note USING gin (words);
CREATE INDEX ON note USING gin (to_tsvector('simple', title));
INSERT INTO note VALUES (1, 'Delayed shipments', 'The containers were shipped from Hamburg on 2024-03-01, see https://port.example.com/status?id=7 or ops@example.com.'), (2, NULL, 'A well-known carrier is invoicing 1,250.50 EUR for the <b>delay</b> of its ships.'), (3, 'Größe', ''), (4, 'Generously organized universities', 'skies, dying, agreed, hopping, added, conditional, biologists, evening');
SELECT id, words FROM note ORDER BY words;
SELECT id, ts_rank(words, q) FROM note, to_tsquery('delays & ship:*') q WHERE words @@ q ORDER BY 2 DESC;
SELECT id FROM note WHERE words @@ websearch_to_tsquery('english', '"containers were shipped" or carrier -hamburg') ORDER BY 1;
SELECT id FROM note WHERE body @@ 'invoices' OR title @@ to_tsquery('ship') OR words @@ 'organ:A' ORDER BY 1;
SELECT plainto_tsquery('The fat rats'), phraseto_tsquery('bill of lading'), to_tsquery('simple'::regconfig, 'The & Ships'), get_current_ts_config();
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'note'::regclass;
SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'note'::regclass ORDER BY 1;
SET default_text_search_config = 'simple';
SELECT to_tsvector('The ships');
SELECT to_tsquery('a &');
-- refused
SELECT to_tsvector('german', 'Schiffe');
SELECT ts_headline('The <i>ships</i> leave the north-east port', 'ships & port'), ts_headline('a ship, a crane and a port', 'ship | port', 'MaxFragments=2, MinWords=1, MaxWords=2');
-- refused
SELECT ts_headline('"a ship"'::jsonb, 'ship');
