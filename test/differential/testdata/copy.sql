CREATE TABLE parcel (id serial PRIMARY KEY, code varchar(4) NOT NULL UNIQUE, weight numeric(5,1) DEFAULT 1 CHECK (weight > 0), tags text[], doubled numeric GENERATED ALWAYS AS (weight * 2) STORED, parent int REFERENCES parcel);
COPY parcel (code, tags, parent) FROM STDIN;
a\tb	{x,"y z"}	2
\\	\N	\N
\.
COPY parcel (code, weight) FROM STDIN (FORMAT csv, HEADER match, DELIMITER ';');
code;weight
"c;""";2.55
"";
\.
SELECT * FROM parcel ORDER BY id;
COPY parcel (code) FROM STDIN;
toolong
\.
COPY parcel (code, weight) FROM STDIN;
e	-1
\.
COPY parcel (code, parent) FROM STDIN;
e	99
\.
COPY parcel (id, code) FROM STDIN;
\N	e
\.
COPY parcel (code) FROM STDIN;
e
e
\.
COPY parcel (code) FROM STDIN;
e	extra
\.
COPY parcel (code, weight) FROM STDIN;
e
\.
COPY parcel (code, tags) FROM STDIN (FORMAT csv, FORCE_NOT_NULL (code), FORCE_NULL (tags), NULL 'x');
x,"x"
\.
SELECT code, tags FROM parcel ORDER BY id;
COPY parcel TO STDOUT;
COPY parcel (code, weight) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (weight));
COPY (SELECT id, code, tags FROM parcel WHERE id < 3 ORDER BY id) TO STDOUT (FORMAT binary);
COPY (DELETE FROM parcel WHERE code = 'x' RETURNING code) TO STDOUT;
COPY parcel (doubled) TO STDOUT;
COPY missing TO STDOUT;
