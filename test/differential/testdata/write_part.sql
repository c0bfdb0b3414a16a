-- Assignments to elements, slices and items of jsonb.
CREATE TABLE things (id integer, marks integer[], names varchar(3)[], details jsonb);
INSERT INTO things (id, marks[1:3], names[2], names[4], details['a']['b']) VALUES (1, '{1,2,3}', 'x', 'y', '1');
INSERT INTO things (id, marks[1:2][0:1], details[1]) VALUES (2, '{{1,2},{3,4}}', '"x"'), (3, '{5,6,7,8,9}', NULL);
INSERT INTO things (id, marks[2], details['k']) SELECT 4, '7', 'true';
INSERT INTO things (id) VALUES (5);
INSERT INTO things (marks[1]) VALUES (DEFAULT);
INSERT INTO things (marks, marks[1]) VALUES ('{}', 1);
INSERT INTO things (id.x) VALUES (1);
TABLE things;
UPDATE things SET marks[5:6] = '{8,9}', marks[-1:0] = ARRAY[NULL, 0] WHERE id IN (1, 5) RETURNING marks;
UPDATE things SET marks[2:2] = '{0,0,0}' WHERE id = 2 RETURNING marks;
UPDATE things SET marks[:][1:] = '{-1,-2}', names[1:1] = '{abc}' WHERE id = 3 RETURNING marks, names;
UPDATE things SET marks[:1] = '{4}' WHERE id = 4;
UPDATE things SET marks[1:9] = '{4}' WHERE id = 4;
UPDATE things SET marks[1:3][1:1] = '{4,4,4}' WHERE id = 2;
UPDATE things SET marks[1:NULL] = '{4}';
UPDATE things SET marks[1:2] = NULL RETURNING marks;
UPDATE things SET names[1:1] = '{long}' WHERE id = 1;
UPDATE things SET marks[1:2000000000] = '{4}' WHERE id = 0;
UPDATE things SET details['z'] = '1', details['aa'][2]['x'] = '[]', details['a']['b'] = NULL WHERE id IN (1, 4, 5) RETURNING details;
UPDATE things SET details[-1] = '0', details[4]['1'] = 'false' WHERE id = 2 RETURNING details, details[4][1], details[-1], details['0'], details['x'], details[NULL], details[-9];
UPDATE things SET details[-9] = '0' WHERE id = 2;
UPDATE things SET details['x'] = '0' WHERE id = 2;
UPDATE things SET details['z']['y'] = '0' WHERE id = 1;
UPDATE things SET details[NULL] = '0' WHERE id = 1;
UPDATE things SET details[1] = '2' WHERE id = 1 RETURNING details, details[1];
-- parameters: key | {"a": 1}
UPDATE things SET details[$1] = $2 WHERE id = 4 RETURNING details;
CREATE VIEW subscripts AS SELECT details['a']['b'] AS item, concat(VARIADIC marks) FROM things;
SELECT pg_get_viewdef('subscripts');
TABLE subscripts;

-- An array as variadic arguments of any type.
SELECT concat_ws(',', VARIADIC marks), format('%s', VARIADIC ARRAY[id]), jsonb_build_array(VARIADIC names), num_nulls(VARIADIC marks) FROM things;
SELECT json_build_object(VARIADIC '{a,1}'::text[]), format('x', VARIADIC NULL::text[]), concat(VARIADIC '{}'::int[]), jsonb_build_array(VARIADIC '{}'::int[]);
SELECT concat(VARIADIC 1);
SELECT 5::bit(4), (-2)::bit(3), 1::bit, id::int8::bit(8) FROM things;

CREATE EXTENSION hstore;
CREATE TABLE labeled (labels hstore);
INSERT INTO labeled VALUES ('a=>1'), (NULL);
UPDATE labeled SET labels['b'] = 2, labels['a'] = NULL RETURNING labels::text, labels['b'], labels[3];
UPDATE labeled SET labels[NULL] = 'x';
SELECT labels['a']['b'] FROM labeled;
