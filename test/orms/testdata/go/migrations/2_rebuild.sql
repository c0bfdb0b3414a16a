-- +goose Up
CREATE TABLE goose_new (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE);
INSERT INTO goose_new SELECT * FROM goose_accounts;
DROP TABLE goose_accounts;
ALTER TABLE goose_new RENAME TO goose_accounts;
