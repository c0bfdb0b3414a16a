-- A row type cannot contain itself.
CREATE TABLE node (id int);
ALTER TABLE node ADD next node;
ALTER TABLE node ADD children node[];
ALTER TABLE node ADD next node DEFAULT NULL, ADD CHECK (next IS NULL);
ALTER TABLE node ALTER id TYPE node USING NULL;
-- refused
CREATE DOMAIN node_list AS node[];
CREATE TEMP TABLE draft (id int);
ALTER TABLE draft ADD next draft;
CREATE TYPE inner_pair AS (id int);
ALTER TYPE inner_pair ADD ATTRIBUTE next inner_pair;
ALTER TYPE inner_pair ALTER ATTRIBUTE id TYPE inner_pair[];
CREATE TYPE outer_pair AS (first inner_pair, second inner_pair[]);
CREATE TYPE spare AS (id int);
ALTER TYPE spare ADD ATTRIBUTE pair outer_pair, ADD ATTRIBUTE next spare;
CREATE TABLE event (id int) PARTITION BY LIST (id);
CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);
-- refused
ALTER TABLE event ADD previous event_1 CHECK (previous IS NULL);
CREATE TABLE heir () INHERITS (node);
-- refused
ALTER TABLE node ADD next heir;
CREATE VIEW first_view AS SELECT 1 AS id;
CREATE OR REPLACE VIEW first_view AS SELECT 1 AS id, NULL::first_view AS next;
CREATE VIEW second_view AS SELECT first_view FROM first_view;
CREATE OR REPLACE VIEW first_view AS SELECT 1 AS id, NULL::second_view[] AS next;
SELECT * FROM node, draft, event, second_view;
